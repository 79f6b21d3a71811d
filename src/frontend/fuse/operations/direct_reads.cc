#include "frontend/fuse/operations/direct_reads.h"

namespace mayfly {
namespace {

constexpr size_t kMaxThreadCount = 4096;

/// Threads outside the daemon's PID namespace all have the id 0. Their buffers are assumed to be
/// pinned at most this long before their requests arrive.
constexpr Duration kMaxPinDelay = 1s;

}  // namespace

Task<Result<ReadReply>> DirectReads::read_file(Caller caller, uint64_t request_id,
                                               fuse_file_info info, uint64_t offset,
                                               uint64_t length) {
  const KernelFile file = files_.get_file(info);
  const FileRange source = {file.id, offset, offset + length};
  ReadDestination destination;
  if (!page_cache_.get_mapped_pages().get_mappable_files().empty()) {
    // The kernel completes a short O_DIRECT read through the page cache.
    if (!file.is_direct) co_return ReadReply{offset};
    destination = co_await inspect_caller(caller, source);
  }
  Result<ReadResult> data = co_await read_bytes(caller, info, source, destination);
  if (!destination.may_be_asynchronous) {
    CO_RETURN_IF_ERROR(data);
    co_return ReadReply{offset, *std::move(data)};
  }
  // The thread that replies to an asynchronous read locks the buffer's pages. If they belong to a
  // mapping, their lock's holder may be waiting for an I/O thread.
  std::vector<std::byte> bytes(data ? data->length : 0);
  if (data) copy_blocks(data->blocks, offset, bytes);
  const int code = data ? 0 : data.get_error().to_errno();
  data = ReadResult();  // That holder may also need the credit.
  co_await notifier_.send_blocking_reply(request_id, code, std::move(bytes));
  co_return ReadReply{.is_sent = true, .sent_error_code = code};
}

Task<Result<ReadResult>> DirectReads::read_bytes(Caller caller, fuse_file_info info,
                                                 FileRange source,
                                                 const ReadDestination& destination) {
  const KernelFile file = files_.get_file(info);
  const TimePoint earliest_pin_time = record_read_time(caller);
  const uint64_t offset = source.begin;
  const uint64_t length = source.end - offset;
  // Linux 6.6 does this itself.
  if (!files_.uses_direct_reads())
    CO_RETURN_IF_ERROR(co_await page_cache_.write_back_range(source));
  Credit write_behind_credit;
  if (file_system_.has_write_behind() && page_cache_.has_writable_handle(file.id))
    write_behind_credit = co_await write_behind_read_memory_.acquire(length);
  CO_ASSIGN_OR_RETURN(ReadResult data,
                      co_await file_system_.read_file(file.handle, offset, length));
  if (page_cache_.is_catching_up()) {
    data.credit = {};  // The catch-up reads too.
    co_await page_cache_.catch_up();
  }
  // A revalidation drops pages, which an unknown buffer may have pinned.
  const bool may_drop_buffer = destination.is_unknown && page_cache_.may_be_mapped(file.id);
  bool needs_revalidation = false;
  if (!may_drop_buffer) {
    if (file_system_.has_write_behind()) data.credit = {};  // The check awaits deferred writes.
    const uint64_t end = data.length > 0 ? offset + data.length : 0;
    needs_revalidation = co_await page_cache_.needs_revalidation_after_read(file.id, end);
  }
  if (needs_revalidation) {
    data.credit = {};  // The revalidation reads too.
    std::ignore = co_await files_.get_open_file_attributes(caller, info);
  }
  write_behind_credit = {};
  if (destination.is_unknown && may_miss_bytes(destination, earliest_pin_time))
    co_return Error{EINTR};
  if (!destination.mapped_buffers.empty()) data.credit = {};  // Writebacks need it.
  for (auto [source_offset, target] : destination.mapped_buffers) {
    const uint64_t source_end =
        std::min(source_offset + target.end - target.begin, offset + data.length);
    if (source_end <= source_offset) break;
    std::vector<std::byte> bytes(source_end - source_offset);
    copy_blocks(slice_blocks(data.blocks, source_offset, source_end), source_offset, bytes);
    target.end = target.begin + bytes.size();
    CO_RETURN_IF_ERROR(co_await write_mapped_buffer(target, bytes));
  }
  co_return data;
}

/// Returns whether a mapping may not show the bytes of a read into the unknown `destination`.
bool DirectReads::may_miss_bytes(const ReadDestination& destination, TimePoint earliest_pin_time) {
  MappedPages& pages = page_cache_.get_mapped_pages();
  const auto is_unprotected = [&](FileId file) {
    return pages.get_written_pages().get_unprotected_time(file) > earliest_pin_time;
  };
  return destination.mapped_files.empty()
             ? std::ranges::any_of(pages.get_mappable_files(), is_unprotected)
             : std::ranges::any_of(destination.mapped_files, is_unprotected);
}

Task<Status> DirectReads::write_mapped_buffer(FileRange target, std::span<const std::byte> bytes) {
  // Earlier stores into `target` must not be written back over `bytes`.
  CO_RETURN_IF_ERROR(co_await page_cache_.write_back_range(target));
  CO_ASSIGN_OR_RETURN(
      const std::optional<FileHandle> handle,
      co_await page_cache_.get_mapped_pages().store_bytes(target.file, target.begin, bytes));
  if (handle && files_.has_handle(target.file, *handle)) files_.record_handle_write(*handle);
  CO_RETURN_IF_ERROR(co_await page_cache_.invalidate_range(target));
  // The reply copies `bytes` into the dropped pages too.
  co_await page_cache_.get_mapped_pages().supersede_range(target);
  co_return {};
}

Task<ReadDestination> DirectReads::inspect_caller(Caller caller, FileRange source) {
  return inspector_.run_query([caller, source, device = mount_device_.load()] {
    return find_read_destination(caller.thread, source, device);
  });
}

TimePoint DirectReads::record_read_time(Caller caller) {
  const TimePoint now = executor_.get_time();
  if (caller.thread == 0) return now - kMaxPinDelay;
  if (last_read_times_.size() == kMaxThreadCount) last_read_times_.clear();
  return std::exchange(last_read_times_[caller.thread], now);
}

}  // namespace mayfly
