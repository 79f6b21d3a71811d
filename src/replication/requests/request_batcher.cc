#include "replication/requests/request_batcher.h"

#include "base/planted_bug.h"

namespace mayfly {
namespace {

/// A request for records waits only for a latch, a commit or a failover.
constexpr uint32_t kMetadataTimeoutMs = 10;
/// A repetition reads the disk again, so this exceeds the latency of a busy one.
constexpr uint32_t kDataTimeoutMs = 250;

/// Outlives the reply while some requests are still being served.
struct ServedBatch {
  CallContext call;
  RequestBatch::Reply replies;
  size_t running_count = 0;
  bool is_answered = false;
  Condition completed;
};

Task<> serve_batched_request(const Endpoint::EncodedHandler& handler,
                             std::shared_ptr<ServedBatch> batch, size_t index, std::string body) {
  Result<Encoded> reply = co_await handler(batch->call, {std::move(body)});
  if (batch->is_answered) co_return;
  batch->replies[index] = std::move(reply);
  if (--batch->running_count == 0) batch->completed.notify_all();
}

}  // namespace

Task<Result<Encoded>> RequestBatcher::send_request(Destination destination, std::string body,
                                                   uint64_t data_bytes, CallOptions options) {
  std::shared_ptr<Batch>& open_batch = open_batches_[destination];
  if (!open_batch || open_batch->message.requests.size() == RequestBatch::kMaxSize ||
      open_batch->message.data_bytes + data_bytes > RequestBatch::kMaxDataBytes) {
    open_batch = std::make_shared<Batch>(RequestBatch{destination.message_type}, options);
    context_.executor.post([this, destination, batch = open_batch] {
      context_.executor.spawn(send_batch(destination, batch));
    });
  }
  const std::shared_ptr<Batch> batch = open_batch;
  const size_t index = batch->message.requests.size();
  batch->message.requests.push_back(std::move(body));
  batch->message.data_bytes += data_bytes;
  batch->options.deadline = std::min(batch->options.deadline, options.deadline);
  while (!batch->replies) co_await batch->completed.wait();
  co_return std::move((*batch->replies)[index]);
}

Task<> RequestBatcher::send_batch(Destination destination, std::shared_ptr<Batch> batch) {
  const auto open_batch = open_batches_.find(destination);
  if (open_batch != open_batches_.end() && open_batch->second == batch)
    open_batches_.erase(open_batch);
  RequestBatch& message = batch->message;
  const size_t count = message.requests.size();
  RequestBatch::Reply replies;
  if (count == 1) {
    replies.push_back(co_await context_.endpoint.call_encoded(
        destination.server, destination.message_type, destination.channel,
        {std::move(message.requests.front())}, batch->options));
  } else {
    if (!is_bug_planted("batch_awaits_stalled_request"))
      message.timeout_ms =
          destination.channel == Channel::kData ? kDataTimeoutMs : kMetadataTimeoutMs;
    if (message.data_bytes > 0) batch->options.channel = Channel::kData;
    if (message.data_bytes >= kMinBulkBytes) batch->options.flow |= kBulkFlow;
    Result<RequestBatch::Reply> result =
        co_await context_.endpoint.call(destination.server, message, batch->options);
    replies = result && result->size() == count ? *std::move(result)
                                                : RequestBatch::Reply(count, Error{kNotServing});
  }
  batch->replies = std::move(replies);
  batch->completed.notify_all();
}

Task<RequestBatch::Reply> serve_batched_requests(const Endpoint::EncodedHandler& handler,
                                                 NodeId sender, RequestBatch batch) {
  Executor& executor = co_await CurrentExecutor();
  const size_t count = batch.requests.size();
  const auto served = std::make_shared<ServedBatch>(
      CallContext{.sender = sender, .has_reply_memory = batch.data_bytes > 0},
      RequestBatch::Reply(count, Error{kNotServing}), count);
  for (size_t index = 0; index < count; ++index)
    executor.spawn(serve_batched_request(handler, served, index, std::move(batch.requests[index])));
  if (served->running_count > 0) {
    co_await served->completed.wait(batch.timeout_ms ? executor.get_time() + *batch.timeout_ms * 1ms
                                                     : kNoDeadline);
  }
  served->is_answered = true;
  served->call.has_reply_memory = false;
  // Fragmented blocks can exceed the limits of a frame together.
  uint64_t buffer_count = 0;
  uint64_t payload_bytes = 0;
  for (Result<Encoded>& reply : served->replies) {
    if (!reply) continue;
    buffer_count += reply->payload.size();
    for (const Buffer& buffer : reply->payload) payload_bytes += buffer.get_bytes().size();
    if (buffer_count > kMaxFrameBufferCount || payload_bytes > kMaxFramePayloadBytes)
      reply = Error{kNotServing};
  }
  co_return std::move(served->replies);
}

}  // namespace mayfly
