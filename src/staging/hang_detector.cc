#include "staging/hang_detector.h"

#include <map>

#include <spdlog/spdlog.h>

namespace mayfly::staging {
namespace {

constexpr Duration kTickInterval = 1s;
// Ticks, unlike the clock, stand still while the job is suspended.
constexpr size_t kMaxStalledTickCount = 15;
constexpr size_t kOwnProbeTick = 10;
constexpr Duration kProbeTimeout = 2s;

/// Succeeds if the archive that has `path` responds to the receiver.
struct ProbeArchive {
  static constexpr std::string_view kName = "staging.ProbeArchive";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  std::string path;
};

/// A stage-in may wait for a lease or a tape, as it would on any other node.
bool writes_to_archive(const Attempt& attempt) {
  const Transfer& transfer = attempt.get_job().transfer;
  return transfer.direction == Direction::kStageOut && !transfer.is_fallback;
}

Task<> stat_path(const StagingEnvironment& environment, std::string path, bool* is_probing) {
  std::ignore = co_await environment.throttle.run_function(
      {ArchivePriority::kForeground}, [&] { return environment.archive.get_attributes(path); });
  *is_probing = false;
}

}  // namespace

HangDetector::HangDetector(const StagingEnvironment& environment, IntrusiveList<Attempt>& attempts)
    : environment_(environment), attempts_(attempts) {
  environment.endpoint.handle_calls<ProbeArchive>([this](CallContext&, ProbeArchive request) {
    return probe_archive(std::move(request.path));
  });
}

void HangDetector::start_watching() {
  if (!std::exchange(is_watching_, true)) environment_.executor.spawn(watch_attempts());
}

Task<> HangDetector::watch_attempts() {
  uint64_t last_call_count = 0;
  do {
    co_await sleep_for(kTickInterval);
    const uint64_t call_count = environment_.throttle.get_finished_count();
    const bool has_running_call = environment_.throttle.get_started_count() != call_count;
    const bool is_stalled =
        std::exchange(last_call_count, call_count) == call_count && has_running_call;
    stalled_tick_count_ = is_stalled ? stalled_tick_count_ + 1 : 0;
    is_hung_ &= is_stalled;
    // If the archive only takes long for a call such as fsync, this one returns and ends the stall.
    if (stalled_tick_count_ >= kOwnProbeTick && !is_probing_) {
      for (const Attempt& attempt : attempts_) {
        if (!writes_to_archive(attempt) || is_probing_) continue;
        is_probing_ = true;
        stalled_tick_count_ = kOwnProbeTick;
        environment_.executor.spawn(
            stat_path(environment_, attempt.get_job().transfer.archive_directory, &is_probing_));
      }
    }
    if (stalled_tick_count_ >= kMaxStalledTickCount) co_await abandon_attempts();
  } while (!attempts_.empty() || stalled_tick_count_ != 0);
  is_watching_ = false;
}

NodeId HangDetector::select_probed_node(const Job& job) const {
  if (job.coordinator != environment_.endpoint.get_self()) return job.coordinator;
  const std::vector<NodeId> nodes = get_participants(environment_);
  return nodes[stalled_tick_count_ % nodes.size()];
}

Task<> HangDetector::abandon_attempts() {
  std::map<JobId, Job> jobs;
  for (const Attempt& attempt : attempts_) {
    const Job& job = attempt.get_job();
    // The work of a checkpoint also changes the store, which only an eviction fences.
    if (writes_to_archive(attempt) && !attempt.is_abandoned() && job.mode != JobMode::kCheckpoint &&
        job.mode != JobMode::kMeasure &&
        (job.coordinator != environment_.endpoint.get_self() || attempt.is_restartable())) {
      jobs.try_emplace(job.id, job);
    }
  }
  for (const auto& [id, job] : jobs) {
    const ProbeArchive probe{job.transfer.archive_directory};
    const CallOptions options{.deadline = environment_.executor.get_time() + kProbeTimeout};
    if (!co_await environment_.endpoint.call(select_probed_node(job), probe, options)) continue;
    if (!std::exchange(is_hung_, true)) {
      spdlog::warn("{:?} does not respond on this node; other nodes copy its files", probe.path);
    }
    for (Attempt& attempt : attempts_) {
      if (attempt.get_job().id == id) attempt.mark_abandoned();
    }
  }
}

Task<Status> HangDetector::probe_archive(std::string path) {
  if (stalled_tick_count_ != 0 || std::exchange(is_probing_, true)) co_return Error{EBUSY};
  co_await stat_path(environment_, std::move(path), &is_probing_);
  co_return {};
}

}  // namespace mayfly::staging
