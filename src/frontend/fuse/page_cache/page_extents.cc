#include "frontend/fuse/page_cache/page_extents.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "frontend/fuse/page_cache/page_merge.h"
#include "fs/api/client.h"

namespace mayfly {
namespace {

bool contains_range(ByteRange outer, ByteRange inner) {
  return inner.get_length() == 0 || (outer.begin <= inner.begin && inner.end <= outer.end);
}

ByteRange align_to_pages(FileRange range) {
  return {get_page_offset(range.begin), get_page_offset(range.end + get_page_size() - 1)};
}

}  // namespace

Task<Status> PageExtents::add_pages(FileRange range) {
  const ByteRange pages = align_to_pages(range);
  ByteRange& extent = extents_.try_emplace(range.file, pages).first->second;
  extent = {std::min(extent.begin, pages.begin), std::max(extent.end, pages.end)};
  co_return co_await announce_range(range);
}

Task<Status> PageExtents::announce_range(FileRange range) {
  const auto report = reports_.find(range.file);
  if (report == reports_.end() || report->second.is_void ||
      contains_range(report->second.extent, align_to_pages(range)) ||
      is_bug_planted("pages_not_announced")) {
    co_return {};
  }
  co_return co_await announce_pages(range.file);
}

Task<Status> PageExtents::revoke_report(FileId file) {
  const auto report = reports_.find(file);
  if (report == reports_.end() || report->second.is_void) co_return {};
  co_return co_await announce_pages(file);
}

std::optional<ByteRange> PageExtents::report_extent(FileId file) {
  const auto found = extents_.find(file);
  const ByteRange extent = found == extents_.end() ? ByteRange() : found->second;
  if (reports_.size() >= kMaxReportCount && !reports_.contains(file)) {
    auto evicted = reports_.upper_bound(file);
    if (evicted == reports_.end()) evicted = reports_.begin();
    const auto evict_report = [](PageExtents* self, FileId id) -> Task<> {
      if (self->reports_.contains(id)) std::ignore = co_await self->announce_pages(id);
    };
    if (evicted->second.announcement_count == 0)
      executor_.spawn(evict_report(this, evicted->first));
    return std::nullopt;
  }
  // The primary may still rely on an earlier report, so that one is repeated.
  const Report& report = reports_.try_emplace(file, Report{extent}).first->second;
  if (report.announcement_count > 0 || !contains_range(report.extent, extent)) return std::nullopt;
  return report.extent;
}

Task<Status> PageExtents::announce_pages(FileId file) {
  ++reports_.at(file).announcement_count;
  const Status status = co_await file_system_.update_mounts(file, MountAction::kAnnouncePages);
  Report& report = reports_.at(file);
  report.is_void |= status.is_ok();
  if (--report.announcement_count == 0 && report.is_void) reports_.erase(file);
  co_return status;
}

}  // namespace mayfly
