#include "frontend/fuse/page_cache/written_pages.h"

#include <algorithm>

#include "base/enterprise_kernel.h"
#include "base/kernel_version.h"
#include "frontend/fuse/mount/task_timeout.h"

namespace mayfly {
namespace {

/// More than the changes of one file's size that the kernel can have pending.
constexpr size_t kMaxZeroedOffsetCount = 64;

/// The pages that are compared at once.
constexpr size_t kBatchPageCount = 64;

/// Before Linux 6.16, a writeback can outlast its page. A read of that page waits for the reply.
bool can_writeback_outlast_page() { return !is_kernel_at_least("6.16"); }

/// Enterprise Linux 10 has the writeback of 6.16 from build 249, according to its changelog.
Duration get_reference_timeout() {
  static const std::optional<EnterpriseKernel> kernel = find_enterprise_kernel();
  const bool has_backport = kernel && kernel->major_release == 10 && kernel->build >= 249;
  return can_writeback_outlast_page() && !has_backport ? 100ms : 10s;
}

}  // namespace

void WrittenPages::remove_file(FileId file) {
  auto [record, end] = find_records({file, 0, kMaxFileSize});
  while (record != end) record = erase_record(record);
  files_.erase(file);
  release_references();
}

Task<> WrittenPages::add_pages(FileId file, uint64_t offset, std::span<const std::byte> bytes) {
  const FileRange range = {file, offset, offset + bytes.size()};
  // Without a READ in between, an earlier record is of the same page.
  for (auto [record, end] = find_records(range); record != end;) {
    record = record->second.is_replaced ? std::next(record) : erase_record(record);
  }
  const uint64_t serial = ++serial_;
  for (; offset < range.end; offset += get_page_size()) {
    const PageView page =
        bytes.subspan(offset - range.begin, std::min(get_page_size(), range.end - offset));
    Record record = {Page(page.begin(), page.end()), executor_.get_time(), page.size()};
    for (const uint64_t zeroed_offset : files_.at(file).zeroed_offsets) {
      if (get_page_offset(zeroed_offset) != offset) continue;
      record.first_zeroable_index = std::min(record.first_zeroable_index, zeroed_offset - offset);
    }
    records_.emplace(RecordKey{file, offset, serial}, std::move(record));
  }
  co_await wait_with_timeout(executor_, reference_pages(range, serial), get_reference_timeout());
  for (auto [record, end] = find_records(range); record != end;) {
    const bool has_failed = record->first.serial == serial && !record->second.reference;
    if (has_failed) mark_unprotected(*record);
    record = has_failed ? erase_record(record) : std::next(record);
  }
}

Task<> WrittenPages::reference_pages(FileRange range, uint64_t serial) {
  const Credit lock = co_await reference_mutex_.acquire(1);
  RecordKey key = {range.file, range.begin, serial};
  if (!records_.contains(key)) co_return;
  if (can_writeback_outlast_page()) {
    const Result<Page> cached = co_await pages_.retrieve_page(range.file, range.begin);
    if (!cached || cached->empty()) co_return;
  }
  const std::vector<PageReference> references = co_await descriptors_.reference_pages(range);
  for (const PageReference reference : references) {
    if (const auto record = records_.find(key); record != records_.end()) {
      record->second.reference = reference;
      keys_by_reference_.emplace(reference, key);
    }
    key.offset += get_page_size();
    reference_end_ = reference + 1;
  }
  if (!files_.contains(range.file)) descriptors_.close_file(range.file);
  release_references();
}

void WrittenPages::mark_replaced(FileRange range) {
  for (Records::value_type& record : find_records(range)) {
    record.second.is_replaced = true;
    mark_unprotected(record);
  }
}

void WrittenPages::exclude_range(FileRange range) {
  for (auto& [key, record] : find_records(range)) {
    record.excluded_bytes.resize(record.snapshot.size());
    const auto get_position = [&](uint64_t offset) {
      const uint64_t end = key.offset + record.snapshot.size();
      return record.excluded_bytes.begin() +
             static_cast<ptrdiff_t>(std::clamp(offset, key.offset, end) - key.offset);
    };
    std::fill(get_position(range.begin), get_position(range.end), true);
  }
}

void WrittenPages::record_truncation(FileRange range) {
  const auto state = files_.find(range.file);
  if (state == files_.end()) return;
  exclude_range(range);
  std::deque<uint64_t>& offsets = state->second.zeroed_offsets;
  const auto add_offset = [&](uint64_t offset) {
    std::erase(offsets, offset);
    if (offsets.size() == kMaxZeroedOffsetCount) offsets.pop_front();
    offsets.push_back(offset);
  };
  if (range.begin % get_page_size() != 0) add_offset(range.begin);
  if (range.end % get_page_size() != 0)
    add_offset(std::max(range.begin, get_page_offset(range.end)));
}

Task<Status> WrittenPages::recover_pages(FileRange range, bool is_replaced_only,
                                         StoreFunction store_page) {
  std::vector<PageReference> references;
  for (const auto& [key, record] : find_records(range)) {
    if (record.reference && (record.is_replaced || !is_replaced_only))
      references.push_back(*record.reference);
  }
  std::ranges::sort(references);
  co_return co_await recover_references(std::move(references), std::move(store_page));
}

std::optional<FileId> WrittenPages::find_excess_file() const {
  const auto oldest = keys_by_reference_.begin();
  if (oldest == keys_by_reference_.end() || oldest->first + max_page_count_ >= reference_end_)
    return std::nullopt;
  return oldest->second.file;
}

Task<Status> WrittenPages::evict_pages(FileId file, StoreFunction store_page) {
  std::vector<PageReference> references;
  for (const auto& [reference, key] : keys_by_reference_) {
    if (reference + max_page_count_ >= reference_end_) break;
    if (key.file == file) references.push_back(reference);
  }
  const Status status = co_await recover_references(references, std::move(store_page));
  for (const PageReference reference : references) {
    if (const auto key = keys_by_reference_.find(reference); key != keys_by_reference_.end()) {
      const auto record = records_.find(key->second);
      mark_unprotected(*record);
      erase_record(record);
    }
  }
  release_references();
  co_return status;
}

Task<Status> WrittenPages::recover_references(std::vector<PageReference> references,
                                              StoreFunction store_page) {
  for (std::span rest(references); !rest.empty();) {
    const std::span batch = rest.first(std::min(rest.size(), kBatchPageCount));
    rest = rest.subspan(batch.size());
    CO_ASSIGN_OR_RETURN(std::vector<Page> pages,
                        co_await descriptors_.read_referenced_pages(batch));
    for (size_t index = 0; index < batch.size(); ++index) {
      const auto key = keys_by_reference_.find(batch[index]);
      if (key == keys_by_reference_.end()) continue;
      CO_RETURN_IF_ERROR(co_await recover_page(key->second, std::move(pages[index]), store_page));
    }
  }
  co_return {};
}

Task<Status> WrittenPages::recover_page(RecordKey key, Page contents,
                                        const StoreFunction& store_page) {
  // Reverts the differences in `contents` that are not stores, and returns whether any remain.
  const auto keep_stores = [&](const Record& record) {
    if (contents == record.snapshot) return false;
    for (size_t index = 0; index < contents.size(); ++index) {
      if ((!record.excluded_bytes.empty() && record.excluded_bytes[index]) ||
          (index >= record.first_zeroable_index && contents[index] == std::byte{0})) {
        contents[index] = record.snapshot[index];
      }
    }
    return contents != record.snapshot;
  };
  if (!keep_stores(records_.at(key))) co_return {};
  if (!records_.at(key).is_replaced) {
    CO_ASSIGN_OR_RETURN(const Page cached, co_await pages_.retrieve_page(key.file, key.offset));
    // The kernel writes back a page that it still has.
    if (!cached.empty() || !records_.contains(key) || !keep_stores(records_.at(key))) co_return {};
  }
  const Page base = std::exchange(records_.at(key).snapshot, contents);
  co_return co_await store_page(key.offset, base, contents);
}

std::ranges::subrange<WrittenPages::Records::iterator> WrittenPages::find_records(FileRange range) {
  return {records_.lower_bound({range.file, get_page_offset(std::min(range.begin, range.end))}),
          records_.lower_bound({range.file, range.end})};
}

WrittenPages::Records::iterator WrittenPages::erase_record(Records::iterator record) {
  if (const auto reference = record->second.reference) keys_by_reference_.erase(*reference);
  return records_.erase(record);
}

void WrittenPages::mark_unprotected(const Records::value_type& record) {
  TimePoint& time = files_.at(record.first.file).unprotected_time;
  time = std::max(time, record.second.writeback_time);
}

void WrittenPages::release_references() {
  descriptors_.release_pages(keys_by_reference_.empty() ? reference_end_
                                                        : keys_by_reference_.begin()->first);
}

}  // namespace mayfly
