#include "staging/archive/hang_detector.h"

#include <sys/stat.h>

#include <map>

#include <spdlog/spdlog.h>

#include "staging/archive/archive_files.h"
#include "staging/archive/temporary_name.h"

namespace mayfly::staging {
namespace {

constexpr Duration kTickInterval = 1s;
// Ticks, unlike the clock, stand still while the job is suspended.
constexpr size_t kMaxStalledTickCount = 15;
constexpr size_t kOwnProbeTick = 10;
/// For a probe that hangs while other calls return, as from the client's cache.
constexpr size_t kMaxProbeTickCount = 30;
constexpr uint64_t kFirstSyncProbeTick = 60;
constexpr Duration kProbeTimeout = 2s;

/// Succeeds if the archive of `job` responds to the receiver.
struct ProbeArchive {
  static constexpr std::string_view kName = "staging.ProbeArchive";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  Job job;
  bool syncs_data = false;
};

struct RaiseSyncProbeTick {
  static constexpr std::string_view kName = "staging.RaiseSyncProbeTick";
  static constexpr Channel kChannel = Channel::kMetadata;

  uint64_t tick = 0;
};

/// A stage-in may wait for a lease or a tape, as it would on any other node.
bool writes_to_archive(const Attempt& attempt) {
  const Transfer& transfer = attempt.get_job().transfer;
  return transfer.direction == Direction::kStageOut && !transfer.is_fallback;
}

/// Creates and removes a directory and a file in the nearest existing ancestor of `path`. With
/// `syncs_data`, it also writes and syncs one byte.
void create_probe_entries(Archive& archive, const std::string& path, const std::string& name,
                          bool syncs_data) {
  std::string directory = path;
  Status status = archive.make_directory(join_path(directory, name), S_IRWXU);
  while (status.get_code() == ENOENT && directory.size() > 1) {
    directory = get_parent_path(directory);
    status = archive.make_directory(join_path(directory, name), S_IRWXU);
  }
  if (!status) return;
  directory = join_path(directory, name);
  if (const auto file = archive.create_file(join_path(directory, "probe"), S_IRUSR);
      file && syncs_data) {
    // The sync may never return. NFS keeps the entries of an open file, so they are removed twice.
    std::ignore = remove_tree(archive, directory, EntryType::kDirectory);
    if ((*file)->write_bytes(0, std::array{std::byte{1}})) std::ignore = (*file)->sync_data();
  }
  std::ignore = remove_tree(archive, directory, EntryType::kDirectory);
}

}  // namespace

HangDetector::HangDetector(const StagingEnvironment& environment, IntrusiveList<Attempt>& attempts)
    : environment_(environment), attempts_(attempts), sync_probe_tick_(kFirstSyncProbeTick) {
  environment.endpoint.handle_calls<ProbeArchive>([this](CallContext&, ProbeArchive request) {
    return probe_archive(std::move(request.job), request.syncs_data);
  });
  environment.endpoint.handle_messages<RaiseSyncProbeTick>(
      [this](NodeId, RaiseSyncProbeTick message) {
        sync_probe_tick_ = std::max(sync_probe_tick_, message.tick);
      });
}

void HangDetector::start_watching() {
  if (!std::exchange(is_watching_, true)) environment_.executor.spawn(watch_attempts());
}

/// Returns once the archive has answered the probe's calls, with success or not.
Task<> HangDetector::run_probe(Job job, bool syncs_data) {
  is_probe_syncing_ = syncs_data;
  const Transfer& transfer = job.transfer;
  const std::string name = TemporaryName{job.id, {environment_.executor.get_random()}}.to_string();
  co_await environment_.throttle.run_probe([&] {
    has_probe_started_ = true;
    std::ignore = environment_.archive.get_attributes(transfer.archive_directory);
    if (job.mode == JobMode::kDryRun || job.mode == JobMode::kMeasure ||
        (transfer.mount && !environment_.check_mount(*transfer.mount))) {
      return;
    }
    create_probe_entries(environment_.archive, get_probe_directory(job), name, syncs_data);
  });
  has_probe_started_ = is_probing_ = is_probe_syncing_ = false;
  probe_tick_count_ = 0;
}

/// Returns whether it has started one.
bool HangDetector::start_own_probe(bool syncs_data) {
  for (const Attempt& attempt : attempts_) {
    if (!writes_to_archive(attempt) || attempt.is_cloning() || std::exchange(is_probing_, true))
      continue;
    environment_.executor.spawn(run_probe(attempt.get_job(), syncs_data));
    return true;
  }
  return false;
}

Task<> HangDetector::watch_attempts() {
  ArchiveThrottle& throttle = environment_.throttle;
  uint64_t last_call_count = 0;
  uint64_t oldest_serial = 0;
  size_t oldest_tick_count = 0;
  size_t unprobed_tick_count = 0;
  do {
    co_await sleep_for(kTickInterval);
    const uint64_t call_count = throttle.get_finished_count();
    const uint64_t serial = throttle.get_oldest_serial();
    const bool is_stalled = std::exchange(last_call_count, call_count) == call_count && serial != 0;
    stalled_tick_count_ = is_stalled ? stalled_tick_count_ + 1 : 0;
    const bool has_old_call = std::exchange(oldest_serial, serial) == serial && serial != 0;
    oldest_tick_count = has_old_call ? oldest_tick_count + 1 : 0;
    unprobed_tick_count = has_old_call ? unprobed_tick_count + 1 : 0;
    if (has_probe_started_) ++probe_tick_count_;
    // If the archive only takes long for a call such as fsync, the probe returns and ends the
    // stall.
    if (unprobed_tick_count >= kOwnProbeTick &&
        start_own_probe(oldest_tick_count >= sync_probe_tick_)) {
      unprobed_tick_count = 0;
      stalled_tick_count_ = std::min(stalled_tick_count_, kOwnProbeTick);
    }
    const bool has_hung_probe = probe_tick_count_ >= kMaxProbeTickCount;
    is_hung_ &= is_stalled || has_hung_probe;
    if (has_hung_probe ||
        (is_probing_ && !is_probe_syncing_ && stalled_tick_count_ >= kMaxStalledTickCount))
      co_await abandon_attempts();
    if (is_hung_) throttle.release_running_permits();
  } while (!attempts_.empty() || stalled_tick_count_ != 0 || is_hung_);
  is_watching_ = false;
}

NodeId HangDetector::select_probed_node(const Job& job) const {
  if (job.coordinator != environment_.endpoint.get_self()) return job.coordinator;
  const std::vector<NodeId> nodes = get_participants(environment_);
  return nodes[std::max(stalled_tick_count_, probe_tick_count_) % nodes.size()];
}

bool HangDetector::may_abandon(const Attempt& attempt) const {
  // Only an eviction fences a clone's writes to the store.
  return attempt.get_job().coordinator != environment_.endpoint.get_self()
             ? !attempt.is_cloning()
             : std::ranges::any_of(attempts_, [&](const Attempt& other) {
                 return other.is_restartable() && other.get_job().id == attempt.get_job().id;
               });
}

Task<> HangDetector::abandon_attempts() {
  std::map<JobId, Job> jobs;
  for (const Attempt& attempt : attempts_) {
    const Job& job = attempt.get_job();
    if (writes_to_archive(attempt) && !attempt.is_abandoned() && job.mode != JobMode::kMeasure &&
        !attempt.is_cloning() && (!is_hung_ || may_abandon(attempt))) {
      jobs.try_emplace(job.id, job);
    }
  }
  for (const auto& [id, job] : jobs) {
    const ProbeArchive probe{job, is_probe_syncing_};
    const CallOptions options{.deadline = environment_.executor.get_time() + kProbeTimeout};
    if (!co_await environment_.endpoint.call(select_probed_node(job), probe, options)) continue;
    if (!std::exchange(is_hung_, true)) {
      spdlog::warn("{:?} does not respond on this node; other nodes copy its files",
                   job.transfer.archive_directory);
      if (probe.syncs_data) {
        const RaiseSyncProbeTick message{sync_probe_tick_ *= 2};
        for (const NodeId node : get_participants(environment_))
          environment_.endpoint.send(node, message);
      }
    }
    for (Attempt& attempt : attempts_) {
      if (attempt.get_job().id == id && may_abandon(attempt)) attempt.mark_abandoned();
    }
  }
}

void HangDetector::abandon_drain() {
  for (Attempt& attempt : attempts_) {
    const Job& job = attempt.get_job();
    if (job.coordinator == environment_.endpoint.get_self() &&
        (job.is_pass() || job.mode == JobMode::kCheckpoint)) {
      attempt.mark_abandoned();
    }
  }
}

Task<Status> HangDetector::probe_archive(Job job, bool syncs_data) {
  if (stalled_tick_count_ != 0 || std::exchange(is_probing_, true)) co_return Error{EBUSY};
  co_await run_probe(std::move(job), syncs_data);
  co_return {};
}

const std::string& get_probe_directory(const Job& job) {
  const Transfer& transfer = job.transfer;
  return job.mode == JobMode::kCopy || transfer.precopy_directory.empty()
             ? transfer.archive_directory
             : transfer.precopy_directory;
}

}  // namespace mayfly::staging
