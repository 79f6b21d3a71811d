#pragma once

// The messages between a client process and its `StagingSession`. Each reply is a `Result`.

#include "staging/job/drain_messages.h"
#include "staging/job/job_ending.h"
#include "staging/stage_in/import_session.h"
#include "staging/transfer/daemon_channel.h"
#include "staging/transfer/messages.h"

namespace mayfly::staging {

/// Makes the daemon the job's coordinator. The job starts only at the first `PollJob`, so a request
/// that waited in the socket of a paused daemon starts nothing after its client has moved on.
struct OpenJob {
  using Reply = Empty;

  JobId job;
  Transfer transfer;
  AttemptId root_attempt;
  std::vector<AttemptId> earlier_root_attempts;
  JobMode mode = JobMode::kCopy;
  std::vector<std::string> selected_paths = {""};  ///< As in `DirectoryWork`.
  PassOptions pass;

  bool is_valid() const { return mode <= JobMode::kMeasure; }
};

struct JobUpdate {
  std::vector<ReportEvent> events;
  Progress progress;
  bool is_available = true;      ///< The coordinator has a lease or is the sole survivor.
  std::optional<Totals> totals;  ///< Set in the last update.
};

/// Fails if the job was cancelled, after which the client may restart it.
struct PollJob {
  using Reply = JobUpdate;
};

/// Cancels the job, and returns once it can no longer change a name in the store.
struct CancelJob {
  using Reply = Empty;
};

/// Asks all nodes which file system has the absolute `path`.
struct SurveyArchiveMounts {
  struct Reply {
    std::vector<ArchiveMount> mounts;  ///< Some of the answers, which differ from each other.
    bool has_silent_node = false;
    /// `path` has an error there, such as ESTALE, or the node lacks one of `inner_mount_points`.
    bool has_failed_node = false;
    std::vector<std::string> inner_mount_points;  ///< Those of any node.
  };

  std::string path;
};

/// Returns the plan of the store's job, or an empty one if it has none.
struct QueryPlan {
  using Reply = StageOutPlan;
};

/// Begins a declaration, or polls the session's running one. Replies whether it is complete. After
/// EAGAIN the client may begin another.
struct DeclareCheckpoint {
  using Reply = bool;
};

/// The error of a `RenewPlan` after the daemons have begun to end the job themselves.
inline constexpr int kPlanTakenOver = EOWNERDEAD;

struct RenewPlan {
  using Reply = Empty;

  uint64_t sequence = 0;
  std::optional<StageOutPlan> plan;  ///< Absent to withdraw the plan.
  std::string host_name;
  EndingPolicy ending_policy;
};

using SessionRequest = std::variant<OpenJob, PollJob, RenewPlan, ImportRequest, AdvanceDrain,
                                    CancelJob, SurveyArchiveMounts, QueryPlan, DeclareCheckpoint>;

template <typename Request>
Result<typename Request::Reply> decode_session_reply(const Result<std::string>& bytes) {
  RETURN_IF_ERROR(bytes);
  Decoder decoder(*bytes);
  auto reply = decoder.read_value<Result<typename Request::Reply>>();
  if (decoder.has_failed()) return Error{EBADMSG};
  return reply;
}

template <typename Request>
Result<typename Request::Reply> call_session(DaemonChannel& channel, const Request& request,
                                             Duration timeout) {
  return decode_session_reply<Request>(channel(encode(SessionRequest(request)).bytes, timeout));
}

}  // namespace mayfly::staging
