#include "client/library/call_scope.h"

#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <initializer_list>

namespace mayfly::client {
namespace {

std::atomic<pid_t> owner_process = 0;

// Other TLS models may call malloc at the first access.
[[gnu::tls_model("initial-exec")]] thread_local CallScope* current_scope = nullptr;

}  // namespace

bool CallScope::is_available() { return current_scope == nullptr && ::getpid() == owner_process; }

void CallScope::adopt_process() { owner_process = ::getpid(); }

void CallScope::deliver_unhandled_signals() {
  sigset_t signals;
  ::sigpending(&signals);
  for (int number = 1; number < NSIG; ++number) {
    struct sigaction action = {};
    if (::sigismember(&signals, number) == 1 &&
        (::sigismember(&current_scope->saved_mask_, number) == 1 ||
         ::sigaction(number, nullptr, &action) != 0 || action.sa_handler != SIG_DFL)) {
      ::sigdelset(&signals, number);
    }
  }
  sigset_t mask;
  ::pthread_sigmask(SIG_UNBLOCK, &signals, &mask);
  ::pthread_sigmask(SIG_SETMASK, &mask, nullptr);
}

CallScope::CallScope() : outer_scope_(current_scope), saved_errno_(errno) {
  sigset_t signals;
  ::sigfillset(&signals);
  // The kernel kills a process that blocks the signal of its own fault.
  for (const int number : {SIGSEGV, SIGBUS, SIGSYS, SIGTRAP}) ::sigdelset(&signals, number);
  ::pthread_sigmask(SIG_BLOCK, &signals, &saved_mask_);
  ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &saved_cancel_state_);
  current_scope = this;
}

CallScope::~CallScope() {
  current_scope = outer_scope_;
  errno = saved_errno_;
  ::pthread_setcancelstate(saved_cancel_state_, nullptr);
  ::pthread_sigmask(SIG_SETMASK, &saved_mask_, nullptr);
}

}  // namespace mayfly::client
