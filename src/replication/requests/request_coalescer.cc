#include "replication/requests/request_coalescer.h"

#include <absl/cleanup/cleanup.h>

#include "base/planted_bug.h"

namespace mayfly {
namespace {

bool is_shareable(const Status& result) {
  const int code = result.get_code();
  return code == 0 || code == ENOENT || code == EEXIST || code == ESTALE;
}

}  // namespace

Task<Status> RequestCoalescer::share_request(Key key, Deadline deadline, SendRequest send_request) {
  // A sole survivor answers or refuses new requests, while an older one may wait for the dead peer.
  if (context_.membership.is_sole_survivor() || is_bug_planted("requests_not_coalesced")) {
    co_return co_await send_request();
  }
  Queue& queue = queues_[key];
  ++queue.caller_count;
  const absl::Cleanup leave_queue = [&] {
    if (--queue.caller_count == 0) queues_.erase(key);
  };

  uint64_t first_serial = queue.sent_count + 1;
  if (queue.is_in_flight && is_bug_planted("earlier_request_shared")) --first_serial;
  while (queue.is_in_flight && queue.result_serial < first_serial) {
    if (deadline.has_passed()) {
      co_return make_error(ETIMEDOUT, "a request for file {} got no answer within the I/O timeout",
                           std::get<FileId>(key));
    }
    co_await queue.completed.wait(deadline.get_earliest_time());
  }
  if (queue.result_serial >= first_serial) co_return queue.result;

  queue.is_in_flight = true;
  ++queue.sent_count;
  Status result = co_await send_request();
  queue.is_in_flight = false;
  if (is_shareable(result)) {
    queue.result_serial = queue.sent_count;
    queue.result = result;
  }
  queue.completed.notify_all();
  co_return result;
}

}  // namespace mayfly
