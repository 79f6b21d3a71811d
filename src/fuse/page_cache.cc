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
      served_pages_(memory_bytes) {}

void PageCache::add_file(const KernelFile& file, const Attributes& attributes) {
  const CachedFile initial = {.version = attributes.version, .size = attributes.size};
  CachedFile& cached = files_.try_emplace(file.id, initial).first->second;
  ++cached.open_count;
  if (file.is_read_write) ++cached.read_write_count;
  // The file may have grown since the kernel's lookup, and writes could hide that from it.
  if (file.is_writable && attributes.size > 0) mark_outdated(file.id);
}

void PageCache::remove_file(const KernelFile& file) {
  CachedFile& cached = files_.at(file.id);
  if (file.is_read_write && --cached.read_write_count == 0) served_pages_.remove_file(file.id);
  if (--cached.open_count == 0) files_.erase(file.id);
}

Task<Result<ReadResult>> PageCache::read_pages(KernelFile file, uint64_t offset, uint64_t length) {
  files_.at(file.id).has_pages = true;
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
  files_.at(file.id).has_pages = true;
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
  if (!files_.at(range.file).has_pages) co_return {};
  co_return co_await invalidate_(range, 0);
}

void PageCache::record_size(FileId file, uint64_t size) {
  const auto cached = files_.find(file);
  if (cached != files_.end()) cached->second.size = std::max(cached->second.size, size);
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

Task<Status> PageCache::revalidate_file(Attributes attributes) {
  const auto is_outdated = [&] {
    const auto cached = files_.find(attributes.id);
    return cached != files_.end() && cached->second.version < attributes.version;
  };
  if (!is_outdated()) co_return {};
  // Only the reply can shrink the file, and the kernel would ignore it after an invalidation.
  if (attributes.size < std::exchange(files_.at(attributes.id).size, attributes.size)) co_return {};
  CO_RETURN_IF_ERROR(co_await invalidate_({attributes.id, 0, kMaxFileSize}, attributes.size));
  if (is_outdated()) files_.at(attributes.id).version = attributes.version;
  co_return {};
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
