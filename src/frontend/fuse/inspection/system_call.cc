#include "frontend/fuse/inspection/system_call.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <cstdio>
#include <sstream>
#include <thread>

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/units.h"
#include "fs/api/posix_attributes.h"

namespace mayfly {
namespace {

/// Returns false if /proc belongs to another PID namespace, where ids name other threads.
bool is_proc_of_own_namespace() {
  std::array<char, 16> target = {};
  const long size = ::syscall(SYS_readlinkat, AT_FDCWD, "/proc/self", target.data(), target.size());
  return size > 0 && std::string_view(target.data(), size) == std::to_string(::getpid());
}

int open_thread_file(pid_t thread, std::string_view name) {
  static const bool is_proc_usable = is_proc_of_own_namespace();
  if (!is_proc_usable) return -1;
  const std::string path = fmt::format("/proc/{}/{}", thread, name);
  return static_cast<int>(::syscall(SYS_openat, AT_FDCWD, path.c_str(), O_RDONLY));
}

bool is_one_of(long number, std::initializer_list<long> numbers) {
  return std::ranges::count(numbers, number) > 0;
}

/// Returns the fields of the stat file of `thread`, without the first `skipped_count` after the
/// name.
std::istringstream read_stat_fields(pid_t thread, int skipped_count) {
  const std::string line = read_thread_file(thread, fmt::format("task/{}/stat", thread));
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  std::string skipped;
  for (int index = 0; index < skipped_count; ++index) fields >> skipped;
  return fields;
}

/// Returns the user and system time of `thread` in clock ticks.
std::optional<uint64_t> read_processor_time(pid_t thread) {
  std::istringstream fields = read_stat_fields(thread, /*skipped_count=*/11);
  uint64_t user_ticks = 0;
  uint64_t system_ticks = 0;
  if (!(fields >> user_ticks >> system_ticks)) return std::nullopt;
  return user_ticks + system_ticks;
}

std::string read_system_call_line(pid_t thread, int max_attempt_count) {
  std::string line;
  for (int attempt = 0; attempt < max_attempt_count; ++attempt) {
    line = read_thread_file(thread, "syscall");
    if (!line.starts_with("running")) break;
    std::this_thread::sleep_for(attempt * 20us);
  }
  return line;
}

}  // namespace

std::string read_thread_file(pid_t thread, std::string_view name) {
  const int descriptor = open_thread_file(thread, name);
  if (descriptor < 0) return {};
  std::string text;
  std::array<char, 4 * kKiB> buffer = {};
  long size = 0;
  while ((size = ::syscall(SYS_read, descriptor, buffer.data(), buffer.size())) > 0) {
    text.append(buffer.data(), size);
  }
  ::syscall(SYS_close, descriptor);
  return size == 0 ? text : std::string();
}

bool has_io_ring(std::string_view maps) {
  return maps.find("[aio]") != std::string_view::npos ||
         maps.find("[io_uring]") != std::string_view::npos;
}

size_t read_thread_memory(pid_t thread, std::span<const AddressRange> ranges,
                          std::span<std::byte> bytes) {
  // /proc/TID/mem would also read the pages whose protection makes the thread's own call fail.
  const iovec target = {bytes.data(), bytes.size()};
  return std::max(
      ::syscall(SYS_process_vm_readv, thread, &target, 1UL, ranges.data(), ranges.size(), 0UL), 0L);
}

std::optional<SystemCall> find_system_call(pid_t thread, int max_attempt_count) {
  SystemCall call;
  std::istringstream fields(read_system_call_line(thread, max_attempt_count));
  fields >> call.number >> std::hex;
  for (uint64_t& argument : call.arguments) fields >> argument;
  fields >> call.stack_pointer;
  return fields ? std::optional(call) : std::nullopt;
}

std::optional<SystemCall> wait_for_system_call(pid_t thread) {
  // The two times are rounded separately, and the last tick may be charged late.
  constexpr uint64_t kMaxTickCount = 3;
  std::optional<uint64_t> start_ticks;
  while (true) {
    if (const auto call = find_system_call(thread, kAsynchronousAttemptCount)) return call;
    const std::optional<uint64_t> ticks = read_processor_time(thread);
    if (!ticks) return std::nullopt;
    if (!read_thread_file(thread, "syscall").starts_with("running"))
      return find_system_call(thread, kAsynchronousAttemptCount);
    if (!start_ticks) start_ticks = ticks;
    if (*ticks > *start_ticks + kMaxTickCount) return std::nullopt;
  }
}

std::optional<bool> has_executed_program(pid_t process) {
  constexpr uint64_t kForkedFlag = 0x40;  // PF_FORKNOEXEC
  uint64_t flags = 0;
  if (!(read_stat_fields(process, /*skipped_count=*/6) >> flags)) return std::nullopt;
  return (flags & kForkedFlag) == 0;
}

bool is_blocked_in_page_fault(pid_t thread) {
  return read_system_call_line(thread, kSynchronousAttemptCount).starts_with("-1 ");
}

bool is_call_without_inode_lock(pid_t thread) {
  const std::optional<SystemCall> call = find_system_call(thread, kSynchronousAttemptCount);
  return call && is_one_of(call->number, {SYS_read, SYS_pread64, SYS_readv, SYS_preadv, SYS_preadv2,
                                          SYS_stat, SYS_lstat, SYS_fstat, SYS_newfstatat, SYS_statx,
                                          SYS_open, SYS_openat, SYS_flock, SYS_fcntl});
}

std::optional<std::vector<AddressRange>> decode_buffers(pid_t thread, const SystemCall& call) {
  const AddressRange memory = {call.arguments[1], call.arguments[2]};
  if (is_one_of(call.number, {SYS_read, SYS_pread64, SYS_write, SYS_pwrite64}))
    return std::vector{memory};
  std::vector<AddressRange> buffers(std::min<size_t>(memory.length, IOV_MAX));
  const std::span bytes = std::as_writable_bytes(std::span(buffers));
  const AddressRange vector = {memory.begin, bytes.size()};
  if (read_thread_memory(thread, {&vector, 1}, bytes) != bytes.size()) return std::nullopt;
  return buffers;
}

std::optional<TransferCall> decode_transfer_call(pid_t thread, const SystemCall& call) {
  std::optional<std::vector<AddressRange>> buffers = decode_buffers(thread, call);
  if (!buffers) return std::nullopt;
  TransferCall transfer = {call.arguments[3], *std::move(buffers),
                           static_cast<int>(call.arguments[0])};
  if (is_one_of(call.number, {SYS_read, SYS_readv, SYS_write, SYS_writev}) ||
      transfer.offset == UINT64_MAX) {
    // The kernel advances the descriptor's offset only when the call returns.
    std::istringstream information(
        read_thread_file(thread, fmt::format("fdinfo/{}", transfer.descriptor)));
    if (std::string label; !(information >> label >> transfer.offset)) return std::nullopt;
  }
  return transfer;
}

bool is_descriptor_of(pid_t thread, int descriptor, FileId file) {
  const std::string path = fmt::format("/proc/{}/fd/{}", thread, descriptor);
  struct statx status = {};
  return ::syscall(SYS_statx, AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) ==
             0 &&
         status.stx_ino == get_inode_number(file);
}

std::optional<RenameCall> find_rename_call(pid_t thread) {
  const std::optional<SystemCall> call = find_system_call(thread, kSynchronousAttemptCount);
  // A worker of io_uring has no stack, and shows the call of the thread that has created it.
  constexpr std::array kI386RenameNumbers = {38L, 302L, 353L};
  if (!call || call->stack_pointer == 0 || std::ranges::count(kI386RenameNumbers, call->number) > 0)
    return std::nullopt;
  if (!is_one_of(call->number, {SYS_rename, SYS_renameat, SYS_renameat2})) return RenameCall();
  std::vector<std::string> directories;
  const auto read_last_component = [&](size_t argument_index) {
    std::array<char, PATH_MAX + 1> text = {};
    const AddressRange address = {call->arguments.at(argument_index), PATH_MAX};
    read_thread_memory(thread, {&address, 1}, std::as_writable_bytes(std::span(text)));
    std::vector<std::string> names = absl::StrSplit(text.data(), '/', absl::SkipEmpty());
    if (names.empty()) return std::string();
    directories.insert(directories.end(), names.begin(), names.end() - 1);
    return names.back();
  };
  const bool has_directories = call->number != SYS_rename;
  RenameCall rename = {
      .is_rename = true,
      .is_exclusive = call->number == SYS_renameat2 && (call->arguments[4] & RENAME_NOREPLACE) != 0,
      .source_name = read_last_component(has_directories ? 1 : 0),
      .target_name = read_last_component(has_directories ? 3 : 1)};
  if (std::ranges::count(directories, rename.target_name) > 0) rename.target_name.clear();
  return rename;
}

}  // namespace mayfly
