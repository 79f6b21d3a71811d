#pragma once

#include "staging/job/attempt.h"

namespace mayfly::staging {

/// Tells the node that has handed a file over, and that a repeated stage-out asks, of the copy that
/// this node has published. If the message is lost, that stage-out copies the file again.
class MovedCopies {
 public:
  /// The arguments must outlive the object.
  MovedCopies(const StagingEnvironment& environment, PublishedCopies& copies);

  /// Does nothing unless `attempt` is a stage-out that another node has handed over.
  Task<> send_to_first_node(const Attempt& attempt, const BatchWork& batch) const;

 private:
  const StagingEnvironment& environment_;
  PublishedCopies& copies_;
};

}  // namespace mayfly::staging
