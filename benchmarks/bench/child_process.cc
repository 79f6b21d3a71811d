#include "bench/child_process.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

namespace mayfly::bench {

Result<ChildProcess> ChildProcess::start(const std::function<int()>& function) {
  const pid_t parent_pid = ::getpid();
  const pid_t pid = ::fork();
  if (pid < 0) return make_system_error(errno, "fork");
  if (pid > 0) return ChildProcess(pid);

  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  // The parent may have died before the prctl call.
  std::_Exit(::getppid() == parent_pid ? function() : EXIT_FAILURE);
}

Result<ChildProcess> ChildProcess::start_shell(const std::string& command) {
  return start([&] {
    ::dup2(STDERR_FILENO, STDOUT_FILENO);
    ::execl("/bin/sh", "sh", "-c", command.c_str(), nullptr);
    return EXIT_FAILURE;
  });
}

ChildProcess::~ChildProcess() {
  if (pid_ != 0) ::kill(pid_, SIGKILL);
}

Status ChildProcess::wait_for_exit() {
  MAYFLY_CHECK(pid_ != 0);
  int status = 0;
  if (::waitpid(std::exchange(pid_, 0), &status, 0) < 0) return make_system_error(errno, "waitpid");
  if (WIFSIGNALED(status)) return make_error(EIO, "was killed by signal {}", WTERMSIG(status));
  if (WEXITSTATUS(status) != 0)
    return make_error(EIO, "exited with status {}", WEXITSTATUS(status));
  return {};
}

}  // namespace mayfly::bench
