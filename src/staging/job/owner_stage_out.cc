#include "staging/job/owner_stage_out.h"

#include "staging/job/job_client.h"
#include "staging/transfer/transfer_display.h"

namespace mayfly {
namespace {

/// Its tasks block the thread and never suspend, so they need no executor.
class BlockingDriver final : public staging::StageOutDriver {
 public:
  BlockingDriver(DaemonConnector connector, DrainClient& drain, const StagingClientOptions& options,
                 std::function<std::optional<Duration>()> get_remaining_time)
      : connector_(std::move(connector)),
        drain_(drain),
        options_(options),
        get_remaining_time_(std::move(get_remaining_time)) {}

  TimePoint get_time() override { return options_.runtime.get_time(); }
  std::optional<Duration> get_remaining_time() override { return get_remaining_time_(); }
  bool is_interrupted() override { return options_.is_interrupted(); }
  bool has_termination_signal() override { return options_.has_termination_signal(); }
  bool can_fork() const override { return true; }
  bool is_responsible() override { return true; }

  Task<> run_callback(Callback function) override {
    function();
    co_return;
  }

  Task<> sleep_for(Duration duration) override {
    options_.runtime.sleep_for(duration);
    co_return;
  }

  Task<Result<staging::DrainState>> advance_drain(staging::DrainPhase phase,
                                                  uint64_t path_offset) override {
    co_return drain_.advance_drain(phase, path_offset);
  }

  Task<Result<staging::Totals>> run_job(staging::OpenJob request,
                                        const staging::JobWatcher& watcher) override {
    const Transfer& transfer = request.transfer;
    const bool is_listing = request.mode == staging::JobMode::kDryRun;
    std::string label = staging::make_transfer_label(transfer, false);
    if (is_listing) {
      label += " (listing)";
    } else if (transfer.is_partial || transfer.is_fallback) {
      label += fmt::format(" to {:?}", transfer.archive_directory);
    }
    ProgressRenderer renderer(options_.output, label, get_time());
    const staging::JobObserver observer{
        .on_event = watcher.on_event,
        .on_progress =
            [&](const Progress& progress) {
              watcher.on_progress(progress);
              renderer.show_progress(progress, get_time());
            },
        .on_message = [&](std::string_view message) { renderer.show_message(message); }};
    const Result<staging::Totals> totals = staging::run_job(
        connector_, request, {.is_interrupted = watcher.should_cancel, .runtime = options_.runtime},
        observer);
    if (totals && request.mode == staging::JobMode::kCopy) {
      staging::show_totals(renderer, *totals, false, get_time());
    }
    // The coordinator creates the top directory, and may be the only node that lacks the archive.
    if (totals && totals->failure_count != 0) {
      connector_.local_node = {(connector_.local_node.value + 1) % connector_.node_count};
    }
    co_return totals;
  }

  void show_message(std::string_view message) override {
    std::fputs(fmt::format("{}\n", message).c_str(), options_.output);
    std::fflush(options_.output);
  }

 private:
  DaemonConnector connector_;
  DrainClient& drain_;
  const StagingClientOptions& options_;
  const std::function<std::optional<Duration>()> get_remaining_time_;
};

/// A coroutine that runs when it is called, and can await tasks that never suspend.
struct ImmediateCall {
  struct promise_type : ValuePromise<void> {
    ImmediateCall get_return_object() { return {}; }
    std::suspend_never initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
  };
};

ImmediateCall store_outcome(Task<staging::StageOutOutcome> task,
                            std::optional<staging::StageOutOutcome>* outcome) {
  *outcome = co_await task;
}

}  // namespace

staging::StageOutOutcome run_stage_out_as_owner(
    const DaemonConnector& connector, DrainClient& drain, StageOutPlan plan,
    const StagingClientOptions& options,
    std::function<std::optional<Duration>()> get_remaining_time) {
  BlockingDriver driver(connector, drain, options, std::move(get_remaining_time));
  std::optional<staging::StageOutOutcome> outcome;
  store_outcome(staging::run_final_stage_out(std::move(plan), driver), &outcome);
  MAYFLY_CHECK(outcome.has_value());
  return *std::move(outcome);
}

}  // namespace mayfly
