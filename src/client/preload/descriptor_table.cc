#include "client/preload/descriptor_table.h"

#include <fcntl.h>

#include "client/library/file_writer.h"
#include "client/preload/interpose.h"
#include "client/preload/read_mount_opens.h"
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

/// Needs both mutexes of `entry`.
void assign_file(Entry& entry, const client::MountedFile& file) {
  std::construct_at(&entry.file, file);
  std::construct_at(&entry.writer, file);
  ++entry.open_serial;
  entry.offset_user_count = 0;
  entry.is_tracked = true;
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

bool is_trackable(int descriptor) {
  // stdio uses the standard descriptors through calls inside libc.
  return descriptor > STDERR_FILENO && descriptor < kMaxDescriptorCount;
}

void track_descriptor(int descriptor) {
  if (!is_trackable(descriptor) || !client::CallScope::is_available()) return;
  if (const auto file = client::find_mounted_file(descriptor)) return track_file(descriptor, *file);
  run_in_scope(is_tracked(descriptor), [&] { release_descriptor(descriptor); });
}

void track_file(int descriptor, const client::MountedFile& file) {
  run_in_scope(true, [&] {
    for (int limit = descriptor_limit; limit <= descriptor;) {
      descriptor_limit.compare_exchange_weak(limit, descriptor + 1);
    }
    Entry& entry = entries[descriptor];
    const std::lock_guard lock(entry.mutex);
    const std::lock_guard file_lock(entry.file_mutex);
    assign_file(entry, file);
  });
}

void replace_unshared_descriptor(int descriptor,
                                 absl::FunctionRef<int(const client::MountedFile&)> open_file) {
  if (!is_tracked(descriptor)) return;
  Entry& entry = entries[descriptor];
  const std::lock_guard lock(entry.mutex);
  const std::lock_guard file_lock(entry.file_mutex);
  if (entry.offset_user_count > 0 || !is_entry_current(descriptor)) return;
  const FileDescriptor replacement(open_file(entry.file.get_description()));
  const auto file = replacement ? client::find_mounted_file(replacement.get()) : std::nullopt;
  if (!file || ::lseek(replacement.get(), ::lseek(descriptor, 0, SEEK_CUR), SEEK_SET) < 0) return;
  const int flags = (::fcntl(descriptor, F_GETFD) & FD_CLOEXEC) != 0 ? O_CLOEXEC : 0;
  if (::dup3(replacement.get(), descriptor, flags) == descriptor) assign_file(entry, *file);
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

int64_t move_offset(int descriptor, int64_t offset, int whence) {
  Entry& entry = entries[descriptor];
  const std::lock_guard lock(entry.mutex);
  if (entry.offset_user_count > 0) return kUseMount;
  const int64_t result = ::lseek(descriptor, offset, whence);
  return result < 0 ? -errno : result;
}

void prepare_inheritance() {
  client::restart_path_count();
  for (int descriptor = 0; descriptor < descriptor_limit; ++descriptor) add_offset_user(descriptor);
}

int64_t read_segments(int descriptor, std::span<const iovec> segments,
                      std::optional<int64_t> offset) {
  const bool fills_mapping = std::ranges::any_of(segments, [](const iovec& segment) {
    return may_overlap_shared_mapping(segment.iov_base, segment.iov_len);
  });
  Entry& entry = entries[descriptor];
  const auto read_at = [&](int64_t position) {
    return fills_mapping ? read_on_main_mount(entry.file.get_description(), segments, position)
                         : entry.file.read(segments, position);
  };
  if (offset) {
    const std::shared_lock lock(entry.file_mutex);
    return is_entry_current(descriptor) ? read_at(*offset) : kUseMount;
  }
  const std::lock_guard lock(entry.mutex);
  if (entry.offset_user_count > 0 || !is_entry_current(descriptor)) return kUseMount;
  const int64_t result = read_at(::lseek(descriptor, 0, SEEK_CUR));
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
