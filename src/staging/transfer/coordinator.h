#pragma once

#include <map>
#include <set>

#include "staging/transfer/session_messages.h"
#include "staging/transfer/staging_activity.h"
#include "staging/transfer/worker.h"

namespace mayfly::staging {

/// The work of a job that is no walk of a tree, given its root attempt.
using JobBody = std::function<Task<Result<Totals>>(Attempt&)>;

/// The root attempt of a job, and the bounded queue of report events that await its client.
class CoordinatedJob {
 public:
  CoordinatedJob(const StagingEnvironment& environment, Worker& worker, const OpenJob& request,
                 JobBody body);

  /// Starts the job if necessary, and returns within 200 ms. Fails once the job was cancelled.
  Task<Result<JobUpdate>> poll_update();

  /// Cancels the job soon. So does a minute without `poll_update`.
  void request_cancellation();

  /// Serves `CancelJob`.
  Task<Status> cancel_and_fence();

  /// Waits until the job's work has ended on every node that has a lease.
  Task<> wait_until_ended();

 private:
  friend class Coordinator;

  Task<> supervise_job();
  Task<Status> run_job();
  Task<Result<Totals>> run_phases();
  Task<Result<Totals>> run_pass();
  Task<Result<Totals>> stage_out_with_precopies();
  Task<Status> remove_precopies();
  Task<Result<Totals>> stage_out_tree();
  Task<Result<Totals>> measure_tree(AttemptId measuring_attempt);
  Task<Status> count_files(AttemptId measuring_attempt);
  Task<Status> accept_events(NodeId sender, PublishEvents request);
  Task<Status> confirm_client();

  const StagingEnvironment& environment_;
  Worker& worker_;
  Attempt root_;
  const std::vector<AttemptId> earlier_root_attempts_;
  const std::vector<std::string> selected_paths_;
  const JobBody body_;
  const TimePoint start_time_ = environment_.executor.get_time();
  bool has_ended_ = false;
  bool is_polled_ = false;
  bool is_cancellation_requested_ = false;
  size_t unpolled_tick_count_ = 0;
  uint64_t poll_count_ = 0;
  uint64_t update_count_ = 0;
  uint64_t awaited_poll_count_ = 0;  ///< By `confirm_client`. Earlier polls return at once.
  std::optional<Result<Totals>> outcome_;
  Progress progress_;
  std::vector<ReportEvent> events_;
  std::map<std::pair<NodeId, LeaseId>, uint64_t> last_sequences_;
  std::set<AttemptId> revoked_attempts_;
  Condition polled_;
  Condition update_ready_;
  Condition finished_;
};

/// The jobs that this node coordinates.
class Coordinator {
 public:
  Coordinator(const StagingEnvironment& environment, Worker& worker);

  /// Fails with EAGAIN if the node is not available.
  Result<std::shared_ptr<CoordinatedJob>> open_job(const OpenJob& request, JobBody body = nullptr);

  /// As `open_job`, for a client that can turn to another daemon. The job fails, or is refused with
  /// EAGAIN, if it needs the archive and that hangs on this node alone.
  Result<std::shared_ptr<CoordinatedJob>> open_restartable_job(const OpenJob& request);

  /// Lists the running copies, and the background passes that have found a file to copy.
  std::vector<TransferActivity> list_transfers() const;

 private:
  Task<> run_and_remove_job(AttemptId root_attempt);
  Task<Status> route_events(NodeId sender, PublishEvents request);
  Task<Status> route_confirmation(ConfirmClient request);

  const StagingEnvironment& environment_;
  Worker& worker_;
  std::map<AttemptId, std::shared_ptr<CoordinatedJob>> jobs_;
};

}  // namespace mayfly::staging
