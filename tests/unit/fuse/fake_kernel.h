#pragma once

#include <map>

#include "base/condition.h"
#include "frontend/fuse/page_cache/kernel_cache.h"

namespace mayfly {

/// The kernel's cache of one file, all of whose pages are clean.
class FakeKernel final : public KernelPages, public KernelDescriptors {
 public:
  static constexpr Duration kWritebackDuration = 100ms;

  Task<Status> invalidate_pages(FileRange range, uint64_t minimum_size) override {
    std::erase_if(pages, [&](const auto& row) {
      return range.begin < row.first + get_page_size() && row.first < range.end;
    });
    size = std::max(size, minimum_size);
    co_return {};
  }

  void invalidate_attributes(FileId /*file*/) const override {}

  Task<Result<Page>> retrieve_page(FileId /*file*/, uint64_t offset) override {
    co_return pages.contains(offset) ? pages.at(offset) : Page();
  }

  Task<Result<std::vector<FileRange>>> drop_unused_pages(std::vector<FileRange> ranges) override {
    if (is_mapped) co_return std::vector<FileRange>();
    for (const FileRange& range : ranges) CO_RETURN_IF_ERROR(co_await invalidate_pages(range, 0));
    co_return ranges;
  }

  Task<Result<std::vector<FileRange>>> find_clean_ranges(FileId /*file*/) override {
    co_return std::vector<FileRange>();
  }

  Task<Status> write_back_pages(FileId /*file*/) override {
    co_await sleep_for(kWritebackDuration);
    co_return {};
  }

  Task<Status> start_writeback(FileId /*file*/) override { co_return {}; }

  Task<Status> run_with_inode_lock(FileId /*file*/,
                                   std::function<Task<Status>()> operation) override {
    if (inode_lock_delay > Duration()) co_await sleep_for(inode_lock_delay);
    const bool was_writing = std::exchange(is_writing, false);
    const Status status = co_await operation();
    is_writing = was_writing;
    co_return status;
  }

  Task<Result<KernelAttributes>> get_attributes(FileId /*file*/) override {
    ++measurement_count;
    co_return KernelAttributes{.size = size, .link_count = link_count, .mode = mode};
  }

  Task<Result<KernelAttributes>> load_attributes(FileId file, AttributesFunction fetch_attributes,
                                                 bool /*is_for_pending_read*/) override {
    CO_RETURN_IF_ERROR(load_status);
    CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await fetch_attributes());
    if (ignored_load_count > 0) {
      --ignored_load_count;
    } else if (!is_writing) {
      link_count = attributes.link_count;
      mode = attributes.mode;
      size = attributes.size;
      if (truncation_delay > Duration()) co_await sleep_for(truncation_delay);
      pages.erase(pages.lower_bound(attributes.size), pages.end());
    }
    co_return co_await get_attributes(file);
  }

  Task<std::vector<PageReference>> reference_pages(FileRange range) override {
    std::vector<PageReference> references;
    for (uint64_t offset = range.begin; can_reference_pages && offset < range.end;
         offset += get_page_size()) {
      references.push_back(referenced_pages.size());
      referenced_pages.push_back(pages.at(offset));
    }
    co_return references;
  }

  Task<Result<std::vector<Page>>> read_referenced_pages(
      std::span<const PageReference> references) override {
    read_reference_count += references.size();
    std::vector<Page> contents;
    for (const PageReference reference : references)
      contents.push_back(referenced_pages.at(reference));
    co_return contents;
  }

  void release_pages(PageReference /*end*/) override {}

  void close_file(FileId /*file*/) override {}

  std::map<uint64_t, Page> pages;  ///< By offset.
  uint64_t size = 0;
  uint32_t link_count = 1;
  uint32_t mode = 0;
  bool is_writing = false;  ///< Continuous writes make it ignore all loads.
  bool is_mapped = true;
  bool can_reference_pages = false;
  std::vector<Page> referenced_pages;
  size_t read_reference_count = 0;
  size_t measurement_count = 0;
  size_t ignored_load_count = 0;
  Duration truncation_delay = {};  ///< Between the steps of a load.
  Duration inode_lock_delay = {};
  Status load_status;
};

}  // namespace mayfly
