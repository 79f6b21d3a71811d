// The part of `PageCache` that retains and forgets the files without a handle.
//
// No update reaches a retained file, and its inode adopts replies. Both are harmless if the next
// open finds the same version: each reply in between has then had the same size.

#include "frontend/fuse/page_cache/page_cache.h"

namespace mayfly {
namespace {

constexpr Duration kRetentionTimeout = 5s;

}  // namespace

void PageCache::drop_closed_file(FileId file) {
  const FilePointer cached = find_file(file);
  if (cached && cached->handles.empty() && !cached->retention_time)
    executor_.spawn(forget_file(cached, cached->open_serial));
}

void PageCache::retain_file(CachedFile& cached) {
  const FileId file = cached.validated.id;
  cached.retention_time = executor_.get_time();
  retained_files_.emplace(*cached.retention_time, file);
  descriptors_.close_file(file);
  expire_retained_files();
}

/// Returns whether the file was retained, and the kernel's size and pages fit `attributes`.
bool PageCache::end_retention(CachedFile& cached, const Attributes& attributes) {
  if (!cached.retention_time) return false;
  retained_files_.erase({*std::exchange(cached.retention_time, std::nullopt), attributes.id});
  return cached.is_quiescent && cached.validated.version == attributes.version &&
         !cached.is_older_than(attributes);
}

void PageCache::expire_retained_files() {
  while (!retained_files_.empty()) {
    const auto [close_time, file] = *retained_files_.begin();
    if (retained_files_.size() <= max_retained_count_ &&
        executor_.get_time() < close_time + kRetentionTimeout) {
      return;
    }
    const FilePointer cached = files_.at(file);
    end_retention(*cached, cached->validated);
    if (cached->has_pages || cached->is_updating()) {
      executor_.spawn(forget_file(cached, cached->open_serial));
    } else {
      erase_file(file);
    }
  }
}

Task<> PageCache::forget_retained_file(FileId file) {
  const FilePointer cached = find_file(file);
  if (!cached || !cached->retention_time) co_return;
  end_retention(*cached, cached->validated);
  if (!cached->has_pages && !cached->is_updating()) co_return erase_file(file);
  co_await forget_file(cached, cached->open_serial);
}

Task<> PageCache::forget_file(FilePointer cached, uint64_t open_serial) {
  const Credit slot = co_await closed_file_slots_.acquire(1);
  const FileId file = cached->validated.id;
  const auto is_still_closed = [&] {
    return cached->open_serial == open_serial && find_file(file) == cached;
  };
  const Credit lock = co_await cached->lock_updates();
  if (!is_still_closed()) co_return;
  // It fails only if the mount is gone.
  std::ignore = co_await pages_.invalidate_pages({file, 0, kMaxFileSize}, 0);
  if (is_still_closed()) erase_file(file);
}

void PageCache::erase_file(FileId file) {
  files_.erase(file);
  page_extents_.remove_file(file);
  descriptors_.close_file(file);
}

}  // namespace mayfly
