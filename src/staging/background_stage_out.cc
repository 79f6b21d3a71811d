#include "staging/background_stage_out.h"

#include <sys/stat.h>

#include <condition_variable>
#include <filesystem>

#include "staging/job_client.h"
#include "staging/paths.h"
#include "staging/temporary_name.h"

namespace mayfly {
namespace {

constexpr Duration kPollInterval = 2ms;

// A pass lists the whole tree. These delays keep that to a small part of the store's work.
constexpr Duration kMinPassDelay = 100ms;
constexpr Duration kPassDelayPerNode = 20ms;
constexpr Duration kPassDelayPerFile = 100us;
constexpr Duration kPassDelayPerDirectory = 2ms;

}  // namespace

BackgroundStageOut::BackgroundStageOut(DaemonConnector connector, std::vector<Transfer> transfers)
    : connector_(std::move(connector)), transfers_(std::move(transfers)) {
  for (Transfer& transfer : transfers_) {
    // A rename from there into the archive directory stays within one file system, and only the
    // final stage-out decides whether and how that directory is created.
    transfer.precopy_directory = find_existing_ancestor(transfer.archive_directory) /
                                 staging::make_precopy_directory_name(runtime_.get_random());
  }
}

BackgroundStageOut::~BackgroundStageOut() {
  is_cancelled_ = true;
  thread_ = {};
  for (const Transfer& transfer : transfers_) {
    // The daemons may create files until the cancellation has reached them.
    std::error_code error;
    do {
      std::filesystem::remove_all(transfer.precopy_directory, error);
    } while (error == std::errc::directory_not_empty ||
             error == std::errc::no_such_file_or_directory);
  }
}

Status BackgroundStageOut::start_passes() {
  for (const Transfer& transfer : transfers_) {
    if (::mkdir(transfer.precopy_directory.c_str(), S_IRWXU) == 0) continue;
    const int code = errno;
    return make_system_error(code, fmt::format("cannot create {:?}", transfer.precopy_directory));
  }
  is_running_ = true;
  thread_ = std::jthread([this](const std::stop_token& stop) { run_passes(stop); });
  return {};
}

Status BackgroundStageOut::finish_passes(const std::function<bool()>& is_interrupted) {
  thread_.request_stop();
  while (is_running_) {
    if (is_interrupted()) return Error{ECANCELED, "staging was interrupted"};
    runtime_.sleep_for(kPollInterval);
  }
  return {};
}

void BackgroundStageOut::run_passes(const std::stop_token& stop) {
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  const Duration min_delay = kMinPassDelay + kPassDelayPerNode * connector_.node_count;
  Duration delay = min_delay;
  while (!stopped.wait_for(lock, stop, delay, [&] { return stop.stop_requested(); })) {
    delay = min_delay;
    for (const Transfer& transfer : transfers_) {
      if (!stop.stop_requested()) delay += run_pass(transfer);
    }
  }
  is_running_ = false;
}

/// Returns the time by which the pass delays the next one.
Duration BackgroundStageOut::run_pass(const Transfer& transfer) const {
  const Result<staging::Totals> totals =
      staging::run_job(connector_, {.transfer = transfer, .mode = staging::JobMode::kPrecopy},
                       {.is_interrupted = [this] { return is_cancelled_.load(); }});
  if (!totals) return {};
  return kPassDelayPerFile * totals->found_file_count +
         kPassDelayPerDirectory * totals->found_directory_count;
}

}  // namespace mayfly
