#include "fuse/page_cache.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/task_group.h"

namespace mayfly {
namespace {

/// Waiting reads could take all of the kernel's background slots from the eviction's writebacks.
constexpr Duration kEvictionTimeout = 5s;

/// Small integers over zeros change every other byte, so one masked write spans short gaps.
constexpr uint64_t kMaxWritebackGap = 64;

constexpr size_t kWritebackConcurrency = 32;

/// Closed files whose invalidation is pending.
constexpr uint64_t kMaxClosedFileCount = 256;

/// `sendfile`, `splice` and mappings use the kernel's pages and size without any request, so files
/// are also revalidated this often. That costs a message only while another node is writing.
constexpr Duration kPollInterval = 250ms;

bool do_ranges_overlap(const FileRange& left, const FileRange& right) {
  return left.file == right.file && left.begin < right.end && right.begin < left.end;
}

Page copy_page(const ReadResult& data, uint64_t offset) {
  Page page(get_page_size());
  copy_blocks(slice_blocks(data.blocks, offset, offset + page.size()), offset, page);
  return page;
}

}  // namespace

PageCache::PageCache(Executor& executor, FileSystem& file_system, uint64_t memory_bytes,
                     InvalidateFunction invalidate)
    : executor_(executor),
      file_system_(file_system),
      invalidate_(std::move(invalidate)),
      closed_file_slots_(kMaxClosedFileCount),
      served_pages_(memory_bytes) {}

bool PageCache::CachedFile::is_older_than(const Attributes& attributes) const {
  // Unpublished writes change the size only.
  return validated.version < attributes.version ||
         (read_write_count > 0 && validated.version == attributes.version &&
          validated.size < attributes.size);
}

bool PageCache::CachedFile::has_only_local_changes(const Attributes& attributes) const {
  return read_write_count > 0 && !validated.has_several_writers &&
         validated.registration_count == attributes.registration_count &&
         validated.truncate_count == attributes.truncate_count;
}

bool PageCache::CachedFile::needs_polling() const {
  // An invalidation makes the kernel ignore the reply to a concurrent size query, so SEEK_END would
  // miss a truncate. A file with such queries is revalidated by them.
  return read_only_count > 0 && read_write_count == 0 && !has_size_queries;
}

void PageCache::CachedFile::detect_truncate(const Attributes& attributes) {
  may_be_too_long |=
      attributes.size < size && attributes.truncate_count != validated.truncate_count;
}

Task<Status> PageCache::add_file(KernelFile file, Attributes attributes) {
  const auto [looked_up_file, looked_up_size] = get_looked_up_size(file.id);
  const CachedFile initial = {
      .may_be_too_long = looked_up_file == file.id && looked_up_size > attributes.size,
      .validated = attributes,
      .size = attributes.size,
      .outdated_serial = ++serial_};
  const auto [position, is_new] = files_.try_emplace(file.id, initial);
  CachedFile& cached = position->second;
  // A lookup does not ask for the size of a file that this node writes.
  const bool may_be_too_short = (looked_up_file == file.id ? looked_up_size : 0) < attributes.size;
  // A writer can change pages without changing the version. And the file may have grown since the
  // kernel's lookup, which writes could hide from it.
  if (cached.read_write_count == 0 && (file.is_writable || (is_new && may_be_too_short) ||
                                       (cached.has_pages && cached.validated.has_writer))) {
    mark_outdated(file.id);
  }
  cached.open_serial = ++serial_;
  ++cached.open_count;
  if (file.is_read_write) ++cached.read_write_count;
  if (!file.is_writable) {
    ++cached.read_only_count;
    if (!std::exchange(is_polling_, true)) executor_.spawn(poll_read_only_files());
  }
  if (file.is_writable && cached.read_write_count == 0 && !may_be_too_short) co_return {};
  co_return co_await revalidate_pages(attributes);
}

void PageCache::remove_file(const KernelFile& file) {
  CachedFile& cached = files_.at(file.id);
  if (!file.is_writable) --cached.read_only_count;
  if (file.is_read_write && --cached.read_write_count == 0) {
    served_pages_.remove_file(file.id);
    mappable_files_.erase(file.id);
  }
  if (--cached.open_count == 0 && !cached.has_pages) erase_file(file.id);
}

Task<> PageCache::drop_closed_file(FileId file) {
  const CachedFile* cached = find_file(file);
  if (cached == nullptr || cached->open_count > 0) co_return;
  const uint64_t open_serial = cached->open_serial;
  Credit credit = co_await closed_file_slots_.acquire(1);
  executor_.spawn(forget_file(file, open_serial, std::move(credit)));
}

bool PageCache::is_file_open(FileId file) const {
  const auto cached = files_.find(file);
  return cached != files_.end() && cached->second.open_count > 0;
}

bool PageCache::has_readers(FileId file) const {
  const auto cached = files_.find(file);
  return cached != files_.end() &&
         cached->second.read_only_count + cached->second.read_write_count > 0;
}

Task<Result<ReadResult>> PageCache::read_pages(KernelFile file, uint64_t offset, uint64_t length) {
  record_pages(file.id);
  co_await wait_for_capacity({file.id, offset, offset + length});
  CO_ASSIGN_OR_RETURN(ReadResult data,
                      co_await file_system_.read_file(file.handle, offset, length));
  if (files_.at(file.id).read_write_count > 0) {
    for (uint64_t position = offset; position < offset + length; position += get_page_size()) {
      served_pages_.add_page(file.id, position, copy_page(data, position));
    }
  }
  co_return data;
}

Task<Status> PageCache::record_write(KernelFile file, uint64_t offset,
                                     std::span<const std::byte> bytes) {
  record_pages(file.id);
  co_await wait_for_capacity({file.id, offset, offset + bytes.size()});
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), get_page_size() - offset % get_page_size());
    if (size == get_page_size()) {
      served_pages_.add_page(file.id, offset, bytes.first(size));
    } else {
      CO_RETURN_IF_ERROR(co_await record_partial_write(file, offset, bytes.first(size)));
    }
    offset += size;
    bytes = bytes.subspan(size);
  }
  co_return {};
}

Task<Status> PageCache::write_back(KernelFile file, uint64_t offset,
                                   std::span<const std::byte> bytes) {
  last_writeback_time_ = executor_.get_time();
  const Status status = co_await write_changes(file, offset, bytes);
  if (!status) {
    // The process may have exited, so the inode must carry the failure to stage-out.
    const auto marked = co_await file_system_.set_attributes(file.id, {.marks_damaged = true});
    spdlog::error("writeback of inode {} at offset {} failed: {}; the file {} marked as damaged",
                  file.id, offset, status.get_error().to_string(), marked ? "is" : "could not be");
  }
  co_return status;
}

Task<Status> PageCache::drop_pages(FileRange range) {
  if (!has_pages(range.file)) co_return {};
  co_return co_await invalidate_(range, 0);
}

void PageCache::record_size(FileId file, uint64_t size) {
  if (CachedFile* cached = find_file(file)) cached->size = std::max(cached->size, size);
}

Task<Status> PageCache::drop_dirty_pages(FileRange range) {
  const auto cached = files_.find(range.file);
  if (cached == files_.end() || cached->second.read_write_count == 0) co_return {};
  co_return co_await drop_pages(range);
}

Task<Status> PageCache::apply_external_write(FileRange range) {
  const auto found = files_.find(range.file);
  if (found == files_.end()) co_return {};
  CachedFile& cached = found->second;
  // The size matters even without pages: page faults and splice do not ask for it again.
  if (!cached.has_pages && range.end <= cached.size) co_return {};
  cached.size = std::max(cached.size, range.end);
  co_return co_await invalidate_(range, range.end);
}

void PageCache::mark_outdated(FileId file) {
  CachedFile& cached = files_.at(file);
  cached.validated.version = 0;
  cached.validated.has_several_writers = true;
  cached.outdated_serial = ++serial_;
}

void PageCache::record_truncate(const Attributes& attributes) {
  get_looked_up_size(attributes.id) = {attributes.id, attributes.size};
  CachedFile* cached = find_file(attributes.id);
  if (cached == nullptr || cached->validated.truncate_count + 1 != attributes.truncate_count)
    return;
  cached->validated.truncate_count = attributes.truncate_count;
  cached->validated.size = cached->size = attributes.size;
}

bool PageCache::record_reply(const Attributes& attributes) {
  CachedFile* cached = find_file(attributes.id);
  if (cached != nullptr) cached->detect_truncate(attributes);
  if (cached != nullptr && cached->read_write_count > 0 && !cached->may_be_too_long) {
    return true;
  }
  get_looked_up_size(attributes.id) = {attributes.id, attributes.size};
  record_size(attributes.id, attributes.size);
  return false;
}

Task<Status> PageCache::revalidate_file(Attributes attributes) {
  CachedFile* cached = find_file(attributes.id);
  if (cached == nullptr || !cached->is_older_than(attributes)) co_return {};
  cached->detect_truncate(attributes);
  // Only the reply can shrink the file, and the kernel would ignore it after an invalidation.
  if (cached->may_be_too_long && attributes.size < std::exchange(cached->size, attributes.size))
    co_return {};
  co_return co_await update_kernel(attributes);
}

Task<Status> PageCache::revalidate_pages(Attributes attributes) {
  CachedFile& cached = files_.at(attributes.id);
  if (!cached.is_older_than(attributes)) co_return {};
  cached.detect_truncate(attributes);
  co_return co_await update_kernel(attributes);
}

PageCache::CachedFile* PageCache::find_file(FileId file) {
  const auto cached = files_.find(file);
  return cached == files_.end() ? nullptr : &cached->second;
}

void PageCache::erase_file(FileId file) {
  get_looked_up_size(file) = {file, files_.extract(file).mapped().size};
}

void PageCache::record_pages(FileId file) {
  CachedFile& cached = files_.at(file);
  cached.has_pages = true;
  if (cached.read_write_count > 0) mappable_files_.insert(file);
}

Task<Status> PageCache::update_kernel(Attributes attributes) {
  CachedFile* cached = find_file(attributes.id);
  const uint64_t outdated_serial = cached->outdated_serial;
  const bool is_local = cached->has_only_local_changes(attributes);
  const bool drops_pages = cached->has_pages && !is_local;
  cached->size = std::max(cached->size, attributes.size);
  if (drops_pages || attributes.size > (is_local ? cached->validated.size : 0)) {
    const FileRange range = {attributes.id, 0, drops_pages ? kMaxFileSize : 0};
    CO_RETURN_IF_ERROR(co_await invalidate_(range, attributes.size));
    cached = find_file(attributes.id);
    if (cached == nullptr) co_return {};
    if (cached->size < attributes.size) cached->may_be_too_long = true;
  }
  if (cached->outdated_serial == outdated_serial && cached->is_older_than(attributes)) {
    cached->validated = attributes;
  }
  co_return {};
}

Task<> PageCache::forget_file(FileId file, uint64_t open_serial, Credit /*credit*/) {
  const auto is_still_closed = [&] {
    const CachedFile* cached = find_file(file);
    return cached != nullptr && cached->open_serial == open_serial;
  };
  if (!is_still_closed()) co_return;
  // It fails only if the mount is gone.
  std::ignore = co_await invalidate_({file, 0, kMaxFileSize}, 0);
  if (is_still_closed()) erase_file(file);
}

Task<> PageCache::poll_read_only_files() {
  while (!files_.empty()) {
    co_await sleep_for(kPollInterval);
    absl::btree_set<FileId> polled_files;
    for (const auto& [file, cached] : files_) {
      if (cached.needs_polling()) polled_files.insert(file);
    }
    // The next `read` reports a failure.
    for (const FileId file : polled_files) std::ignore = co_await poll_file(file);
  }
  is_polling_ = false;
}

Task<Status> PageCache::poll_file(FileId file) {
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await file_system_.get_attributes(file));
  const CachedFile* cached = find_file(file);
  if (cached == nullptr || !cached->needs_polling()) co_return {};
  co_return co_await revalidate_pages(attributes);
}

Task<> PageCache::wait_for_capacity(FileRange range) {
  const TimePoint deadline = executor_.get_time() + kEvictionTimeout;
  while (served_pages_.is_full() && files_.at(range.file).read_write_count > 0) {
    if (!evicted_range_) {
      executor_.spawn(evict_segment());
      continue;
    }
    // The kernel has locked the pages of `range`, so an eviction of them waits for this request.
    if (do_ranges_overlap(*evicted_range_, range) || !co_await eviction_finished_.wait(deadline))
      co_return;
  }
}

Task<> PageCache::evict_segment() {
  const FileRange range = served_pages_.begin_eviction();
  evicted_range_ = range;
  // If pages remain, their writeback finds no record and fails.
  const Status status = co_await invalidate_(range, 0);
  if (!status) spdlog::warn(status.get_error().to_string());
  served_pages_.finish_eviction(range);
  evicted_range_.reset();
  eviction_finished_.notify_all();
}

Task<Status> PageCache::record_partial_write(KernelFile file, uint64_t offset,
                                             std::span<const std::byte> bytes) {
  const uint64_t page_offset = offset - offset % get_page_size();
  const std::optional<uint64_t> checksum = served_pages_.find_checksum(file.id, page_offset);
  if (!checksum) co_return {};  // The kernel reads an incomplete page before it maps it.
  std::optional<Page> base = served_pages_.find_contents(*checksum);
  if (!base) {
    CO_ASSIGN_OR_RETURN(const ReadResult data,
                        co_await file_system_.read_file(file.handle, page_offset, get_page_size()));
    base = copy_page(data, page_offset);
  }
  if (hash_page(*base) == *checksum) {
    std::ranges::copy(bytes, &(*base)[offset - page_offset]);
    served_pages_.update_page(file.id, page_offset, *base);
  } else {
    served_pages_.remove_page(file.id, page_offset);
  }
  co_return {};
}

Task<Status> PageCache::write_changes(KernelFile file, uint64_t offset,
                                      std::span<const std::byte> bytes) {
  CO_ASSIGN_OR_RETURN(const ChangedRanges changes, co_await find_changes(file, offset, bytes));
  co_return co_await run_concurrently(
      changes.get_ranges().size(), kWritebackConcurrency, [&](size_t index) {
        const auto [begin, end] = changes.get_ranges()[index];
        return file_system_.write_masked_bytes(
            file.handle, begin, bytes.subspan(begin - offset, end - begin), changes.get_mask());
      });
}

Task<Result<ChangedRanges>> PageCache::find_changes(KernelFile file, uint64_t offset,
                                                    std::span<const std::byte> bytes) {
  const size_t page_size = get_page_size();
  const uint64_t length = divide_rounding_up(bytes.size(), page_size) * page_size;
  CO_ASSIGN_OR_RETURN(const ReadResult data,
                      co_await file_system_.read_file(file.handle, offset, length));
  ChangedRanges changes(offset, kMaxWritebackGap);
  for (; !bytes.empty(); offset += page_size) {
    // The kernel cuts the last page at the end of the file.
    const PageView page_bytes = bytes.first(std::min(page_size, bytes.size()));
    bytes = bytes.subspan(page_bytes.size());
    Page modified(page_size);
    std::ranges::copy(page_bytes, modified.begin());

    const std::optional<uint64_t> checksum = served_pages_.find_checksum(file.id, offset);
    if (!checksum) co_return make_error(EIO, "the page at offset {} has no record", offset);
    std::optional<Page> base = served_pages_.find_contents(*checksum);
    co_await RunUnlocked([&] {
      if (!base) base = reconstruct_base(*checksum, modified, copy_page(data, offset));
      if (base) changes.compare_page(offset, *base, page_bytes);
    });
    if (!base) {
      co_return make_error(EIO, "two nodes made interleaved changes to the page at offset {}",
                           offset);
    }
    std::copy_n(modified.begin(), page_bytes.size(), base->begin());
    served_pages_.update_page(file.id, offset, *base);
  }
  co_return changes;
}

}  // namespace mayfly
