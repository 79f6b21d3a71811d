#include "frontend/fuse/inspection/write_call.h"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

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

std::optional<SystemCall> wait_for_write_system_call(pid_t thread) {
  constexpr std::array<long, 5> kNumbers = {SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev,
                                            SYS_pwritev2};
  const std::optional<SystemCall> call = wait_for_system_call(thread);
  return call && std::ranges::count(kNumbers, call->number) > 0 ? call : std::nullopt;
}

int get_append_flags(const SystemCall& call) {
  if (call.number != SYS_pwritev2) return 0;
  return static_cast<int>(call.arguments[5]) & (RWF_APPEND | kNoAppendFlag);
}

std::optional<WriteCall> read_write_call(pid_t thread, FileId file) {
  const std::optional<SystemCall> system_call = wait_for_write_system_call(thread);
  if (!system_call) return std::nullopt;
  std::optional<TransferCall> transfer = decode_transfer_call(thread, *system_call);
  if (!transfer || !is_descriptor_of(thread, transfer->descriptor, file)) return std::nullopt;
  WriteCall call{*std::move(transfer), *system_call};
  for (const AddressRange& buffer : call.buffers) call.length += buffer.length;
  call.flags = get_append_flags(*system_call);
  return call;
}

}  // namespace

Task<Result<std::optional<WriteCall>>> find_write_call(CallerInspector& inspector, pid_t thread,
                                                       FileId file) {
  return run_inspection(inspector, [thread, file] { return read_write_call(thread, file); });
}

Task<Result<std::optional<int>>> find_write_flags(CallerInspector& inspector, pid_t thread) {
  return run_inspection(inspector, [thread] {
    const std::optional<SystemCall> call = wait_for_write_system_call(thread);
    return call ? std::optional(get_append_flags(*call)) : std::nullopt;
  });
}

bool is_no_append_flag_supported() {
  static const bool is_supported = [] {
    const int descriptor = ::memfd_create("probe", MFD_CLOEXEC);
    char byte = 0;
    const iovec buffer = {&byte, 1};
    // Any other error, as of an invalid descriptor, only causes needless inspections.
    const bool is_refused =
        ::pwritev2(descriptor, &buffer, 1, 0, kNoAppendFlag) < 0 && errno == EOPNOTSUPP;
    if (descriptor >= 0) ::close(descriptor);
    return !is_refused;
  }();
  return is_supported;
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
