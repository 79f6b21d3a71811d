#include "client/preload/descriptor_table.h"

#include <fcntl.h>

#include "client/preload/descriptor_entry.h"
#include "client/preload/descriptor_moves.h"
#include "client/preload/interpose.h"
#include "client/preload/shared_mappings.h"

namespace mayfly::preload {
namespace {

using client::kUseMount;

constinit std::array<DescriptorEntry, kMaxDescriptorCount> entries;
constinit std::atomic<int> descriptor_limit;

/// Guards the offsets of the entries that have `has_duplicate`, whose own mutexes differ.
constinit client::Mutex duplicate_offset_mutex;

/// `std::unique_lock` can throw, which needs the C++ runtime.
using OptionalLock = std::optional<std::lock_guard<client::Mutex>>;

/// Needs `entry.mutex`.
OptionalLock lock_duplicate_offset(const DescriptorEntry& entry) {
  if (!entry.has_duplicate) return std::nullopt;
  return OptionalLock(std::in_place, duplicate_offset_mutex);
}

/// The child uses the descriptors that it inherits through the mount.
void reset_after_fork() {
  for (DescriptorEntry& entry : std::span(entries).first(descriptor_limit.exchange(0))) {
    std::construct_at(&entry);
  }
  std::construct_at(&duplicate_offset_mutex);
}

[[gnu::constructor]] void register_fork_handlers() {
  ::pthread_atfork(prepare_inheritance, nullptr, reset_after_fork);
}

}  // namespace

void DescriptorEntry::assign_file(const client::MountedFile& mounted_file) {
  std::construct_at(&file, mounted_file);
  std::construct_at(&writer, mounted_file);
  description_id = 0;
  ++open_serial;
  offset_user_count = 0;
  has_duplicate = false;
  is_tracked = true;
}

DescriptorEntry& get_entry(int descriptor) { return entries[descriptor]; }

DescriptorEntry& add_entry(int descriptor) {
  for (int limit = descriptor_limit; limit <= descriptor;) {
    descriptor_limit.compare_exchange_weak(limit, descriptor + 1);
  }
  return entries[descriptor];
}

bool is_entry_current(int descriptor) {
  const DescriptorEntry& entry = entries[descriptor];
  return entry.is_tracked && client::identify_descriptor(descriptor) == entry.file.get_identity();
}

bool is_tracked(int descriptor) {
  return descriptor >= 0 && descriptor < descriptor_limit && entries[descriptor].is_tracked;
}

int get_descriptor_limit() { return descriptor_limit; }

bool is_trackable(int descriptor) {
  // stdio uses the standard descriptors through calls inside libc.
  return descriptor > STDERR_FILENO && descriptor < kMaxDescriptorCount;
}

void track_descriptor(int descriptor) {
  if (!is_trackable(descriptor) || !client::CallScope::is_available()) return;
  const std::optional<client::MountedFile> file = client::find_mounted_file(descriptor);
  run_in_scope(file || is_tracked(descriptor), [&] {
    if (!file) return release_descriptor(descriptor);
    DescriptorEntry& entry = add_entry(descriptor);
    const std::lock_guard lock(entry.mutex);
    const std::lock_guard file_lock(entry.file_mutex);
    entry.assign_file(*file);
  });
}

uint64_t add_offset_user(int descriptor) {
  move_or_pin_descriptor(descriptor);
  uint64_t open_serial = 0;
  run_in_scope(is_tracked(descriptor), [&] {
    DescriptorEntry& entry = entries[descriptor];
    const std::lock_guard lock(entry.mutex);
    ++entry.offset_user_count;
    open_serial = entry.open_serial;
  });
  return open_serial;
}

void remove_offset_user(int descriptor, uint64_t open_serial) {
  run_in_scope(is_tracked(descriptor), [&] {
    DescriptorEntry& entry = entries[descriptor];
    const std::lock_guard lock(entry.mutex);
    if (entry.open_serial == open_serial) --entry.offset_user_count;
  });
}

int64_t move_offset(int descriptor, int64_t offset, int whence) {
  DescriptorEntry& entry = entries[descriptor];
  const std::lock_guard lock(entry.mutex);
  if (entry.offset_user_count > 0) return kUseMount;
  const auto duplicate_lock = lock_duplicate_offset(entry);
  const int64_t result = ::lseek(descriptor, offset, whence);
  return result < 0 ? -errno : result;
}

void prepare_inheritance() {
  client::restart_path_count();
  move_all_descriptors(/*pins_on_failure=*/true);
  for (int descriptor = 0; descriptor < descriptor_limit; ++descriptor) add_offset_user(descriptor);
}

int64_t read_segments(int descriptor, std::span<const iovec> segments,
                      std::optional<int64_t> offset) {
  if (std::ranges::any_of(segments, [](const iovec& segment) {
        return may_overlap_shared_mapping(segment.iov_base, segment.iov_len);
      })) {
    return kUseMount;
  }
  DescriptorEntry& entry = entries[descriptor];
  if (offset) {
    const std::shared_lock lock(entry.file_mutex);
    return is_entry_current(descriptor) ? entry.file.read(segments, *offset) : kUseMount;
  }
  const std::lock_guard lock(entry.mutex);
  if (entry.offset_user_count > 0 || !is_entry_current(descriptor)) return kUseMount;
  const auto duplicate_lock = lock_duplicate_offset(entry);
  const int64_t result = entry.file.read(segments, ::lseek(descriptor, 0, SEEK_CUR));
  if (result > 0) ::lseek(descriptor, result, SEEK_CUR);
  return result;
}

int64_t write_segments(int descriptor, std::span<const iovec> segments,
                       std::optional<int64_t> offset) {
  DescriptorEntry& entry = entries[descriptor];
  if (offset) {
    const std::shared_lock lock(entry.file_mutex);
    return is_entry_current(descriptor) ? entry.writer.write(descriptor, segments, *offset)
                                        : kUseMount;
  }
  const std::lock_guard lock(entry.mutex);
  if (entry.offset_user_count > 0 || !is_entry_current(descriptor)) return kUseMount;
  const int64_t begin = ::lseek(descriptor, 0, SEEK_CUR);
  const int64_t result = entry.writer.write(descriptor, segments, begin);
  // A direct system call of another thread may have written at the same offset.
  return result <= 0 || ::lseek(descriptor, result, SEEK_CUR) == begin + result ? result : -EIO;
}

void release_descriptor(int descriptor) {
  if (!is_tracked(descriptor)) return;
  DescriptorEntry& entry = entries[descriptor];
  entry.is_tracked = false;
  const std::lock_guard lock(entry.mutex);            // A transfer has yet to move the offset.
  const std::lock_guard file_lock(entry.file_mutex);  // A write must not outlast the FLUSH.
}

}  // namespace mayfly::preload
