#include "client/preload/descriptor_table.h"

#include <fcntl.h>

#include "client/library/file_writer.h"
#include "client/preload/interpose.h"
#include "client/preload/shared_mappings.h"

namespace mayfly::preload {
namespace {

using client::kUseMount;

/// Higher descriptors are left to the kernel.
constexpr int kMaxDescriptorCount = 4096;

/// Its initial bytes are zero, so it takes no room in the library's file.
struct Entry {
  std::atomic<bool> is_tracked = false;
  client::File file;          ///< Replaced under both mutexes, and used under either.
  client::FileWriter writer;  ///< As `file`.
  client::SharedMutex file_mutex;
  client::Mutex mutex;  ///< Guards the file offset and the members below.
  uint64_t open_serial = 0;
  uint64_t offset_user_count = 0;
};

constinit std::array<Entry, kMaxDescriptorCount> entries;
constinit std::atomic<int> descriptor_limit;

/// A direct system call can close a descriptor unnoticed, so this also asks the kernel.
bool is_entry_current(int descriptor) {
  const Entry& entry = entries[descriptor];
  return entry.is_tracked && client::identify_descriptor(descriptor) == entry.file.get_identity();
}

/// The child uses the descriptors that it inherits through the mount.
void reset_after_fork() {
  for (Entry& entry : std::span(entries).first(descriptor_limit.exchange(0))) {
    std::construct_at(&entry);
  }
}

[[gnu::constructor]] void register_fork_handlers() {
  ::pthread_atfork(prepare_inheritance, nullptr, reset_after_fork);
}

}  // namespace

bool is_tracked(int descriptor) {
  return descriptor >= 0 && descriptor < descriptor_limit && entries[descriptor].is_tracked;
}

int get_descriptor_limit() { return descriptor_limit; }

void track_descriptor(int descriptor) {
  // stdio uses the standard descriptors through calls inside libc.
  if (descriptor <= STDERR_FILENO || descriptor >= kMaxDescriptorCount ||
      !client::CallScope::is_available()) {
    return;
  }
  const std::optional<client::MountedFile> file = client::find_mounted_file(descriptor);
  run_in_scope(file || is_tracked(descriptor), [&] {
    if (!file) return release_descriptor(descriptor);
    for (int limit = descriptor_limit; limit <= descriptor;) {
      descriptor_limit.compare_exchange_weak(limit, descriptor + 1);
    }
    Entry& entry = entries[descriptor];
    const std::lock_guard lock(entry.mutex);
    const std::lock_guard file_lock(entry.file_mutex);
    std::construct_at(&entry.file, *file);
    ++entry.open_serial;
    std::construct_at(&entry.writer, *file);
    entry.offset_user_count = 0;
    entry.is_tracked = true;
  });
}

uint64_t add_offset_user(int descriptor) {
  uint64_t open_serial = 0;
  run_in_scope(is_tracked(descriptor), [&] {
    Entry& entry = entries[descriptor];
    const std::lock_guard lock(entry.mutex);
    ++entry.offset_user_count;
    open_serial = entry.open_serial;
  });
  return open_serial;
}

void remove_offset_user(int descriptor, uint64_t open_serial) {
  run_in_scope(is_tracked(descriptor), [&] {
    Entry& entry = entries[descriptor];
    const std::lock_guard lock(entry.mutex);
    if (entry.open_serial == open_serial) --entry.offset_user_count;
  });
}

void prepare_inheritance() {
  for (int descriptor = 0; descriptor < descriptor_limit; ++descriptor) add_offset_user(descriptor);
}

int64_t read_segments(int descriptor, std::span<const iovec> segments,
                      std::optional<int64_t> offset) {
  for (const iovec& segment : segments) {
    if (may_overlap_shared_mapping(segment.iov_base, segment.iov_len)) return kUseMount;
  }
  Entry& entry = entries[descriptor];
  if (offset) {
    const std::shared_lock lock(entry.file_mutex);
    return is_entry_current(descriptor) ? entry.file.read(segments, *offset) : kUseMount;
  }
  const std::lock_guard lock(entry.mutex);
  if (entry.offset_user_count > 0 || !is_entry_current(descriptor)) return kUseMount;
  const int64_t result = entry.file.read(segments, ::lseek(descriptor, 0, SEEK_CUR));
  if (result > 0) ::lseek(descriptor, result, SEEK_CUR);
  return result;
}

int64_t write_segments(int descriptor, std::span<const iovec> segments,
                       std::optional<int64_t> offset) {
  Entry& entry = entries[descriptor];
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
  Entry& entry = entries[descriptor];
  entry.is_tracked = false;
  const std::lock_guard lock(entry.mutex);            // A transfer has yet to move the offset.
  const std::lock_guard file_lock(entry.file_mutex);  // A write must not outlast the FLUSH.
}

}  // namespace mayfly::preload
