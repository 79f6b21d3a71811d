#pragma once

#include <string>
#include <tuple>

#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include "replication/node_context.h"
#include "replication/requests/deadline.h"

namespace mayfly {

/// Keeps at most one of a node's equal requests in flight, so that their cost to a primary does not
/// grow with the number of processes. Methods run on the executor.
///
/// Invariant: a caller gets only the result of a request that was sent after its call began. The
/// request in flight may predate a change that the caller knows to be complete, so the callers that
/// arrive during one request share the next.
class RequestCoalescer {
 public:
  /// The message type, the file and any further argument.
  using Key = std::tuple<uint32_t, FileId, std::string>;
  using SendRequest = absl::FunctionRef<Task<Status>()>;

  explicit RequestCoalescer(const NodeContext& context) : context_(context) {}

  template <Message Request>
  static Key make_key(FileId file, std::string argument = {}) {
    return {get_message_type<Request>(), file, std::move(argument)};
  }

  /// Returns the result of `send_request`, or of that of another caller with an equal `key`, so the
  /// function must leave the reply in a cache. Success, ENOENT, EEXIST and ESTALE are shared; other
  /// errors may depend on the caller. Returns ETIMEDOUT if `deadline` passes while it waits.
  Task<Status> share_request(Key key, Deadline deadline, SendRequest send_request);

 private:
  struct Queue {
    size_t caller_count = 0;
    bool is_in_flight = false;
    uint64_t sent_count = 0;
    uint64_t result_serial = 0;  ///< The value of `sent_count` when `result` was requested.
    Status result;
    Condition completed;
  };

  const NodeContext& context_;
  absl::node_hash_map<Key, Queue> queues_;
};

}  // namespace mayfly
