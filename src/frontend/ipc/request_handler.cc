#include "frontend/ipc/request_handler.h"

#include "base/planted_bug.h"
#include "frontend/fuse/read_mount/read_mount.h"
#include "frontend/ipc/mutation_requests.h"
#include "frontend/ipc/path_requests.h"
#include "fs/cache/file_cache.h"

namespace mayfly::ipc {
namespace {

/// A revalidation that takes longer may be waiting for deferred writes, which need credit.
constexpr Duration kRevalidationCreditTimeout = 2ms;

Task<Reply> refuse_request() { co_return Reply{kUseMount}; }

std::optional<FileHandle> find_read_handle(const Context& context, const Request& request) {
  if (request.handle == 0) {
    return context.read_mount ? context.read_mount->find_handle(request.file) : std::nullopt;
  }
  const FileHandle handle{request.handle};
  return context.kernel_files.has_handle(request.file, handle) ? std::optional(handle)
                                                               : std::nullopt;
}

/// Passes `data` to the client, in `loan` or else in `buffer`. What fits into neither becomes the
/// loan's remainder, since a repeated read would fetch it again.
Task<Reply> deliver_data(ReadResult data, const Request& request, std::span<std::byte> buffer,
                         ReadLoan* loan) {
  const uint64_t copy_length =
      std::min<uint64_t>(data.length, request.flags != 0 ? request.flags : buffer.size());
  const uint64_t unshared_bytes = request.flags != 0 ? count_unshared_bytes(data) : data.length;
  const bool should_lend = copy_length < data.length || unshared_bytes < data.length;
  Reply reply;
  co_await RunUnlocked(
      [&] {
        reply.is_lent = should_lend && lend_pages(data, request.offset, *loan, buffer);
        if (should_lend && !reply.is_lent) loan->pages.clear();
        reply.length = reply.is_lent ? data.length : copy_length;
        reply.is_partial = reply.length < data.length;
        if (reply.is_partial) {
          loan->remainder_offset = request.offset + reply.length;
          loan->remainder = {
              data.length - reply.length,
              slice_blocks(data.blocks, loan->remainder_offset, request.offset + data.length)};
          data.blocks = slice_blocks(data.blocks, request.offset, loan->remainder_offset);
        }
        if (!reply.is_lent) copy_blocks(data.blocks, request.offset, buffer.first(copy_length));
        data.blocks.clear();
      },
      unshared_bytes >= kMinBulkBytes);
  Credit credit = std::move(data.credit);
  if (reply.is_lent || reply.is_partial) loan->credit = std::move(credit);
  co_return reply;
}

/// Empties `loan`, and returns its remainder if `request` asks for that.
std::optional<ReadResult> take_remainder(const Request& request, ReadLoan* loan) {
  if (loan == nullptr || !loan->remainder) return std::nullopt;
  ReadLoan previous = std::exchange(*loan, {});
  if (request.offset != previous.remainder_offset || request.length < previous.remainder->length ||
      is_bug_planted("remainder_is_read_again")) {
    return std::nullopt;
  }
  previous.remainder->credit = std::move(previous.credit);
  return std::move(previous.remainder);
}

Task<> revalidate_after_read(const Context& context, FileHandle handle, uint64_t end,
                             ReadLoan* loan) {
  Executor& executor = co_await CurrentExecutor();
  std::optional<TimerId> timer;
  if (loan != nullptr && context.file_system.has_write_behind() &&
      !is_bug_planted("revalidation_keeps_credit")) {
    timer = executor.start_timer(executor.get_time() + kRevalidationCreditTimeout, [&] {
      timer.reset();
      loan->release_credit();
    });
  }
  co_await context.kernel_files.revalidate_after_read(handle, end);
  if (timer) executor.cancel_timer(*timer);
}

Task<Reply> serve_read(const Context& context, Request request, std::span<std::byte> buffer,
                       ReadLoan* loan) {
  // During and after a change of a file of the read mount, the kernel's GETATTR must update its
  // mappings.
  const auto needs_revalidation = [&] {
    return request.handle == 0 && (!context.cache.export_file(request.file) ||
                                   !context.kernel_files.is_kernel_current(
                                       context.cache.get_file(request.file)->get_attributes()));
  };
  if (needs_revalidation()) co_return Reply{kUseMount};
  const std::optional<FileHandle> handle = find_read_handle(context, request);
  if (request.length > kMaxIoSize ||
      (request.flags != 0 ? request.flags : request.length) > buffer.size() ||
      request.offset > kMaxFileSize || !handle ||
      context.kernel_files.may_be_mapped(request.file)) {
    co_return Reply{kUseMount};
  }
  std::optional<ReadResult> data = take_remainder(request, loan);
  if (!data) {
    Result<ReadResult> result =
        co_await context.file_system.read_file(*handle, request.offset, request.length);
    if (!result) co_return Reply{result.get_error().to_errno()};
    data = *std::move(result);
  }
  if (context.kernel_files.is_catching_up()) {
    data->credit = {};  // The catch-up reads too.
    co_await context.kernel_files.catch_up();
  }
  const Reply reply = co_await deliver_data(*std::move(data), request, buffer, loan);
  if (request.handle != 0) {
    co_await revalidate_after_read(context, *handle,
                                   reply.length > 0 ? request.offset + reply.length : 0, loan);
    context.cache.export_file(request.file);
  }
  if (needs_revalidation()) co_return Reply{kUseMount};
  co_return reply;
}

}  // namespace

Task<Reply> handle_request(const Context& context, Request request, std::span<std::byte> buffer,
                           ChainedWrite* link, ReadLoan* loan) {
  switch (request.operation) {
    case Operation::kRead:
      return serve_read(context, request, buffer, loan);
    case Operation::kWrite:
      return serve_write(context, request, buffer, link);
    case Operation::kResolvePath:
      return serve_resolve_path(context, request, buffer);
  }
  return refuse_request();
}

}  // namespace mayfly::ipc
