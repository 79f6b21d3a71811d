#pragma once

#include "frontend/fuse/page_cache/kernel_cache.h"

namespace mayfly {

/// Drops the pages in `range` that none of `pending_reads` has locked. An invalidation of the whole
/// range would stop at the first such page until its READ has a reply.
inline Task<> drop_unlocked_pages(KernelPages& pages, FileRange range,
                                  const std::vector<ByteRange>& pending_reads) {
  while (range.begin < range.end) {
    ByteRange locked = {range.end, range.end};
    for (const ByteRange read : pending_reads) {
      if (read.end > range.begin && read.begin < locked.begin) locked = read;
    }
    // It fails only if the mount is gone.
    if (range.begin < locked.begin)
      std::ignore = co_await pages.invalidate_pages({range.file, range.begin, locked.begin}, 0);
    range.begin = locked.end;
  }
}

}  // namespace mayfly
