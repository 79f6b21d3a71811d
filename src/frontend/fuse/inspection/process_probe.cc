#include "frontend/fuse/inspection/process_probe.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <optional>
#include <vector>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/executor.h"
#include "frontend/fuse/inspection/system_call.h"

namespace mayfly {
namespace {

/// The kernel reuses a thread id only after it has cycled through all others.
constexpr Duration kCacheLifetime = 2s;
constexpr size_t kMaxThreadCount = 256;
/// Of `exit_code` in the stat file, counted from the field after the command name.
constexpr size_t kExitCodeIndex = 49;
constexpr size_t kTextSizeIndex = 3;  ///< In the statm file.

/// The first version of the kernel's `pidfd_info`, which Linux 6.15 has extended by `exit_code`.
struct ProcessInformation {
  uint64_t mask = 0;
  std::array<uint32_t, 13> identifiers = {};
  int32_t exit_code = 0;
};
constexpr unsigned long kGetProcessInformation = _IOWR(0xFF, 11, ProcessInformation);
constexpr uint64_t kExitInformationMask = 1 << 3;

using TextBuffer = std::array<char, 2 * kKiB>;

ThreadState classify_exit(int wait_status) {
  if (!WIFSIGNALED(wait_status)) return ThreadState::kExited;
  const int number = WTERMSIG(wait_status);
  // The stat file of a stopped process has the signal that has stopped it.
  if (number == SIGSTOP || number == SIGTSTP || number == SIGTTIN || number == SIGTTOU)
    return ThreadState::kExited;
  return number == SIGTERM || number == SIGINT || number == SIGHUP || number == SIGPIPE
             ? ThreadState::kTerminated
             : ThreadState::kCrashed;
}

FileDescriptor open_thread_file(pid_t thread, std::string_view name) {
  const std::string path = fmt::format("/proc/{0}/task/{0}/{1}", thread, name);
  return FileDescriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
}

/// Returns "" on failure.
std::string_view read_text(const FileDescriptor& file, TextBuffer& buffer) {
  const ssize_t length = file ? ::pread(file.get(), buffer.data(), buffer.size(), 0) : 0;
  return {buffer.data(), static_cast<size_t>(std::max<ssize_t>(length, 0))};
}

pid_t read_process_id(pid_t thread) {
  constexpr std::string_view kLabel = "\nTgid:";
  TextBuffer buffer;
  std::string_view text = read_text(open_thread_file(thread, "status"), buffer);
  const size_t start = text.find(kLabel);
  if (start == std::string_view::npos) return 0;
  text.remove_prefix(start + kLabel.size());
  pid_t process = 0;
  return absl::SimpleAtoi(std::string(text.substr(0, text.find('\n'))), &process) ? process : 0;
}

std::optional<int> read_wait_status(const FileDescriptor& stat_file) {
  TextBuffer buffer;
  const std::string_view text = read_text(stat_file, buffer);
  const std::vector<std::string> fields =
      absl::StrSplit(std::string(text.substr(text.rfind(')') + 1)), ' ', absl::SkipEmpty());
  int exit_code = 0;
  if (fields.size() <= kExitCodeIndex || !absl::SimpleAtoi(fields[kExitCodeIndex], &exit_code)) {
    return std::nullopt;
  }
  return exit_code;
}

ThreadState read_exit_state(const FileDescriptor& stat_file) {
  const std::optional<int> wait_status = read_wait_status(stat_file);
  return wait_status ? classify_exit(*wait_status) : ThreadState::kUnknown;
}

// Reading the stat file takes a lock that `execve` holds while it closes descriptors, so it would
// deadlock with that FLUSH. An exiting thread releases its memory before its descriptors, and statm
// shows that without the lock. PF_SIGNALED would also be set in the siblings of a thread that calls
// `exit`.
ThreadState read_state(pid_t thread, const FileDescriptor& memory_statistics) {
  TextBuffer buffer;
  const std::string_view page_counts = read_text(memory_statistics, buffer);
  if (page_counts.empty()) return ThreadState::kUnknown;
  if (!page_counts.starts_with("0 ")) {
    // The new memory of an `execve` has no program text yet.
    const std::vector<std::string> counts = absl::StrSplit(std::string(page_counts), ' ');
    return counts.size() > kTextSizeIndex && counts[kTextSizeIndex] == "0" ? ThreadState::kExecuting
                                                                           : ThreadState::kRunning;
  }
  return read_exit_state(open_thread_file(thread, "stat"));
}

/// The main thread keeps its own exit code if it ends before the others. From Linux 5.17, the stat
/// file of the process has the code of the whole group.
ThreadState read_exiting_process_state(pid_t process) {
  const ThreadState state = read_thread_state(process);
  if (state != ThreadState::kExited) return state;
  const std::string path = fmt::format("/proc/{}/stat", process);
  return std::max(state,
                  read_exit_state(FileDescriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC))));
}

/// `co_await GetTime()` returns the time of the coroutine's executor.
struct GetTime : std::suspend_always {
  template <typename Promise>
  bool await_suspend(std::coroutine_handle<Promise> handle) {
    time = handle.promise().executor->get_time();
    return false;
  }
  TimePoint await_resume() const { return time; }

  TimePoint time;
};

}  // namespace

ThreadState read_thread_state(pid_t thread) {
  return read_state(thread, open_thread_file(thread, "statm"));
}

bool is_routine_termination(pid_t process, pid_t thread) {
  const std::optional<int> wait_status = read_wait_status(open_thread_file(thread, "stat"));
  return (wait_status && WTERMSIG(*wait_status) == SIGPIPE) ||
         has_executed_program(process) == false;
}

MapperProbe::MapperProbe(pid_t process, bool is_forked)
    : process_(process),
      process_descriptor_(static_cast<int>(::syscall(SYS_pidfd_open, process, 0))),
      is_forked_(is_forked) {}

// Reading statm takes a reference to the process's memory. If that became the last one, this thread
// would unmap the files and wait for their writeback. The link exe needs no such reference.
ThreadState MapperProbe::read_mapper_state() const {
  if (has_executed_) return ThreadState::kUnknown;
  char first_byte = 0;
  if (::readlink(fmt::format("/proc/{}/exe", process_).c_str(), &first_byte, 1) >= 0)
    return ThreadState::kRunning;
  const ThreadState state =
      errno == ENOENT ? read_exiting_process_state(process_) : ThreadState::kUnknown;
  const bool has_executed =
      is_forked_ && is_killed(state) && has_executed_program(process_).value_or(false);
  ProcessInformation information{.mask = kExitInformationMask};
  const bool is_reaped =
      ::ioctl(process_descriptor_.get(), kGetProcessInformation, &information) == 0 &&
      (information.mask & kExitInformationMask) != 0;
  if (is_reaped) return classify_exit(information.exit_code);  // The id may have been reused.
  if (has_executed) record_execve();
  return has_executed ? ThreadState::kUnknown : state;
}

Task<std::shared_ptr<const ProcessProbe::Thread>> ProcessProbe::load_thread(pid_t thread) {
  const TimePoint now = co_await GetTime();
  if (now >= expiry_time_ || threads_.size() > kMaxThreadCount) {
    expiry_time_ = now + kCacheLifetime;
    auto expired = std::exchange(threads_, {});
    if (!expired.empty()) co_await RunUnlocked([&] { expired.clear(); });
  }
  if (const auto found = threads_.find(thread); found != threads_.end()) co_return found->second;
  const auto loaded = std::make_shared<Thread>();
  co_await RunUnlocked(
      [&] { *loaded = {read_process_id(thread), open_thread_file(thread, "statm")}; });
  threads_[thread] = loaded;
  co_return loaded;
}

Task<pid_t> ProcessProbe::get_process_id(pid_t thread) {
  if (thread == 0) co_return 0;
  co_return (co_await load_thread(thread))->process;
}

Task<ThreadState> ProcessProbe::get_state(pid_t thread) {
  ThreadState state = ThreadState::kUnknown;
  if (thread == 0) co_return state;
  const std::shared_ptr<const Thread> loaded = co_await load_thread(thread);
  co_await RunUnlocked([&] { state = read_state(thread, loaded->memory_statistics); });
  // After an `execve` in another thread, the descriptor may refer to the id's former owner.
  if (state == ThreadState::kUnknown) {
    co_await RunUnlocked([&] { state = read_thread_state(thread); });
  }
  co_return state;
}

}  // namespace mayfly
