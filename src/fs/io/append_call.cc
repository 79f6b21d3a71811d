#include "fs/io/append_call.h"

#include "fs/api/client.h"
#include "metadata/protocol/growth_messages.h"

namespace mayfly {

Task<Result<bool>> serve_recall_append_turn(Client& client, RecallAppendTurn request) {
  // The primary must notice a truncate that waits for the next appender, while the call that holds
  // this node's inode lock waits for that truncate.
  constexpr Duration kReplyTimeout = 10ms;
  constexpr Duration kTurnTimeout = 5s;
  const FileRef file = client.cache.get_file(request.file);
  const std::shared_ptr<AppendCall> call = file->activity ? file->activity->append_call : nullptr;
  if (!call || call->has_ended || call->first_serial == 0 || call->first_serial > request.serial)
    co_return false;
  const TimePoint now = client.node.executor.get_time();
  call->recall_deadline = std::min(call->recall_deadline, now + kTurnTimeout);
  if (now >= call->recall_deadline) co_return false;
  if (call->request_end) std::exchange(call->request_end, {})();
  if (!call->has_ended) co_await call->ended.wait(now + kReplyTimeout);
  co_return !call->has_ended;
}

}  // namespace mayfly
