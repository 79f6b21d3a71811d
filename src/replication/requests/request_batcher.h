#pragma once

#include <memory>

#include <absl/container/btree_map.h>

#include "replication/node_context.h"
#include "replication/requests/request.h"

namespace mayfly {

/// Combines the read requests that tasks start in one turn of the executor into a `RequestBatch`
/// for each server and message type. It adds no delay. Methods run on the executor.
class RequestBatcher {
 public:
  struct Destination {
    NodeId server;
    uint32_t message_type = 0;
    Channel channel = Channel::kMetadata;

    friend auto operator<=>(const Destination&, const Destination&) = default;
  };

  explicit RequestBatcher(const NodeContext& context) : context_(context) {}

  /// As `Endpoint::call_encoded`. The reply has at most `data_bytes` of file data. A request that
  /// would delay its batch fails with kNotServing, and must be repeated alone.
  Task<Result<Encoded>> send_request(Destination destination, std::string body, uint64_t data_bytes,
                                     CallOptions options);

 private:
  struct Batch {
    RequestBatch message;
    CallOptions options;
    std::optional<RequestBatch::Reply> replies;
    Condition completed;
  };

  Task<> send_batch(Destination destination, std::shared_ptr<Batch> batch);

  const NodeContext& context_;
  absl::btree_map<Destination, std::shared_ptr<Batch>> open_batches_;
};

/// Serves the requests of `batch` concurrently. The caller holds the memory of their replies.
Task<RequestBatch::Reply> serve_batched_requests(const Endpoint::EncodedHandler& handler,
                                                 NodeId sender, RequestBatch batch);

}  // namespace mayfly
