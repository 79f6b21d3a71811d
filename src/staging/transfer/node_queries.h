#pragma once

#include "staging/job/plan_guard.h"
#include "staging/transfer/session_messages.h"

namespace mayfly::staging {

/// Serves the requests of a session that need the answers of other nodes.
class NodeQueries {
 public:
  /// The arguments must outlive the object.
  NodeQueries(const StagingEnvironment& environment, const PlanGuard& plan_guard);

  Task<Result<SurveyArchiveMounts::Reply>> survey_mounts(std::string path) const;
  Task<Result<StageOutPlan>> query_plan() const;

 private:
  const StagingEnvironment& environment_;
};

}  // namespace mayfly::staging
