#include "frontend/ipc/request_handler.h"

#include "frontend/fuse/read_mount/read_mount.h"
#include "frontend/ipc/mutation_requests.h"
#include "frontend/ipc/path_requests.h"
#include "fs/cache/file_cache.h"

namespace mayfly::ipc {
namespace {

Task<Reply> refuse_request() { co_return Reply{kUseMount}; }

std::optional<FileHandle> find_read_handle(const Context& context, const Request& request) {
  if (request.handle == 0) {
    return context.read_mount ? context.read_mount->find_handle(request.file) : std::nullopt;
  }
  const FileHandle handle{request.handle};
  return context.kernel_files.has_handle(request.file, handle) ? std::optional(handle)
                                                               : std::nullopt;
}

/// Passes `data` to the client, in `loan` or else in `buffer`. Returns false if neither has room.
Task<bool> deliver_data(ReadResult& data, const Request& request, std::span<std::byte> buffer,
                        ReadLoan* loan) {
  const bool fits_buffer = data.length <= (request.flags != 0 ? request.flags : buffer.size());
  const uint64_t unshared_bytes = request.flags != 0 ? count_unshared_bytes(data) : data.length;
  const bool should_lend = !fits_buffer || unshared_bytes < data.length;
  bool is_lent = false;
  co_await RunUnlocked(
      [&] {
        is_lent = should_lend && lend_pages(data, request.offset, *loan, buffer);
        if (should_lend && !is_lent) loan->pages.clear();
        if (!is_lent && fits_buffer)
          copy_blocks(data.blocks, request.offset, buffer.first(data.length));
        data.blocks.clear();
      },
      unshared_bytes >= kMinBulkBytes);
  Credit credit = std::move(data.credit);
  if (is_lent) loan->credit = std::move(credit);
  co_return is_lent || fits_buffer;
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
  Result<ReadResult> data =
      co_await context.file_system.read_file(*handle, request.offset, request.length);
  if (!data) co_return Reply{data.get_error().to_errno()};
  if (context.kernel_files.is_catching_up()) {
    data->credit = {};  // The catch-up reads too.
    co_await context.kernel_files.catch_up();
  }
  if (!co_await deliver_data(*data, request, buffer, loan)) co_return Reply{kUseMount};
  if (request.handle != 0) {
    co_await context.kernel_files.revalidate_after_read(
        *handle, data->length > 0 ? request.offset + data->length : 0);
    context.cache.export_file(request.file);
  }
  if (needs_revalidation()) co_return Reply{kUseMount};
  co_return Reply{.is_lent = loan != nullptr && !loan->pages.empty(), .length = data->length};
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
