#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <variant>

#include "base/result.h"
#include "bench/statistics.h"
#include "bench/workload.h"

// The protocol between the coordinator and the worker processes: one line of JSON for each message.

namespace mayfly::bench {

inline constexpr size_t kMaxMessageSize = kMiB;

/// A worker's first message.
struct Registration {
  std::string workload;  ///< `Workload::description`.
  uint64_t group_index = 0;
  uint64_t process_index = 0;    ///< Within the group.
  uint64_t process_count = 0;    ///< Of the group.
  uint64_t directory_index = 0;  ///< Within the group. With `group_index`, it identifies the node.
  std::string directory;
};

/// Tells a worker to execute one rank's steps of one phase.
struct Assignment {
  uint64_t phase_index = 0;
  Rank rank;
  uint64_t first_step = 0;
  uint64_t retry_step_limit = 0;  ///< A lost node may have executed the steps below this index.
  bool reports_midpoint = false;
};

/// An assignment with `reports_midpoint` has reached its middle step.
struct MidpointNotice {
  uint64_t phase_index = 0;
};

/// The reply to an assignment.
struct Completion {
  uint64_t rank_index = 0;
  Statistics statistics;
  std::string error;  ///< Empty on success.
  uint64_t failed_step = 0;
  bool is_mount_failure = false;
};

/// Tells a worker to exit.
struct Shutdown {
  bool is_success = false;
};

using Message = std::variant<Registration, Assignment, MidpointNotice, Completion, Shutdown>;

/// Returns one line, including its newline character.
std::string encode_message(const Message& message);

/// Fails with EPROTO if `line` is not a message.
Result<Message> decode_message(std::string_view line);

}  // namespace mayfly::bench
