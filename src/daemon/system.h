#pragma once

// Blocking helpers for the processes that run no executor.

#include <bitset>
#include <csignal>
#include <filesystem>
#include <initializer_list>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "base/units.h"

namespace mayfly {

inline TimePoint get_steady_time() { return std::chrono::steady_clock::now(); }

/// Returns the value of an environment variable, or an empty string.
std::string get_variable(const char* name);

Result<std::string> read_whole_file(const std::filesystem::path& path);

/// Returns at most `max_size` bytes from `offset` on, without whitespace at the ends. An error
/// gives an empty string.
std::string read_text_at(const FileDescriptor& file, off_t offset, size_t max_size);

Result<std::filesystem::path> get_executable_path();

/// Writes `text` with one call to `file`, the result of an attempt just made to open `path`.
Status write_whole_text(const FileDescriptor& file, std::string_view text,
                        const std::filesystem::path& path);

/// Evaluates `predicate` at each `interval`. Returns false if `timeout` passes first.
bool poll_until(absl::FunctionRef<bool()> predicate, Duration timeout, Duration interval = 3ms);

/// Returns the first of `descriptors` that is readable or closed, or -1 at `deadline`.
int wait_for_input(std::initializer_list<int> descriptors, TimePoint deadline = kNoDeadline);

/// Starts a new session, and replaces the standard streams with /dev/null. Closes all other
/// descriptors except `kept_descriptor`, so that no reader of an inherited pipe waits for the
/// caller.
void detach_process(const char* process_name, int kept_descriptor);

/// One end of an unnamed local socket between a process and its forked child.
class MessagePipe {
 public:
  static Result<std::pair<MessagePipe, MessagePipe>> create_pair();

  int get_descriptor() const { return socket_.get(); }
  void close() { socket_.reset(); }

  /// `message` must not be empty. It is dropped if the other end is closed.
  void send_message(std::string_view message) const;

  /// Blocks for the next message. Returns EPIPE once the other end is closed.
  Result<std::string> receive_message() const;

 private:
  explicit MessagePipe(int socket) : socket_(socket) {}

  FileDescriptor socket_;
};

sigset_t make_signal_set(const std::vector<int>& numbers);

/// Returns the signals with which a scheduler may warn the processes of a job: all except SIGKILL
/// and those of termination, job control, children, terminals, closed pipes and resource limits.
std::vector<int> list_warning_signals();

/// Blocks those signals, and the ones of closed pipes and resource limits, so that calls fail with
/// an error instead. A fault or `abort` still ends the process. Forked children inherit the mask,
/// but programs that `execute_program` starts do not.
void block_warning_signals();

/// Blocks the signals of job control that a process can catch, such as SIGTSTP.
void block_stop_signals();

/// Returns the signals that are pending for the process `pid` as a whole, indexed by number.
std::bitset<NSIG> read_pending_signals(pid_t pid);

/// Blocks signals, and delivers them through a descriptor. They must be blocked in all threads, and
/// stay blocked after its destruction, so that none interrupts a teardown.
class BlockedSignals {
 public:
  explicit BlockedSignals(const std::vector<int>& numbers);

  /// Is readable while a signal is pending.
  int get_descriptor() const { return descriptor_.get(); }
  bool is_pending() const;

  /// Consumes a pending signal and returns its number, or returns 0.
  int take_signal() const;

 private:
  FileDescriptor descriptor_;
};

/// SIGTERM, SIGINT and SIGHUP. Create it before any thread. It also calls `block_warning_signals`.
class TerminationSignals : public BlockedSignals {
 public:
  TerminationSignals();
};

}  // namespace mayfly
