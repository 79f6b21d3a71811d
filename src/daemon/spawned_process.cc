#include "daemon/spawned_process.h"

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "daemon/system.h"

namespace mayfly {
namespace {

constexpr int kExitNotExecutable = 126;
constexpr int kExitNotFound = 127;

pid_t get_signal_target(pid_t pid, const SpawnOptions& options) {
  return options.has_own_group ? -pid : pid;
}

}  // namespace

void execute_program(const CommandLine& command, const SpawnOptions& options) {
  std::vector<char*> arguments;
  for (const std::string& word : command) arguments.push_back(const_cast<char*>(word.c_str()));
  arguments.push_back(nullptr);
  if (options.output_descriptor >= 0) {
    ::dup2(options.output_descriptor, STDOUT_FILENO);
    ::dup2(options.output_descriptor, STDERR_FILENO);
  }
  if (options.has_own_group) ::setpgid(0, 0);
  if (options.before_exec) options.before_exec(get_signal_target(::getpid(), options));
  const sigset_t mask = make_signal_set(options.blocked_signals);
  ::sigprocmask(SIG_SETMASK, &mask, nullptr);
  ::execvp(arguments.front(), arguments.data());
  const Error error = make_system_error(errno, arguments.front());
  ::dprintf(STDERR_FILENO, "mayfly: cannot run %s\n", error.message.c_str());
  ::_exit(error.code == ENOENT ? kExitNotFound : kExitNotExecutable);
}

Result<SpawnedProcess> SpawnedProcess::start(const CommandLine& command,
                                             const SpawnOptions& options) {
  const pid_t pid = ::fork();
  if (pid < 0) return make_system_error(errno, "cannot fork to run " + command.front());
  if (pid == 0) execute_program(command, options);
  if (options.has_own_group) ::setpgid(pid, pid);  // The child may not have run yet.
  return SpawnedProcess(pid, get_signal_target(pid, options));
}

bool SpawnedProcess::has_exited() { return reap_process(WNOHANG); }

bool SpawnedProcess::reap_process(int wait_flags) {
  int status = 0;
  if (!exit_code_ && TEMP_FAILURE_RETRY(::waitpid(pid_, &status, wait_flags)) == pid_) {
    was_killed_ = WIFSIGNALED(status);
    exit_code_ = was_killed_ ? get_signal_exit_code(WTERMSIG(status)) : WEXITSTATUS(status);
  }
  return exit_code_.has_value();
}

int SpawnedProcess::kill_and_wait() {
  send_signal_to_leader(SIGKILL);
  return wait_for_exit();
}

int SpawnedProcess::wait_for_exit() {
  MAYFLY_CHECK(reap_process(0));
  return get_exit_code();
}

bool SpawnedProcess::has_group_members() const {
  return signal_target_ < 0 && ::kill(signal_target_, 0) == 0;
}

void SpawnedProcess::send_signal_to_leader(int number) const {
  if (!exit_code_) ::kill(pid_, number);
}

void SpawnedProcess::send_signal(int number) const {
  if (exit_code_ && !has_group_members()) return;
  ::kill(signal_target_, number);
  ::kill(signal_target_, SIGCONT);
}

}  // namespace mayfly
