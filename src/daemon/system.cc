#include "daemon/system.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <sstream>
#include <thread>
#include <vector>

#include <absl/strings/ascii.h>

#include "base/page_arena.h"
#include "frontend/fuse/inspection/descriptor_table.h"

namespace mayfly {
namespace {

constexpr size_t kMaxMessageBytes = 64 * kKiB;

sigset_t block_signals(const std::vector<int>& numbers) {
  const sigset_t signals = make_signal_set(numbers);
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

std::vector<int> get_termination_signals() {
  // A blocked signal is queued even if it is ignored, which would defeat nohup.
  struct sigaction action = {};
  ::sigaction(SIGHUP, nullptr, &action);
  if (action.sa_handler == SIG_IGN) return {SIGTERM, SIGINT};
  return {SIGTERM, SIGINT, SIGHUP};
}

}  // namespace

std::string get_variable(const char* name) {
  const char* value = std::getenv(name);
  return value ? value : "";
}

Result<std::string> read_whole_file(const std::filesystem::path& path) {
  const std::ifstream file(path, std::ios::binary);
  if (!file) return make_system_error(errno, "cannot read " + path.string());
  std::ostringstream contents;
  contents << file.rdbuf();
  return std::move(contents).str();
}

std::string read_text_at(const FileDescriptor& file, off_t offset, size_t max_size) {
  std::string text(max_size, '\0');
  text.resize(std::max<ssize_t>(::pread(file.get(), text.data(), text.size(), offset), 0));
  absl::StripAsciiWhitespace(&text);
  return text;
}

Result<std::filesystem::path> get_executable_path() {
  std::error_code error;
  std::filesystem::path path = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) return make_system_error(error.value(), "cannot read /proc/self/exe");
  return path;
}

Status write_whole_text(const FileDescriptor& file, std::string_view text,
                        const std::filesystem::path& path) {
  const ssize_t size = file ? ::write(file.get(), text.data(), text.size()) : -1;
  if (size == std::ssize(text)) return {};
  return make_system_error(size < 0 ? errno : ENOSPC, "cannot write " + path.string());
}

bool poll_until(absl::FunctionRef<bool()> predicate, Duration timeout, Duration interval) {
  const TimePoint deadline = get_steady_time() + timeout;
  while (!predicate()) {
    if (get_steady_time() >= deadline) return false;
    std::this_thread::sleep_for(interval);
  }
  return true;
}

int wait_for_input(std::initializer_list<int> descriptors, TimePoint deadline) {
  std::vector<pollfd> entries;
  for (const int descriptor : descriptors) entries.push_back({descriptor, POLLIN});
  do {
    const Duration timeout = std::clamp<Duration>(deadline - get_steady_time(), 0s, 1h);
    const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
    if (::poll(entries.data(), entries.size(), static_cast<int>(timeout_ms)) > 0) {
      return std::ranges::find_if(entries, &pollfd::revents)->fd;
    }
  } while (get_steady_time() < deadline);
  return -1;
}

void detach_process(const char* process_name, int kept_descriptor) {
  ::setsid();
  ::prctl(PR_SET_NAME, process_name);
  close_other_descriptors({kept_descriptor});
  for (int stream = STDIN_FILENO; stream <= STDERR_FILENO; ++stream) ::open("/dev/null", O_RDWR);
}

Result<std::pair<MessagePipe, MessagePipe>> MessagePipe::create_pair() {
  std::array<int, 2> ends = {};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return make_system_error(errno, "cannot create a socket pair");
  }
  return std::pair(MessagePipe(ends[0]), MessagePipe(ends[1]));
}

void MessagePipe::send_message(std::string_view message) const {
  TEMP_FAILURE_RETRY(::send(socket_.get(), message.data(), message.size(), MSG_NOSIGNAL));
}

Result<std::string> MessagePipe::receive_message() const {
  std::string message(kMaxMessageBytes, '\0');
  const ssize_t size = TEMP_FAILURE_RETRY(::read(socket_.get(), message.data(), message.size()));
  if (size <= 0) return Error{EPIPE};
  message.resize(size);
  return message;
}

sigset_t make_signal_set(const std::vector<int>& numbers) {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int number : numbers) ::sigaddset(&signals, number);
  return signals;
}

std::vector<int> list_warning_signals() {
  std::vector<int> numbers = {SIGUSR1, SIGUSR2, SIGQUIT, SIGABRT, SIGALRM,  SIGVTALRM,
                              SIGPROF, SIGURG,  SIGIO,   SIGPWR,  SIGSTKFLT};
  // The kernel bypasses the handler of a blocked fault, and with it the sanitizer's report.
  if (!kIsSanitized) numbers.insert(numbers.end(), {SIGSEGV, SIGBUS, SIGFPE});
  numbers.insert(numbers.end(), {SIGILL, SIGTRAP, SIGSYS});
  for (int number = SIGRTMIN; number <= SIGRTMAX; ++number) numbers.push_back(number);
  return numbers;
}

void block_warning_signals() {
  block_signals(list_warning_signals());
  block_signals({SIGPIPE, SIGXFSZ, SIGXCPU});
}

void block_stop_signals() { block_signals({SIGTSTP, SIGTTIN, SIGTTOU}); }

std::bitset<NSIG> read_pending_signals(pid_t pid) {
  constexpr std::string_view kPendingField = "\nShdPnd:";
  const Result<std::string> text = read_whole_file(fmt::format("/proc/{}/status", pid));
  const size_t index = text ? text->find(kPendingField) : std::string::npos;
  if (index == std::string::npos) return {};
  return std::bitset<NSIG>(std::strtoull(&(*text)[index + kPendingField.size()], nullptr, 16)) << 1;
}

TerminationSignals::TerminationSignals() : BlockedSignals(get_termination_signals()) {
  block_warning_signals();
}

BlockedSignals::BlockedSignals(const std::vector<int>& numbers) {
  const sigset_t signals = block_signals(numbers);
  descriptor_.reset(::signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
  MAYFLY_CHECK(descriptor_.get() >= 0);
}

bool BlockedSignals::is_pending() const {
  return wait_for_input({descriptor_.get()}, get_steady_time()) >= 0;
}

int BlockedSignals::take_signal() const {
  signalfd_siginfo information = {};
  if (::read(descriptor_.get(), &information, sizeof(information)) <= 0) return 0;
  return static_cast<int>(information.ssi_signo);
}

}  // namespace mayfly
