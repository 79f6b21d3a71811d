#pragma once

#include <map>

#include "staging/transfer/environment.h"

namespace mayfly::staging {

/// Detects whether applications use the store on any member. Every node needs one, to answer.
class ClientIoProbe {
 public:
  explicit ClientIoProbe(const StagingEnvironment& environment);

  /// Returns whether the I/O count of a member that answers differs from its previous answer.
  Task<bool> detect_client_io();

 private:
  const StagingEnvironment& environment_;
  std::map<NodeId, uint64_t> io_counts_;
};

}  // namespace mayfly::staging
