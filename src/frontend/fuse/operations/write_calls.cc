#include "frontend/fuse/operations/write_calls.h"

#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>

#include "frontend/fuse/mount/client_interface.h"

namespace mayfly {
namespace {

/// Returns `query()`, or EINTR after repeated timeouts. A guess could overwrite other nodes' data.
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

uint64_t get_total_length(std::span<const AddressRange> buffers) {
  uint64_t length = 0;
  for (const AddressRange& buffer : buffers) length += buffer.length;
  return length;
}

}  // namespace

/// Leaves `Call::buffers` empty if the request needs none of them.
auto WriteCalls::find_call(const Request& request) -> std::optional<Call> {
  const pid_t thread = request.thread;
  const std::optional<SystemCall> system_call = wait_for_system_call(thread);
  if (!system_call) return std::nullopt;
  const long number = system_call->number;
  const bool is_vectored = number == SYS_writev || number == SYS_pwritev || number == SYS_pwritev2;
  if (!is_vectored && number != SYS_write && number != SYS_pwrite64) return std::nullopt;

  Call call;
  call.system_call = *system_call;
  if (number == SYS_pwritev2)
    call.flags = static_cast<int>(system_call->arguments[5]) & (RWF_APPEND | kNoAppendFlag);
  const bool may_be_split = request.is_append && (is_vectored || !request.file.is_direct);
  if (call.flags == 0 && !may_be_split && !request.may_be_zeroed) {
    if (const auto buffers = decode_buffers(thread, *system_call))
      call.length = get_total_length(*buffers);
    return call;
  }

  std::optional<TransferCall> transfer = decode_transfer_call(thread, *system_call);
  if (!transfer || !is_descriptor_of(thread, transfer->descriptor, request.file.id))
    return std::nullopt;
  static_cast<TransferCall&>(call) = *std::move(transfer);
  call.length = get_total_length(call.buffers);
  rlimit limit = {};
  call.has_size_limit = ::syscall(SYS_prlimit64, thread, RLIMIT_FSIZE, nullptr, &limit) != 0 ||
                        limit.rlim_cur < request.offset + kMaxIoSize;
  return call;
}

Task<Result<WriteCalls::Plan>> WriteCalls::plan_write(Request request) {
  HandleState& state = handles_[request.file.handle];
  Plan plan = {.is_append = request.is_append};
  if (state.remainder.starts_with(request)) {
    // The kernel can end a call early, and the thread's next one then continues at that offset.
    const auto query = [thread = request.thread] {
      return find_system_call(thread, kSynchronousAttemptCount);
    };
    const std::optional<SystemCall> current_call = co_await inspector_->try_query(query);
    if (current_call && current_call != state.remainder.call.system_call) state.remainder = {};
  }
  if (const Remainder& remainder = state.remainder; remainder.starts_with(request)) {
    plan.call = remainder.call;
    plan.is_append = remainder.is_append;
    plan.is_verified = remainder.is_joined;
    if (remainder.is_joined) plan.stored = remainder.stored;
    co_return plan;
  }
  const bool starts_call = !state.has_failed;
  if (inspector_ == nullptr || request.thread == 0 || (!starts_call && !request.may_be_zeroed))
    co_return plan;
  const auto query = [request] { return find_call(request); };
  CO_ASSIGN_OR_RETURN(const std::optional<Call> call, co_await run_inspection(*inspector_, query));
  state.has_failed |= !call;
  if (!state.has_failed) plan.call = {call->system_call, call->length};
  if (!call || call->buffers.empty()) co_return plan;

  const bool is_append = call->flags == 0 ? request.is_append : call->flags == RWF_APPEND;
  if (is_append ? !starts_call : request.offset < call->offset) co_return plan;
  const uint64_t index = is_append ? 0 : request.offset - call->offset;
  const uint64_t call_length = call->length;
  const bool is_joined = is_append && request.bytes.size() < call_length &&
                         call_length <= kMaxIoSize && !call->has_size_limit;
  const uint64_t length = is_joined ? call_length : request.bytes.size();
  if (is_joined || is_append != request.is_append || request.may_be_zeroed) {
    Credit credit = co_await buffer_bytes_.acquire(length);
    CO_ASSIGN_OR_RETURN(std::vector<std::byte> bytes,
                        co_await load_bytes(request, *call, index, length));
    if (bytes.empty()) {
      state.has_failed |= starts_call;
      plan.call.reset();
      co_return plan;
    }
    plan.is_append = is_append;
    plan.is_verified = true;
    if (is_joined) {
      plan.call_bytes = std::move(bytes);
      plan.credit = std::move(credit);
    }
  }
  if (is_append || request.is_append) {
    state.remainder = {.thread = request.thread,
                       .offset = request.offset,
                       .length = call_length - index,
                       .is_append = is_append,
                       .is_joined = is_joined,
                       .call = {call->system_call, call_length}};
  }
  co_return plan;
}

void WriteCalls::finish_write(const Request& request, std::optional<StoredRange> stored) {
  Remainder& remainder = handles_.at(request.file.handle).remainder;
  if (!stored || stored->length < request.bytes.size() || !remainder.starts_with(request)) {
    remainder = {};
    return;
  }
  remainder.offset += request.bytes.size();
  remainder.length -= request.bytes.size();
  remainder.stored = {stored->offset + request.bytes.size(), stored->length - request.bytes.size()};
}

/// Returns `length` bytes of `call` from `index` on, and copies their start into `request`. Returns
/// none if they are not those of `request`, which may be an asynchronous one of the same thread.
Task<Result<std::vector<std::byte>>> WriteCalls::load_bytes(Request request, const Call& call,
                                                            uint64_t index, uint64_t length) {
  std::vector<AddressRange> buffers = call.buffers;
  for (AddressRange& buffer : buffers) {
    const uint64_t skipped_length = std::min(index, buffer.length);
    buffer = {buffer.begin + skipped_length, buffer.length - skipped_length};
    index -= skipped_length;
  }
  const auto query = [thread = request.thread, buffers, length] {
    std::vector<std::byte> loaded(length);
    loaded.resize(read_thread_memory(thread, buffers, loaded));
    return loaded;
  };
  CO_ASSIGN_OR_RETURN(std::vector<std::byte> bytes, co_await run_inspection(*inspector_, query));
  const auto does_match = [&](std::byte received, std::byte original) {
    return received == original || (request.may_be_zeroed && received == std::byte{0});
  };
  if (bytes.size() != length ||
      !std::equal(request.bytes.begin(), request.bytes.end(), bytes.begin(), does_match)) {
    co_return std::vector<std::byte>();
  }
  std::copy_n(bytes.begin(), request.bytes.size(), request.bytes.begin());
  co_return bytes;
}

}  // namespace mayfly
