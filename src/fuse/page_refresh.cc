// The part of `MappedPages` that brings other nodes' changes into the kernel's pages.

#include <algorithm>

#include "base/task_group.h"
#include "fuse/mapped_pages.h"

namespace mayfly {
namespace {

/// The pages that are compared at once, while the file's reads and writebacks wait.
constexpr uint64_t kBatchSize = 256 * kKiB;

constexpr size_t kRetrievalConcurrency = 16;

/// A page that is still in conflict after this many comparisons is dropped.
constexpr size_t kMaxPassCount = 3;

/// The smallest transfer of O_DIRECT.
constexpr uint64_t kSectorSize = 512;

}  // namespace

struct MappedPages::ChangedPage {
  uint64_t offset = 0;
  Page stored;
  size_t stored_size = 0;  ///< The rest of the page lies beyond the file or the range.
  std::optional<Page> base;
  bool is_modified = false;         ///< By this node, since the last writeback.
  bool needs_verification = false;  ///< The retrieved contents matter, and may be arbitrary.
  std::vector<ChangedRanges::Range> remote_changes;

  /// Returns whether the remote changes leave no room for a transfer of this node.
  bool is_rewritten() const {
    uint64_t end = 0;
    for (const ChangedRanges::Range& change : remote_changes) {
      if (change.begin - std::exchange(end, change.end) >= kSectorSize) return false;
    }
    return !is_modified && stored.size() - end < kSectorSize;
  }
};

struct MappedPages::RefreshPlan {
  std::vector<PagePatch> patches;
  std::vector<FileRange> dropped_ranges;
  std::vector<uint64_t> unverified_offsets;

  void drop_page(FileId file, uint64_t offset) {
    if (dropped_ranges.empty() || dropped_ranges.back().end != offset) {
      dropped_ranges.push_back({file, offset});
    }
    dropped_ranges.back().end = offset + get_page_size();
  }
};

Task<Result<std::vector<FileRange>>> MappedPages::drop_unused_pages(FileRange range) {
  const std::shared_ptr<MappedFile> mapped = find_file(range.file);
  if (!mapped) co_return std::vector<FileRange>();
  // A READ that began earlier may return outdated pages, so its records must exist first.
  co_await mapped->lock_exclusively();
  co_return co_await probe_pages(mapped, range);
}

Task<Result<std::vector<FileRange>>> MappedPages::probe_pages(std::shared_ptr<MappedFile> mapped,
                                                              FileRange range) {
  const Credit lock = co_await mapped->probe_mutex.acquire(1);
  const std::vector<FileRange> resident = served_pages_.list_resident_ranges(range);
  served_pages_.begin_probe(resident);
  CO_ASSIGN_OR_RETURN(const std::vector<FileRange> uncached,
                      co_await descriptors_.drop_unused_pages(resident));
  served_pages_.end_probe(uncached);
  co_return served_pages_.list_resident_ranges(range);
}

Task<Result<MappedPages::RefreshResult>> MappedPages::refresh_pages(FileRange range,
                                                                    uint64_t max_size) {
  const std::shared_ptr<MappedFile> mapped = find_file(range.file);
  uint64_t patched_end = 0;
  if (!mapped) co_return RefreshResult();
  mapped->max_patch_end = max_size;
  CO_ASSIGN_OR_RETURN(const std::vector<FileRange> used, co_await drop_unused_pages(range));
  for (const auto& [file, begin, end] : used) {
    for (uint64_t offset = begin; offset < end; offset += kBatchSize) {
      const FileRange batch = {file, offset, std::min(offset + kBatchSize, end)};
      CO_ASSIGN_OR_RETURN(const uint64_t batch_end, co_await refresh_batch(mapped, batch));
      patched_end = std::max(patched_end, batch_end);
    }
  }
  co_return RefreshResult{patched_end, mapped->max_patch_end};
}

void MappedPages::limit_refresh(FileId file, uint64_t size) {
  const std::shared_ptr<MappedFile> mapped = find_file(file);
  if (mapped) mapped->max_patch_end = std::min(mapped->max_patch_end, size);
}

Task<Result<uint64_t>> MappedPages::refresh_batch(std::shared_ptr<MappedFile> mapped,
                                                  FileRange range) {
  const Credit slot = co_await refresh_slots_.acquire(1);
  uint64_t patched_end = 0;
  VerifiedPages verified;
  for (size_t pass = 1;; ++pass) {
    CO_ASSIGN_OR_RETURN(RefreshPlan plan, co_await plan_refresh(*mapped, range, verified));
    std::vector<uint64_t> unverified_offsets = std::move(plan.unverified_offsets);
    if (pass == kMaxPassCount) {
      for (const uint64_t offset : std::exchange(unverified_offsets, {}))
        plan.drop_page(range.file, offset);
    }
    for (const auto& [offset, bytes] : plan.patches) {
      patched_end = std::max(patched_end, offset + bytes.size());
    }
    CO_RETURN_IF_ERROR(co_await apply_plan(mapped, range.file, std::move(plan)));
    if (unverified_offsets.empty()) co_return patched_end;
    verified.clear();
    for (const uint64_t offset : unverified_offsets) {
      VerifiedPage& page = verified[offset];
      page.checksum = served_pages_.find_checksum(range.file, offset);
      CO_ASSIGN_OR_RETURN(page.contents, co_await descriptors_.read_page(range.file, offset));
    }
  }
}

Task<Status> MappedPages::apply_plan(std::shared_ptr<MappedFile> mapped, FileId file,
                                     RefreshPlan plan) {
  Status status;
  if (!plan.patches.empty()) status = co_await pages_.patch_pages(file, std::move(plan.patches));
  if (!mapped->patched_pages.empty()) {
    // A writeback in progress may have retrieved its page before the patches.
    const Credit lock = co_await mapped->lock_exclusively();
    for (const auto& [offset, page] : std::exchange(mapped->patched_pages, {})) {
      if (page.was_read_again) plan.drop_page(file, offset);
      const auto [begin, end] = mapped->rebases.equal_range(offset);
      for (auto row = begin; row != end; ++row)
        row->second.state = MappedFile::Rebase::State::kApplied;
    }
    executor_.spawn(flush_rebases(mapped, file));
  }
  CO_RETURN_IF_ERROR(status);
  for (const FileRange& dropped : plan.dropped_ranges) {
    CO_RETURN_IF_ERROR(co_await pages_.invalidate_pages(dropped, 0));
  }
  co_return {};
}

Task<Result<std::vector<MappedPages::ChangedPage>>> MappedPages::find_changed_pages(
    MappedFile& mapped, FileRange range) {
  const KernelFile file = mapped.handles.front();
  const size_t page_size = get_page_size();
  const uint64_t length = divide_rounding_up(range.end - range.begin, page_size) * page_size;
  CO_ASSIGN_OR_RETURN(const ReadResult data,
                      co_await file_system_.read_file(file.handle, range.begin, length));
  const uint64_t end = std::min(range.end, range.begin + data.length);
  if (end < range.end) mapped.max_patch_end = std::min(mapped.max_patch_end, end);
  std::vector<ChangedPage> changed;
  for (uint64_t offset = range.begin; offset < end; offset += page_size) {
    Page stored = copy_page(data, offset);
    if (served_pages_.find_checksum(file.id, offset) == hash_page(stored)) continue;
    changed.push_back({offset, std::move(stored), std::min(page_size, end - offset)});
  }
  co_return changed;
}

/// Sets the members of `page` that depend on the kernel's contents.
Task<Status> MappedPages::compare_page(FileId file, ChangedPage& page,
                                       const VerifiedPages& verified) {
  const std::optional<uint64_t> checksum = served_pages_.find_checksum(file, page.offset);
  if (!checksum) co_return {};
  page.base = served_pages_.find_contents(*checksum);
  const auto found = verified.find(page.offset);
  const bool is_verified = found != verified.end() && found->second.checksum == checksum;
  Page modified = is_verified ? found->second.contents : Page();
  if (!is_verified) {
    CO_ASSIGN_OR_RETURN(modified, co_await pages_.retrieve_page(file, page.offset));
  }
  const size_t retrieved_size = modified.size();
  modified.resize(get_page_size());
  co_await RunUnlocked([&] {
    if (!page.base) page.base = reconstruct_base(*checksum, modified, page.stored);
    page.needs_verification = !is_verified;
    if (!page.base) return;
    std::ranges::copy(PageView(*page.base).subspan(retrieved_size),
                      std::span(modified).subspan(retrieved_size).begin());
    const PageView stored = PageView(page.stored).first(page.stored_size);
    page.is_modified = modified != *page.base;
    page.remote_changes = find_remote_changes(*page.base, modified, stored);
    page.needs_verification &=
        page.is_modified &&
        page.remote_changes != find_remote_changes(*page.base, *page.base, stored);
  });
  co_return {};
}

Task<Result<MappedPages::RefreshPlan>> MappedPages::plan_refresh(MappedFile& mapped,
                                                                 FileRange range,
                                                                 const VerifiedPages& verified) {
  const Credit lock = co_await mapped.lock_exclusively();
  RefreshPlan plan;
  range.end = std::min(range.end, mapped.max_patch_end);
  if (mapped.handles.empty() || range.end <= range.begin) co_return plan;
  CO_ASSIGN_OR_RETURN(std::vector<ChangedPage> changed, co_await find_changed_pages(mapped, range));
  CO_RETURN_IF_ERROR(co_await run_concurrently(
      changed.size(), kRetrievalConcurrency,
      [&](size_t index) { return compare_page(range.file, changed[index], verified); }));
  absl::btree_set<uint64_t> rewritten_offsets;
  for (const ChangedPage& page : changed) {
    if (page.is_rewritten()) rewritten_offsets.insert(page.offset);
  }
  for (ChangedPage& page : changed) {
    if (page.needs_verification) {
      plan.unverified_offsets.push_back(page.offset);
      continue;
    }
    // A patch must skip the unchanged bytes, into which a process may be storing, so a page can
    // need 2,048 system calls. The inside of a rewritten range is cheaper to read again.
    const bool is_inside_rewritten_range =
        rewritten_offsets.contains(page.offset) &&
        rewritten_offsets.contains(page.offset - get_page_size()) &&
        rewritten_offsets.contains(page.offset + get_page_size());
    // Without a base, a page that has stores fails its writeback.
    if (!page.base || is_inside_rewritten_range) {
      plan.drop_page(range.file, page.offset);
      continue;
    }
    for (const auto [begin, end] : page.remote_changes) {
      const PageView bytes = PageView(page.stored).subspan(begin, end - begin);
      plan.patches.push_back({page.offset + begin, {bytes.begin(), bytes.end()}});
    }
    Page new_base = *page.base;
    std::copy_n(page.stored.begin(), page.stored_size, new_base.begin());
    if (new_base == *page.base) continue;
    // The first call keeps a copy of the old base for `replay_patches`.
    served_pages_.update_page(range.file, page.offset, *page.base);
    served_pages_.update_page(range.file, page.offset, new_base);
    mapped.rebases.emplace(page.offset,
                           MappedFile::Rebase{MappedFile::Rebase::State::kPatching,
                                              {{hash_page(*page.base), hash_page(new_base)}}});
    mapped.patched_pages[page.offset] = {*std::move(page.base), std::move(new_base)};
  }
  co_return plan;
}

}  // namespace mayfly
