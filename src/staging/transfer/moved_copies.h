#pragma once

#include "staging/job/attempt.h"

namespace mayfly::staging {

/// Tells the primary of a file's inode, which a repeated stage-out and a pass ask, of the copy that
/// this node has published. If the message is lost, that stage-out copies the file again.
class MovedCopies {
 public:
  /// The arguments must outlive the object.
  MovedCopies(const StagingEnvironment& environment, PublishedCopies& copies);

  /// Does nothing unless `attempt` is a stage-out with files of other primaries.
  Task<> send_to_primaries(const Attempt& attempt, const BatchWork& batch) const;

 private:
  const StagingEnvironment& environment_;
  PublishedCopies& copies_;
};

}  // namespace mayfly::staging
