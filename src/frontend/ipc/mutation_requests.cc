#include "frontend/ipc/mutation_requests.h"

#include "fs/api/client.h"
#include "fs/io/chained_write.h"

namespace mayfly::ipc {

Task<Reply> serve_write(const Context& context, Request request, std::span<std::byte> buffer,
                        ChainedWrite* link) {
  using enum ClientWriteResult::Outcome;
  if (context.mutations == nullptr || request.length == 0 ||
      request.length > std::min<uint64_t>(buffer.size(), kMaxIoSize) ||
      request.offset > kMaxFileSize - request.length) {
    co_return Reply{kUseMount};
  }
  if (link != nullptr && !co_await link->wait_for_turn()) co_return Reply{ECANCELED};
  const CallingProcess process = co_await CurrentProcess();
  const Result<ClientWriteResult> result = co_await context.mutations->write_bytes(
      {process.id, request.file, FileHandle{request.handle}, request.flags, request.offset,
       buffer.first(request.length), link});
  if (!result) co_return Reply{result.get_error().to_errno()};
  if (result->outcome == kStored) co_return Reply{.length = result->handle.value};
  if (result->outcome == kOutdatedEpoch)
    co_return Reply{.error = kRepeatWithEpoch, .length = result->epoch};
  co_return Reply{result->outcome == kAmbiguousHandle ? kRepeatWithHandle : kUseMount};
}

}  // namespace mayfly::ipc
