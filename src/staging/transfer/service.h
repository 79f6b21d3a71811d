#pragma once

#include <memory>
#include <string>

#include "staging/transfer/environment.h"
#include "staging/transfer/staging_activity.h"

namespace mayfly {

/// The daemon's end of one `DaemonChannel` (see staging/transfer/client.h). Destroying it cancels
/// the job that it coordinates. Use and destroy it on the executor.
class StagingSession {
 public:
  virtual ~StagingSession() = default;

  /// Returns the reply to `request`, usually within a second. Both are opaque and at most
  /// `kMaxFrameBytes` long; errors are encoded in the reply. Await one call at a time.
  virtual Task<std::string> handle_request(std::string request) = 0;
};

/// One node's part in stage-in and stage-out: it works for every job and coordinates those of its
/// sessions. Construct it on the executor. Stop the executor before destroying it.
class StagingService {
 public:
  explicit StagingService(StagingEnvironment environment);
  ~StagingService();

  std::unique_ptr<StagingSession> open_session();

  /// Returns the file system through which all mutations of applications must go.
  FileSystem& get_application_file_system();

  /// Returns whether this node holds the stage-out plan of a `mayfly run`.
  bool has_stage_out_plan() const;

  /// As `has_stage_out_plan`, but a plan without transfers counts too.
  bool has_job() const;

  StagingActivity get_activity() const;

  void record_job_event(JobEvent event);

 private:
  struct Components;

  std::unique_ptr<Components> components_;
};

}  // namespace mayfly
