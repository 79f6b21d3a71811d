#include "frontend/fuse/inspection/file_holders.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/kcmp.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstring>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "frontend/fuse/inspection/system_call.h"
#include "frontend/fuse/operations/read_destination.h"
#include "fs/api/posix_attributes.h"

namespace mayfly {
namespace {

/// Of descriptors and processes together. It bounds the cost of a close.
constexpr size_t kMaxEntryCount = 256;
/// In the directory /proc, the offset of a process exceeds its id by at least this.
constexpr off_t kFirstProcessOffset = 256;

/// Returns the numeric names of `path`, which ascend, from `offset` on and up to `max_number`.
/// Subtracts their count from `budget`, and fails with E2BIG if that is too small.
Result<std::vector<int>> list_numbers(const std::string& path, size_t& budget, off_t offset = 0,
                                      int max_number = INT_MAX) {
  const long directory = ::syscall(SYS_openat, AT_FDCWD, path.c_str(), O_DIRECTORY);
  if (directory < 0) return Error{errno};
  const absl::Cleanup closer = [&] { ::syscall(SYS_close, directory); };
  if (offset != 0 && ::syscall(SYS_lseek, directory, offset, SEEK_SET) < 0) return Error{errno};
  std::vector<int> numbers;
  alignas(dirent64) std::array<char, 2 * kKiB> buffer = {};
  while (true) {
    const long length = ::syscall(SYS_getdents64, directory, buffer.data(), buffer.size());
    if (length < 0) return Error{errno};
    if (length == 0) return numbers;
    for (long position = 0; position < length;) {
      const auto* const entry = reinterpret_cast<const dirent64*>(&buffer[position]);
      position += entry->d_reclen;
      int number = 0;
      if (!absl::SimpleAtoi(entry->d_name, &number)) continue;
      if (number > max_number) return numbers;
      if (budget == 0) return Error{E2BIG};
      --budget;
      numbers.push_back(number);
    }
  }
}

/// Returns the number after `label` in the text of /proc/PID/status, or -1.
int find_status_field(const std::string& status, std::string_view label) {
  const size_t start = status.find(label);
  if (start == std::string::npos) return -1;
  return static_cast<int>(std::strtol(status.c_str() + start + label.size(), nullptr, 10));
}

pid_t read_parent_id(pid_t thread) {
  return find_status_field(read_thread_file(thread, "status"), "\nPPid:");
}

/// True between `vfork` and `execve`, when the mappings that /proc shows are the parent's.
bool shares_memory_with_parent(pid_t thread) {
  return ::syscall(SYS_kcmp, thread, read_parent_id(thread), KCMP_VM, 0, 0) == 0;
}

/// The process has ended, or has released its memory and is about to close its descriptors.
bool has_ended(pid_t process) {
  return find_status_field(read_thread_file(process, "status"), "\nVmSize:") < 0;
}

FileHolder find_descriptor(const HolderSearch& search, pid_t thread, size_t& budget) {
  const Result<std::vector<int>> descriptors =
      list_numbers(fmt::format("/proc/{}/fd", thread), budget);
  if (descriptors.get_code() == E2BIG) return FileHolder::kUnknown;
  if (!descriptors) return has_ended(thread) ? FileHolder::kNone : FileHolder::kUnknown;
  for (const int descriptor : *descriptors) {
    const std::string path = fmt::format("/proc/{}/fd/{}", thread, descriptor);
    struct statx status = {};
    const auto read_status = [&](int flags) {
      return ::syscall(SYS_statx, AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC | flags,
                       STATX_INO | STATX_MODE, &status) == 0;
    };
    // The mode of the link is the access mode of the descriptor.
    if (read_status(0) && status.stx_ino == get_inode_number(search.file) &&
        makedev(status.stx_dev_major, status.stx_dev_minor) == search.device &&
        read_status(AT_SYMLINK_NOFOLLOW) && (status.stx_mode & S_IWUSR) != 0) {
      return FileHolder::kOther;
    }
  }
  return FileHolder::kNone;
}

FileHolder search_process(const HolderSearch& search, pid_t thread, size_t& budget) {
  const FileHolder holder = find_descriptor(search, thread, budget);
  if (holder != FileHolder::kNone || !search.is_mappable) return holder;
  const std::string maps = read_thread_file(thread, "maps");
  if (maps.empty()) return has_ended(thread) ? FileHolder::kNone : FileHolder::kUnknown;
  if (!has_writable_mapping(maps, search.device, search.file)) return FileHolder::kNone;
  return thread == search.caller && !shares_memory_with_parent(thread) ? FileHolder::kCallerMapping
                                                                       : FileHolder::kOther;
}

/// Returns the processes whose ids were allocated after `first_id` and up to `last_id`, in that
/// order.
Result<std::vector<int>> list_processes(pid_t first_id, pid_t last_id, size_t& budget) {
  if (first_id <= last_id) {
    ASSIGN_OR_RETURN(std::vector<int> processes,
                     list_numbers("/proc", budget, kFirstProcessOffset + first_id, last_id));
    std::erase_if(processes, [&](pid_t process) { return process <= first_id; });
    return processes;
  }
  ASSIGN_OR_RETURN(std::vector<int> processes, list_processes(first_id, INT_MAX, budget));
  ASSIGN_OR_RETURN(const std::vector<int> wrapped, list_processes(0, last_id, budget));
  processes.insert(processes.end(), wrapped.begin(), wrapped.end());
  return processes;
}

/// Only a process that has started since the open can have inherited the handle.
FileHolder search_new_processes(const HolderSearch& search, pid_t last_process_id, size_t& budget) {
  const Result<std::vector<int>> candidates =
      list_processes(search.last_process_id, last_process_id, budget);
  if (!candidates) return FileHolder::kUnknown;
  std::vector<pid_t> parents = search.processes;
  std::vector<pid_t> groups(parents.size());
  std::ranges::transform(parents, groups.begin(), ::getpgid);
  for (const pid_t process : *candidates) {
    const pid_t group = ::getpgid(process);
    if (group < 0 || std::ranges::count(parents, process) > 0) continue;
    if (std::ranges::count(groups, group) == 0 &&
        std::ranges::count(parents, read_parent_id(process)) == 0)
      continue;
    parents.push_back(process);
    const FileHolder holder = search_process(search, process, budget);
    if (holder != FileHolder::kNone) return holder;
  }
  return FileHolder::kNone;
}

/// The wait for a reply of the daemon is interruptible, and that for a writeback is not.
bool is_waiting_for_writeback(const HolderSearch& search, pid_t thread) {
  if (read_thread_file(thread, "status").find("\nState:\tD") == std::string::npos) return false;
  const std::optional<SystemCall> call = find_system_call(thread, /*max_attempt_count=*/1);
  if (!call) return false;
  // The descriptor of a `close` has already left the table.
  if (call->number == SYS_close) return true;
  if (call->number != SYS_msync)
    return is_descriptor_of(thread, static_cast<int>(call->arguments[0]), search.file);
  return has_writable_mapping(read_thread_file(thread, "maps"), search.device, search.file,
                              {call->arguments[0], call->arguments[1]});
}

}  // namespace

bool has_writeback_waiter(const HolderSearch& search) {
  return std::ranges::any_of(search.processes, [&](pid_t process) {
    size_t budget = SIZE_MAX;
    const Result<std::vector<int>> threads =
        list_numbers(fmt::format("/proc/{}/task", process), budget);
    return threads &&
           std::ranges::any_of(*threads, std::bind_front(is_waiting_for_writeback, search));
  });
}

pid_t read_last_process_id() {
  const long descriptor = ::syscall(SYS_openat, AT_FDCWD, "/proc/loadavg", O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return 0;
  std::array<char, 128> buffer = {};
  ::syscall(SYS_read, descriptor, buffer.data(), buffer.size() - 1);
  ::syscall(SYS_close, descriptor);
  const char* const field = std::strrchr(buffer.data(), ' ');
  pid_t process = 0;
  return field != nullptr && absl::SimpleAtoi(field, &process) ? process : 0;
}

bool has_own_mapping(const HolderSearch& search) {
  const auto has_mapping = [&](pid_t thread) {
    return has_writable_mapping(read_thread_file(thread, "maps"), search.device, search.file);
  };
  return has_mapping(search.caller) && !has_mapping(read_parent_id(search.caller));
}

FileHolder find_file_holder(const HolderSearch& search) {
  size_t budget = kMaxEntryCount;
  for (const pid_t process : search.processes) {
    const pid_t thread = process == search.processes.front() ? search.caller : process;
    const FileHolder holder =
        thread == 0 ? FileHolder::kNone : search_process(search, thread, budget);
    if (holder != FileHolder::kNone) return holder;
  }
  const pid_t last_process_id = read_last_process_id();
  if (last_process_id == 0 || search.last_process_id == 0) return FileHolder::kUnknown;
  return last_process_id == search.last_process_id
             ? FileHolder::kNone
             : search_new_processes(search, last_process_id, budget);
}

}  // namespace mayfly
