#include "fs/io/append_call.h"

#include "fs/api/client.h"
#include "metadata/protocol/growth_messages.h"

namespace mayfly {

Task<Result<bool>> serve_recall_append_turn(Client& client, RecallAppendTurn request) {
  // The primary must notice a truncate that waits for the next appender, while the call that holds
  // this node's inode lock waits for that truncate.
  constexpr Duration kReplyTimeout = 10ms;
  const FileRef file = client.cache.get_file(request.file);
  const std::shared_ptr<AppendCall> call = file->activity ? file->activity->append_call : nullptr;
  if (!call || call->has_ended || call->first_serial == 0 || call->first_serial > request.serial)
    co_return false;
  if (call->request_end) std::exchange(call->request_end, {})();
  if (!call->has_ended) co_await call->ended.wait(client.node.executor.get_time() + kReplyTimeout);
  co_return !call->has_ended;
}

}  // namespace mayfly
