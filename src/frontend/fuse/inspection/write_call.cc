#include "frontend/fuse/inspection/write_call.h"

#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>

#include "frontend/fuse/mount/client_interface.h"

namespace mayfly {
namespace {

/// Returns `query()`, or EINTR after repeated timeouts.
template <typename Query, typename Value = std::invoke_result_t<Query>>
Task<Result<Value>> run_inspection(CallerInspector& inspector, Query query) {
  constexpr int kMaxAttemptCount = 3;
  const auto wrapped_query = [query] { return std::make_optional(query()); };
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    std::optional<Value> value = co_await inspector.try_query(wrapped_query);
    if (value) co_return *std::move(value);
  }
  co_return Error{EINTR};
}

std::optional<WriteCall> read_write_call(pid_t thread, FileId file) {
  constexpr std::array<long, 5> kNumbers = {SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev,
                                            SYS_pwritev2};
  const std::optional<SystemCall> system_call = wait_for_system_call(thread);
  if (!system_call || std::ranges::count(kNumbers, system_call->number) == 0) return std::nullopt;
  std::optional<TransferCall> transfer = decode_transfer_call(thread, *system_call);
  if (!transfer || !is_descriptor_of(thread, transfer->descriptor, file)) return std::nullopt;
  WriteCall call{*std::move(transfer), *system_call};
  for (const AddressRange& buffer : call.buffers) call.length += buffer.length;
  if (system_call->number == SYS_pwritev2)
    call.flags = static_cast<int>(system_call->arguments[5]) & (RWF_APPEND | kNoAppendFlag);
  return call;
}

}  // namespace

Task<Result<std::optional<WriteCall>>> find_write_call(CallerInspector& inspector, pid_t thread,
                                                       FileId file) {
  return run_inspection(inspector, [thread, file] { return read_write_call(thread, file); });
}

Task<Result<std::vector<std::byte>>> read_call_bytes(CallerInspector& inspector, pid_t thread,
                                                     const WriteCall& call, uint64_t index,
                                                     uint64_t length) {
  std::vector<AddressRange> buffers = call.buffers;
  for (AddressRange& buffer : buffers) {
    const uint64_t skipped_length = std::min(index, buffer.length);
    buffer = {buffer.begin + skipped_length, buffer.length - skipped_length};
    index -= skipped_length;
  }
  return run_inspection(inspector, [thread, buffers, length] {
    std::vector<std::byte> bytes(length);
    bytes.resize(read_thread_memory(thread, buffers, bytes));
    return bytes;
  });
}

}  // namespace mayfly
