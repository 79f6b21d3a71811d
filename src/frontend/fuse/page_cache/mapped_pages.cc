#include "frontend/fuse/page_cache/mapped_pages.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/task_group.h"
#include "fs/api/posix_attributes.h"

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

uint64_t count_bytes(std::span<const FileRange> ranges) {
  uint64_t byte_count = 0;
  for (const FileRange& range : ranges) byte_count += range.end - range.begin;
  return byte_count;
}

Page slice_page(const Page& page, ByteRange range) {
  return {page.data() + range.begin, page.data() + range.end};
}

/// The pages that are compared at once, while the file's reads and writebacks wait.
constexpr uint64_t kBatchSize = 256 * kKiB;

uint64_t get_written_page_capacity(uint64_t memory_bytes) {
  return std::clamp(4 * memory_bytes, 2 * kMiB, 16 * kMiB);
}

}  // namespace

Page copy_page(const ReadResult& data, uint64_t offset) {
  Page page(get_page_size());
  copy_blocks(slice_blocks(data.blocks, offset, offset + page.size()), offset, page);
  return page;
}

MappedPages::MappedPages(Executor& executor, FileSystem& file_system, KernelPages& pages,
                         KernelDescriptors& descriptors, uint64_t memory_bytes)
    : executor_(executor),
      file_system_(file_system),
      pages_(pages),
      descriptors_(descriptors),
      served_pages_(memory_bytes),
      written_pages_(executor, pages, descriptors, get_written_page_capacity(memory_bytes)) {}

void MappedPages::add_file(const KernelFile& file) {
  std::shared_ptr<MappedFile>& mapped = files_[file.id];
  if (!mapped) mapped = std::make_shared<MappedFile>();
  mapped->handles.push_back(file);
  written_pages_.add_file(file.id);
}

Task<> MappedPages::remove_file(KernelFile file) {
  const std::shared_ptr<MappedFile> mapped = files_.at(file.id);
  // The holder of the exclusive lock may be using the handle, and so may a recovery.
  const Credit credit = co_await mapped->transfers.acquire(1);
  co_await recover_pages(*mapped, {file.id, 0, kMaxFileSize}, /*is_replaced_only=*/false);
  const Credit lock = co_await mapped->recovery_mutex.acquire(1);
  mapped->handles.erase(std::ranges::find(mapped->handles, file.handle, &KernelFile::handle));
  if (!mapped->handles.empty()) co_return;
  files_.erase(file.id);
  served_pages_.remove_file(file.id);
  shared_bases_.remove_file(file.id);
  written_pages_.remove_file(file.id);
  mappable_files_.erase(file.id);
}

bool MappedPages::has_bytes_beyond_size(FileId file) const {
  const std::shared_ptr<MappedFile> mapped = find_file(file);
  return mapped && !mapped->ranges_beyond_size.empty();
}

void MappedPages::record_lower_size(FileId file, uint64_t size) {
  const uint64_t offset = get_page_offset(size);
  if (offset == size || !has_pages({file, offset, size})) return;
  MappedFile& mapped = *files_.at(file);
  const auto [row, is_new] = mapped.ranges_beyond_size.try_emplace(offset);
  row->second = {is_new ? size : std::min(row->second.begin, size), offset + get_page_size()};
  mapped.untaken_sizes.insert(size);
}

std::vector<uint64_t> MappedPages::take_pages_beyond_size(FileId file, uint64_t end) {
  std::vector<uint64_t> offsets;
  MappedFile& mapped = *files_.at(file);
  while (!mapped.untaken_sizes.empty() && *mapped.untaken_sizes.begin() < end) {
    const uint64_t offset = get_page_offset(*mapped.untaken_sizes.begin());
    mapped.untaken_sizes.erase(mapped.untaken_sizes.begin());
    if (mapped.ranges_beyond_size.contains(offset)) offsets.push_back(offset);
  }
  return offsets;
}

Task<MappedPages::Transfer> MappedPages::lock_transfers(FileId file) {
  Transfer lock = {find_file(file)};
  if (lock.file) lock.credit = co_await lock.file->lock_exclusively();
  co_return lock;
}

Task<Result<std::optional<FileHandle>>> MappedPages::store_bytes(FileId file, uint64_t offset,
                                                                 std::span<const std::byte> bytes) {
  const std::shared_ptr<MappedFile> mapped = find_file(file);
  if (!mapped) co_return std::nullopt;
  const Credit credit = co_await mapped->transfers.acquire(1);
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await file_system_.measure_attributes(file));
  // A store never extends a file.
  if (mapped->handles.empty() || attributes.size <= offset) co_return std::nullopt;
  bytes = bytes.first(std::min<uint64_t>(bytes.size(), attributes.size - offset));
  const FileHandle handle = mapped->handles.front().handle;
  mapped->is_modified = true;
  CO_RETURN_IF_ERROR(co_await file_system_.write_file(handle, offset, bytes));
  co_return std::optional(handle);
}

std::optional<MappedPages::OmittedTail> MappedPages::take_omitted_tail(FileId file) {
  const std::shared_ptr<MappedFile> mapped = find_file(file);
  return mapped ? std::exchange(mapped->omitted_tail, std::nullopt) : std::nullopt;
}

bool MappedPages::take_modification(FileId file) {
  const std::shared_ptr<MappedFile> mapped = find_file(file);
  return mapped && std::exchange(mapped->is_modified, false);
}

void MappedPages::record_shared_flock(KernelFile file, bool is_held) {
  if (is_held) {
    shared_flocks_.emplace(file.id, file.handle);
  } else {
    shared_flocks_.erase({file.id, file.handle});
  }
}

bool MappedPages::has_shared_flock(FileId file) const {
  const auto first = shared_flocks_.lower_bound({file, FileHandle()});
  return first != shared_flocks_.end() && first->first == file;
}

Task<Result<MappedPages::PageData>> MappedPages::read_pages(KernelFile file, uint64_t offset,
                                                            uint64_t length,
                                                            std::function<bool()> is_within_size) {
  const FileRange range = {file.id, offset, offset + length};
  auto transfer = std::make_shared<Transfer>(co_await begin_transfer(range));
  if (transfer->file) {
    written_pages_.mark_replaced(range);
    co_await recover_pages(*transfer->file, range, /*is_replaced_only=*/true);
  }
  CO_ASSIGN_OR_RETURN(ReadResult result,
                      co_await file_system_.read_file(file.handle, offset, length));
  PageData data = {std::move(result), std::move(transfer)};
  const std::shared_ptr<MappedFile> mapped = find_file(file.id);
  if (!mapped) co_return data;
  KernelAttributes kernel = {.size = range.end};
  if (!is_within_size || !is_within_size()) {
    if (file_system_.has_write_behind()) data.credit = {};  // The query can await deferred writes.
    CO_ASSIGN_OR_RETURN(kernel, co_await descriptors_.get_attributes(file.id));
  }
  if (mapped->handles.empty()) co_return data;
  const FileRange extent = mapped->read_extent.value_or(range);
  mapped->read_extent = {file.id, std::min(extent.begin, range.begin),
                         std::max(extent.end, range.end)};
  for (uint64_t position = offset; position < offset + length; position += get_page_size()) {
    const Page page = copy_page(data, position);
    served_pages_.add_page(file.id, position, page);
    copy_shared_base(file.id, position, page);
    const uint64_t end = std::min(position + get_page_size(), offset + data.length);
    if (mapped->ranges_beyond_size.erase(position) > 0) {
      auto& sizes = mapped->untaken_sizes;
      sizes.erase(sizes.lower_bound(position), sizes.lower_bound(position + get_page_size()));
    }
    if (position < kernel.size && kernel.size < end) {
      mapped->ranges_beyond_size[position] = {kernel.size, end};
      mapped->untaken_sizes.insert(kernel.size);
    }
  }
  co_return data;
}

Task<Result<MappedPages::Transfer>> MappedPages::record_write(KernelFile file, uint64_t offset,
                                                              std::span<const std::byte> bytes) {
  const FileRange range = {file.id, offset, offset + bytes.size()};
  Transfer transfer = co_await begin_transfer(range);
  MappedFile& mapped = *transfer.file;
  transfer.credit = {};
  transfer.credit = co_await mapped.lock_exclusively();
  written_pages_.exclude_range(range);
  const FileRange read_extent = std::exchange(mapped.read_extent, {}).value_or(FileRange());
  while (!bytes.empty()) {
    const PageView part =
        bytes.first(std::min(bytes.size(), get_page_size() - offset % get_page_size()));
    const FileRange part_range = {file.id, offset, offset + part.size()};
    offset += part.size();
    bytes = bytes.subspan(part.size());
    // The kernel unlocks a page before it sends the WRITE, so a READ may have replaced it since.
    if (do_ranges_overlap(read_extent, part_range)) {
      const size_t index = part_range.begin % get_page_size();
      CO_ASSIGN_OR_RETURN(const Page page,
                          co_await pages_.retrieve_page(file.id, part_range.begin - index));
      const bool is_retrieved = page.size() >= index + part.size();
      if (!is_retrieved || !std::ranges::equal(PageView(page).subspan(index, part.size()), part)) {
        mapped.unrecorded_writes.push_back({part_range, !is_retrieved && bytes.empty()});
        continue;
      }
    }
    if (part.size() == get_page_size()) {
      served_pages_.add_page(file.id, part_range.begin, part);
      copy_shared_base(file.id, part_range.begin, part);
    } else {
      CO_RETURN_IF_ERROR(co_await record_partial_write(file, part_range.begin, part));
    }
  }
  co_return transfer;
}

std::vector<MappedPages::UnrecordedWrite> MappedPages::finish_write(FileId file) {
  const std::shared_ptr<MappedFile> mapped = find_file(file);
  return mapped ? std::exchange(mapped->unrecorded_writes, {}) : std::vector<UnrecordedWrite>();
}

Task<Status> MappedPages::write_back(KernelFile file, uint64_t offset, std::span<std::byte> bytes) {
  const FileRange range = {file.id, offset, offset + bytes.size()};
  const std::shared_ptr<MappedFile> mapped = files_.at(file.id);
  Credit credit = co_await mapped->transfers.acquire(1);
  // The stores into these pages are later than those into the pages that they have replaced.
  co_await recover_pages(*mapped, range, /*is_replaced_only=*/true);
  co_await written_pages_.add_pages(file.id, offset, bytes);
  const Status status = co_await write_changes(*mapped, file, offset, bytes);
  if (status) {
    credit = {};
    co_await evict_written_pages();
    co_return status;
  }
  written_pages_.exclude_range(range);
  for (uint64_t position = offset; position < offset + bytes.size(); position += get_page_size()) {
    served_pages_.remove_page(file.id, position);
  }
  co_return co_await report_failed_writeback(file.id, offset, status);
}

Task<Status> MappedPages::invalidate_pages(FileRange range, uint64_t minimum_size) {
  std::vector<FileRange> resident;
  if (range.begin < range.end) resident = served_pages_.list_resident_ranges(range);
  served_pages_.begin_probe(resident);
  CO_RETURN_IF_ERROR(co_await pages_.invalidate_pages(range, minimum_size));
  served_pages_.end_probe(resident);
  co_return {};
}

Task<Status> MappedPages::drop_stale_pages(FileRange range) {
  const std::shared_ptr<MappedFile> mapped = files_.at(range.file);
  // A READ that began earlier may return outdated pages, so its records must exist first.
  co_await mapped->lock_exclusively();
  const std::vector<FileRange> resident = served_pages_.list_resident_ranges(range);
  served_pages_.begin_probe(resident);
  CO_ASSIGN_OR_RETURN(const std::vector<FileRange> uncached,
                      co_await descriptors_.drop_unused_pages(resident));
  served_pages_.end_probe(uncached);
  for (const auto& [file, begin, end] : served_pages_.list_resident_ranges(range)) {
    for (uint64_t offset = begin; offset < end; offset += kBatchSize) {
      const FileRange batch = {file, offset, std::min(offset + kBatchSize, end)};
      CO_ASSIGN_OR_RETURN(const auto stale_ranges, co_await find_stale_ranges(*mapped, batch));
      for (const FileRange& stale : stale_ranges) {
        CO_RETURN_IF_ERROR(co_await invalidate_pages(stale));
      }
    }
  }
  co_return {};
}

Task<Result<std::vector<FileRange>>> MappedPages::find_stale_ranges(MappedFile& mapped,
                                                                    FileRange range) {
  const Credit slot = co_await refresh_slots_.acquire(1);
  const Credit lock = co_await mapped.lock_exclusively();
  std::vector<FileRange> stale;
  if (mapped.handles.empty()) co_return stale;
  CO_ASSIGN_OR_RETURN(const ReadResult data,
                      co_await file_system_.read_for_comparison(
                          mapped.handles.front().handle, range.begin, range.end - range.begin));
  for (uint64_t offset = range.begin; offset < range.end; offset += get_page_size()) {
    const Page stored = copy_page(data, offset);
    if (!mapped.ranges_beyond_size.contains(offset) &&
        served_pages_.find_checksum(range.file, offset) == hash_page(stored)) {
      copy_shared_base(range.file, offset, stored);
      continue;
    }
    if (stale.empty() || stale.back().end != offset) stale.push_back({range.file, offset});
    stale.back().end = offset + get_page_size();
  }
  co_return stale;
}

std::shared_ptr<MappedPages::MappedFile> MappedPages::find_file(FileId file) const {
  const auto found = files_.find(file);
  return found == files_.end() ? nullptr : found->second;
}

Task<MappedPages::Transfer> MappedPages::begin_transfer(FileRange range) {
  Transfer transfer = {find_file(range.file)};
  if (!transfer.file) co_return transfer;
  mappable_files_.insert(range.file);
  co_await wait_for_capacity(range);
  transfer.credit = co_await transfer.file->transfers.acquire(1);
  co_return transfer;
}

Task<> MappedPages::wait_for_capacity(FileRange range) {
  const TimePoint deadline = executor_.get_time() + kEvictionTimeout;
  while (served_pages_.is_full() && files_.contains(range.file)) {
    if (served_pages_.has_too_many_retired()) {
      if (!co_await eviction_finished_.wait(deadline)) co_return;
      continue;
    }
    if (!evicted_range_) {
      executor_.spawn(evict_segment());
      continue;
    }
    // The kernel has locked the pages of `range`, so an eviction of them waits for this request.
    if (do_ranges_overlap(*evicted_range_, range) || !co_await eviction_finished_.wait(deadline))
      co_return;
  }
}

/// Drops the unused pages in `range`, and returns whether there were no others.
Task<bool> MappedPages::try_drop_pages(FileRange range) {
  const std::vector<FileRange> resident = served_pages_.list_resident_ranges(range);
  const auto uncached = co_await descriptors_.drop_unused_pages(resident);
  if (!files_.contains(range.file)) descriptors_.close_file(range.file);
  co_return uncached&& count_bytes(*uncached) == count_bytes(resident);
}

Task<> MappedPages::evict_segment() {
  const bool is_forced = served_pages_.is_mostly_in_use();
  const FileRange range = served_pages_.begin_eviction();
  evicted_range_ = range;
  if (is_forced) {
    // If pages remain, their writeback finds no record and fails.
    const Status status = co_await pages_.invalidate_pages(range, 0);
    if (!status) spdlog::warn(status.get_error().to_string());
  } else if (!co_await try_drop_pages(range)) {
    served_pages_.postpone_eviction(range);
  }
  served_pages_.finish_eviction(range);
  evicted_range_.reset();
  eviction_finished_.notify_all();
  co_await remove_retired_segments();
}

/// Before Linux 6.16, an invalidation does not wait for the writebacks that began earlier.
Task<> MappedPages::remove_retired_segments() {
  if (std::exchange(is_removing_segments_, true)) co_return;
  while (served_pages_.should_remove_retired()) {
    for (const FileId file : served_pages_.begin_removal()) {
      // A writeback that fails marks the file.
      if (files_.contains(file)) std::ignore = co_await descriptors_.write_back_pages(file);
      if (!files_.contains(file)) descriptors_.close_file(file);
    }
    served_pages_.finish_removal();
    eviction_finished_.notify_all();
  }
  is_removing_segments_ = false;
}

Task<Status> MappedPages::copy_resident_bases(FileId file) {
  const std::shared_ptr<MappedFile> mapped = find_file(file);
  for (const FileRange& range : served_pages_.list_resident_ranges({file, 0, kMaxFileSize})) {
    for (uint64_t begin = range.begin; begin < range.end; begin += kBatchSize) {
      const uint64_t end = std::min(begin + kBatchSize, range.end);
      co_await sleep_for(1us);  // Batches without a read must not occupy the executor.
      // `remove_file` waits for this lock, so the handle stays open.
      const Credit lock = co_await mapped->recovery_mutex.acquire(1);
      if (mapped->handles.empty() || shared_bases_.is_full()) co_return {};
      std::optional<ReadResult> data;
      for (uint64_t offset = begin; offset < end; offset += get_page_size()) {
        const std::optional<uint64_t> checksum = served_pages_.find_checksum(file, offset);
        if (!checksum || served_pages_.is_zero_checksum(*checksum)) continue;
        std::optional<Page> base = find_base_copy(file, offset, *checksum);
        if (!base && !data) {
          CO_ASSIGN_OR_RETURN(data, co_await file_system_.read_for_comparison(
                                        mapped->handles.front().handle, begin, end - begin));
        }
        if (!base) base = copy_page(*data, offset);
        // A writeback or a READ may have changed the base meanwhile, and has then copied it.
        if (served_pages_.find_checksum(file, offset) == hash_page(*base))
          copy_shared_base(file, offset, *base);
      }
    }
  }
  co_return {};
}

/// `contents` is the recorded base of the page at `offset`.
void MappedPages::copy_shared_base(FileId file, uint64_t offset, PageView contents) {
  if (!shared_bases_.contains_file(file)) return;
  const std::optional<uint64_t> checksum = served_pages_.find_checksum(file, offset);
  if (checksum && !served_pages_.is_zero_checksum(*checksum))
    shared_bases_.update_base(file, offset, *checksum, contents);
}

std::optional<Page> MappedPages::find_base_copy(FileId file, uint64_t offset,
                                                uint64_t checksum) const {
  if (const Page* base = shared_bases_.find_base(file, offset, checksum)) return *base;
  return served_pages_.find_contents(checksum);
}

Task<Result<std::optional<Page>>> MappedPages::find_base(KernelFile file, uint64_t offset,
                                                         uint64_t checksum) {
  if (std::optional<Page> copy = find_base_copy(file.id, offset, checksum)) co_return copy;
  CO_ASSIGN_OR_RETURN(Page modified, co_await pages_.retrieve_page(file.id, offset));
  modified.resize(get_page_size());
  CO_ASSIGN_OR_RETURN(const ReadResult data, co_await file_system_.read_for_comparison(
                                                 file.handle, offset, get_page_size()));
  std::optional<Page> base;
  co_await RunUnlocked(
      [&] { base = reconstruct_base(checksum, modified, copy_page(data, offset)); });
  co_return base;
}

Task<Status> MappedPages::record_partial_write(KernelFile file, uint64_t offset,
                                               std::span<const std::byte> bytes) {
  const uint64_t page_offset = get_page_offset(offset);
  // Without a record the page is incomplete, and the kernel reads it before it maps it.
  while (const std::optional<uint64_t> checksum =
             served_pages_.find_checksum(file.id, page_offset)) {
    CO_ASSIGN_OR_RETURN(std::optional<Page> base, co_await find_base(file, page_offset, *checksum));
    // A writeback may have changed the base meanwhile.
    if (served_pages_.find_checksum(file.id, page_offset) != checksum) continue;
    if (base) {
      std::ranges::copy(bytes, &(*base)[offset - page_offset]);
      served_pages_.update_page(file.id, page_offset, *base);
      copy_shared_base(file.id, page_offset, *base);
    } else {
      served_pages_.remove_page(file.id, page_offset);
    }
    break;
  }
  co_return {};
}

Task<Status> MappedPages::write_changes(MappedFile& mapped, KernelFile file, uint64_t offset,
                                        std::span<const std::byte> bytes) {
  std::vector<std::byte> expected_bytes(has_shared_flock(file.id) ? bytes.size() : 0);
  CO_ASSIGN_OR_RETURN(const ChangedRanges changes,
                      co_await find_changes(mapped, file, offset, bytes, expected_bytes));
  mapped.is_modified |= !changes.get_ranges().empty();
  const auto write_range = [&](size_t index) {
    const auto [begin, end] = changes.get_ranges()[index];
    const PageView changed = bytes.subspan(begin - offset, end - begin);
    if (expected_bytes.empty())
      return file_system_.write_masked_bytes(file.handle, begin, changed, changes.get_mask());
    const PageView expected = PageView(expected_bytes).subspan(begin - offset, end - begin);
    return file_system_.write_file_if(file.handle, begin, changed, {expected, &changes.get_mask()});
  };
  const Status status =
      co_await run_concurrently(changes.get_ranges().size(), kWritebackConcurrency, write_range);
  if (status.get_code() != ECANCELED && status.get_code() != EALREADY) co_return status;
  co_return make_error(EIO, "a store into the pages at offset {} coincides with another write",
                       offset);
}

/// Unless `expected_bytes` is empty, it fails if another writer has changed one of the modified
/// bytes, and fills `expected_bytes` with the stored ones that it has compared.
Task<Result<ChangedRanges>> MappedPages::find_changes(MappedFile& mapped, KernelFile file,
                                                      uint64_t offset,
                                                      std::span<const std::byte> bytes,
                                                      std::span<std::byte> expected_bytes) {
  const size_t page_size = get_page_size();
  const uint64_t length = divide_rounding_up(bytes.size(), page_size) * page_size;
  CO_ASSIGN_OR_RETURN(const ReadResult data,
                      co_await file_system_.read_for_comparison(file.handle, offset, length));
  // A store never extends a file, so a truncate has removed the bytes beyond `data.length`.
  written_pages_.exclude_range({file.id, offset + data.length, offset + length});
  bytes = bytes.first(std::min<uint64_t>(bytes.size(), data.length));
  const bool refuses_conflicts = !expected_bytes.empty();
  if (refuses_conflicts) {
    copy_blocks(slice_blocks(data.blocks, offset, offset + bytes.size()), offset, expected_bytes);
  }
  const uint64_t stored_end = offset + data.length;
  ChangedRanges changes(offset, kMaxWritebackGap);
  for (; !bytes.empty(); offset += page_size) {
    // The kernel cuts the last page at the end of the file.
    const PageView page_bytes = bytes.first(std::min(page_size, bytes.size()));
    bytes = bytes.subspan(page_bytes.size());
    Page modified(page_size);
    std::ranges::copy(page_bytes, modified.begin());

    const std::optional<uint64_t> checksum = served_pages_.find_checksum(file.id, offset);
    if (!checksum) co_return make_error(EIO, "the page at offset {} has no record", offset);
    std::optional<Page> base = find_base_copy(file.id, offset, *checksum);
    const auto found = mapped.ranges_beyond_size.find(offset);
    const auto beyond_size =
        found == mapped.ranges_beyond_size.end() ? ChangedRanges::Range() : found->second;
    bool is_ambiguous = false;
    co_await RunUnlocked([&] {
      const Page stored = copy_page(data, offset);
      for (uint64_t position = beyond_size.begin; position < beyond_size.end; ++position) {
        std::byte& value = modified[position - offset];
        if (value == std::byte{0}) value = (base ? *base : stored)[position - offset];
      }
      if (!base) base = reconstruct_base(*checksum, modified, stored);
      if (!base) return;
      const PageView written = PageView(modified).first(page_bytes.size());
      is_ambiguous = is_merge_ambiguous(*base, written, stored) ||
                     (refuses_conflicts && has_write_conflict(*base, written, stored));
      changes.compare_page(offset, *base, written);
    });
    if (!base) {
      co_return make_error(EIO, "two nodes made interleaved changes to the page at offset {}",
                           offset);
    }
    if (is_ambiguous) {
      co_return make_error(
          EIO, "a store into the outdated page at offset {} overlaps another write", offset);
    }
    const ByteRange tail = {page_bytes.size(), std::min(page_size, stored_end - offset)};
    if (tail.begin < tail.end) {
      mapped.omitted_tail = {offset + tail.begin, slice_page(*base, tail),
                             slice_page(copy_page(data, offset), tail)};
    }
    std::copy_n(modified.begin(), page_bytes.size(), base->begin());
    served_pages_.update_page(file.id, offset, *base);
    copy_shared_base(file.id, offset, *base);
  }
  co_return changes;
}

Task<Status> MappedPages::report_failed_writeback(FileId file, uint64_t offset, Status status) {
  // The process may have exited, so the inode must carry the failure to stage-out.
  const auto marked =
      co_await file_system_.set_attributes(file, {.marks_damaged = true, .keeps_readable = true});
  spdlog::error("writeback of inode {} at offset {} failed: {}; the file {} marked as damaged",
                get_inode_number(file), offset, status.get_error().to_string(),
                marked ? "is" : "could not be");
  co_return status;
}

}  // namespace mayfly
