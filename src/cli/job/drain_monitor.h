#pragma once

#include <thread>

#include "staging/job/drain_client.h"

namespace mayfly {

/// Prints the drain's messages from a thread, for as long as it lives. Nothing else may use
/// `client` meanwhile.
class DrainMonitor {
 public:
  explicit DrainMonitor(DrainClient& client);

 private:
  std::jthread thread_;
};

}  // namespace mayfly
