#include "client/library/mount_monitor.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>

#include <memory>

#include "client/library/mount_table.h"

namespace mayfly::client {
namespace {

/// How often a thread tries to enter the monitor before it leaves its call to the kernel. The owner
/// may be the thread that its signal handler has interrupted.
constexpr int kMaxEntryAttempts = 4096;

/// Mounts change in bursts, as when another store or a container starts.
constexpr int kMaxReadAttempts = 8;

/// Polls the kernel's mount table, which reports each change once to each open file.
class MountMonitor {
 public:
  /// Returns nothing if the state is unknown. `has_cursor` says that a read of the table shows each
  /// mount that exists throughout it. Otherwise a concurrent change can make it skip other lines.
  std::optional<MountUsage> get_usage(const MountEntry& mount, bool has_cursor) {
    for (int attempt = 0; attempt < kMaxEntryAttempts; ++attempt) {
      if (is_busy_ || is_busy_.exchange(true)) continue;
      const std::optional<MountUsage> usage = update_usage(mount, has_cursor);
      is_busy_.store(false, std::memory_order_release);
      return usage;
    }
    return std::nullopt;
  }

 private:
  std::optional<MountUsage> update_usage(const MountEntry& mount, bool has_cursor) {
    if (has_changed()) usage_count_ = 0;
    for (const auto& [device, usage] : std::span(usages_).first(usage_count_)) {
      if (device == mount.device) return usage;
    }
    if (usage_count_ == usages_.size()) return std::nullopt;
    for (int attempt = 0; attempt < kMaxReadAttempts; ++attempt) {
      const std::optional<MountUsage> usage = read_usage(mount);
      // A change that is not polled here makes the next call read the table again.
      if (usage && (has_cursor || !has_changed())) {
        usages_[usage_count_++] = {mount.device, *usage};
        return usage;
      }
      usage_count_ = 0;
      if (!usage) break;
    }
    return std::nullopt;
  }

  std::optional<MountUsage> read_usage(const MountEntry& mount) {
    const CallScope scope;
    if (table_ == nullptr) {
      table_ = PrivateDescriptor::create(
          FileDescriptor(::open("/proc/thread-self/mountinfo", O_RDONLY | O_CLOEXEC)));
    }
    if (table_ == nullptr) return std::nullopt;
    return table_->use_number([&](int table) {
      return ::lseek(table, 0, SEEK_SET) == 0 ? std::optional(read_mount_usage(table, mount))
                                              : std::nullopt;
    });
  }

  /// A mount table is never writable, unlike almost any file that could have taken its number.
  bool has_changed() const {
    if (table_ == nullptr) return true;
    pollfd table = {table_->get_unverified_number(), POLLIN | POLLOUT | POLLPRI};
    timespec timeout = {};
    // libc's function is a cancellation point.
    return ::syscall(SYS_ppoll, &table, 1L, &timeout, nullptr, 0L) != 1 || table.revents != POLLIN;
  }

  std::atomic<bool> is_busy_ = false;
  PrivateDescriptor* table_ = nullptr;
  size_t usage_count_ = 0;
  std::array<std::pair<dev_t, MountUsage>, 16> usages_ = {};
};

constinit MountMonitor monitor;
constinit std::atomic<bool> expects_namespace_reports = false;
constinit std::atomic<bool> has_namespace_changed = false;

[[gnu::constructor]] void register_fork_handlers() {
  ::pthread_atfork(nullptr, nullptr, [] { std::construct_at(&monitor); });
}

}  // namespace

bool is_plain_mount(const MountEntry& mount, const struct statx& start) {
  const bool has_mount_id = (start.stx_mask & STATX_MNT_ID) != 0;
  if (has_namespace_changed ||
      (has_mount_id ? start.stx_mnt_id != mount.id : !expects_namespace_reports)) {
    return false;
  }
  // Linux 5.8 has added both the mount id and the table's cursor.
  const std::optional<MountUsage> usage = monitor.get_usage(mount, /*has_cursor=*/has_mount_id);
  return usage && usage->is_attached && !usage->has_submount && (has_mount_id || !usage->has_alias);
}

void expect_namespace_reports() { expects_namespace_reports = true; }
void report_namespace_change() { has_namespace_changed = true; }

}  // namespace mayfly::client
