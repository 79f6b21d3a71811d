#include "staging/job/plan_heartbeat.h"

#include <atomic>
#include <mutex>
#include <thread>

#include "base/stoppable_sleep.h"
#include "staging/transfer/paths.h"
#include "staging/transfer/session_messages.h"

namespace mayfly {
namespace {

constexpr Duration kHeartbeatInterval = 1s;
/// Short enough to pass several paused daemons before the others suspect this process.
constexpr Duration kReplyTimeout = 1500ms;
constexpr Duration kConfirmationTimeout = 30s;
constexpr Duration kRetryDelay = 20ms;
constexpr size_t kWithdrawalTryCount = 3;

Status normalize_plan(StageOutPlan& plan) {
  RETURN_IF_ERROR(normalize_transfers(plan.transfers));
  for (std::string* path : {&plan.report_paths.report, &plan.report_paths.checksum_list}) {
    if (path->empty()) continue;
    ASSIGN_OR_RETURN(*path, make_absolute_path(*path));
  }
  return {};
}

class HeartbeatThread final : public PlanHeartbeat {
 public:
  HeartbeatThread(DaemonConnector connector, StageOutPlan plan)
      : connector_(std::move(connector)),
        request_{.plan = std::move(plan), .host_name = get_local_host_name()},
        node_(connector_.local_node) {}

  ~HeartbeatThread() override {
    thread_ = {};
    request_.plan.reset();
    for (size_t try_count = 0; try_count < kWithdrawalTryCount; ++try_count) {
      if (send_heartbeat()) break;
    }
  }

  Status start_thread() {
    RETURN_IF_ERROR(send_until_confirmed());
    thread_ = std::jthread([this](const std::stop_token& stop) { send_until_stopped(stop); });
    return {};
  }

  Status update_plan(StageOutPlan plan, absl::FunctionRef<bool()> is_cancelled) override {
    RETURN_IF_ERROR(normalize_plan(plan));
    {
      const std::lock_guard lock(mutex_);
      request_.plan = std::move(plan);
    }
    return send_until_confirmed(is_cancelled);
  }

  Status set_ending_policy(EndingPolicy policy) override {
    {
      const std::lock_guard lock(mutex_);
      request_.ending_policy = std::move(policy);
    }
    return send_until_confirmed();
  }

  void set_end_time_ns(int64_t end_time_ns) override { end_time_ns_ = end_time_ns; }
  int64_t get_end_time_ns() const override { return end_time_ns_; }

  Duration get_unanswered_time() const override {
    return std::chrono::steady_clock::now() - answer_time_.load();
  }

  bool is_taken_over() const override { return is_taken_over_; }

 private:
  Status send_until_confirmed(absl::FunctionRef<bool()> is_cancelled = [] { return false; }) {
    const TimePoint deadline = std::chrono::steady_clock::now() + kConfirmationTimeout;
    for (Status status = send_heartbeat(); !status; status = send_heartbeat()) {
      if (is_taken_over_ || std::chrono::steady_clock::now() > deadline || is_cancelled()) {
        return status;
      }
      std::this_thread::sleep_for(kRetryDelay);
    }
    return {};
  }

  void send_until_stopped(const std::stop_token& stop) {
    Duration delay = kHeartbeatInterval;
    while (sleep_unless_stopped(stop, delay)) {
      delay = send_heartbeat() || is_taken_over_ ? kHeartbeatInterval : kRetryDelay;
    }
  }

  /// After a failure, the next heartbeat goes to the next rank.
  Status send_heartbeat() {
    const std::lock_guard lock(mutex_);
    const TimePoint start_time = std::chrono::steady_clock::now();
    Status status = call_daemon();
    const bool is_refused = status.get_code() == staging::kPlanTakenOver;
    if (is_refused) is_taken_over_ = true;
    if (status || is_refused) {
      answer_time_ = start_time;
    } else {
      channel_ = nullptr;
      node_ = {(node_.value + 1) % connector_.node_count};
    }
    return status;
  }

  Status call_daemon() {
    if (!channel_) {
      ASSIGN_OR_RETURN(channel_, connector_.open_channel(node_, kReplyTimeout));
    }
    ++request_.sequence;
    if (request_.plan) request_.plan->end_time_ns = end_time_ns_;
    return call_session(channel_, request_, kReplyTimeout);
  }

  const DaemonConnector connector_;
  std::atomic<int64_t> end_time_ns_ = 0;
  std::atomic<TimePoint> answer_time_;
  std::atomic<bool> is_taken_over_ = false;
  std::mutex mutex_;  ///< Guards `request_`, `node_` and `channel_`.
  staging::RenewPlan request_;
  NodeId node_;
  DaemonChannel channel_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<PlanHeartbeat>> start_plan_heartbeat(DaemonConnector connector,
                                                            StageOutPlan plan) {
  RETURN_IF_ERROR(normalize_plan(plan));
  auto heartbeat = std::make_unique<HeartbeatThread>(std::move(connector), std::move(plan));
  RETURN_IF_ERROR(heartbeat->start_thread());
  return heartbeat;
}

}  // namespace mayfly
