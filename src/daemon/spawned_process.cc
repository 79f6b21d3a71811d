#include "daemon/spawned_process.h"

#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

namespace mayfly {

Result<SpawnedProcess> SpawnedProcess::start(const CommandLine& command,
                                             const SpawnOptions& options) {
  std::vector<char*> arguments;
  for (const std::string& word : command) arguments.push_back(const_cast<char*>(word.c_str()));
  arguments.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  if (options.output_descriptor >= 0) {
    ::posix_spawn_file_actions_adddup2(&actions, options.output_descriptor, STDOUT_FILENO);
    ::posix_spawn_file_actions_adddup2(&actions, options.output_descriptor, STDERR_FILENO);
  }
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  sigset_t no_signals;
  ::sigemptyset(&no_signals);
  ::posix_spawnattr_setsigmask(&attributes, &no_signals);
  ::posix_spawnattr_setflags(
      &attributes, POSIX_SPAWN_SETSIGMASK | (options.has_own_group ? POSIX_SPAWN_SETPGROUP : 0));

  pid_t pid = 0;
  const int code =
      ::posix_spawnp(&pid, arguments.front(), &actions, &attributes, arguments.data(), environ);
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  if (code != 0) return make_system_error(code, "cannot run " + command.front());
  return SpawnedProcess(pid, options.has_own_group);
}

bool SpawnedProcess::has_exited() {
  int status = 0;
  if (!exit_code_ && ::waitpid(pid_, &status, WNOHANG) == pid_) {
    exit_code_ = WIFSIGNALED(status) ? get_signal_exit_code(WTERMSIG(status)) : WEXITSTATUS(status);
  }
  return exit_code_.has_value();
}

void SpawnedProcess::send_signal(int number) const {
  if (exit_code_) return;
  ::kill(get_signal_target(), number);
  ::kill(get_signal_target(), SIGCONT);
}

}  // namespace mayfly
