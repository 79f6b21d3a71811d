#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

namespace mayfly {

class Executor;

/// The application process on whose behalf a task runs. The default value is the daemon itself.
struct CallingProcess {
  int id = 0;  ///< Of the process or one of its threads.
  /// `getsid`, or a test's substitute. It is a system call, so only slow paths use it.
  int (*get_session_id)(int id) = nullptr;

  bool is_application() const { return id != 0; }

  /// Returns nothing for the daemon, and for a process that has exited.
  std::optional<int> find_session() const {
    const int session = is_application() ? get_session_id(id) : -1;
    return session < 0 ? std::nullopt : std::optional(session);
  }
};

/// The part of every coroutine's promise that a task inherits from its awaiter.
struct PromiseBase {
  Executor* executor = nullptr;
  CallingProcess process;
  std::coroutine_handle<> continuation;

  std::suspend_always initial_suspend() noexcept { return {}; }
  void unhandled_exception() noexcept { std::terminate(); }
};

template <typename T>
struct ValuePromise : PromiseBase {
  std::optional<T> result;

  void return_value(T value) { result.emplace(std::move(value)); }
  T take_result() { return std::move(*result); }
};

template <>
struct ValuePromise<void> : PromiseBase {
  void return_void() {}
  void take_result() {}
};

/// A coroutine that starts when it is awaited or passed to `Executor::spawn`, and runs on the
/// executor of its awaiter. It is never cancelled, apart from `Executor::destroy_tasks`.
///
/// Reference parameters are safe when the caller awaits the task in the calling expression.
/// A spawned task must take its parameters by value, and must not be a capturing lambda.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : ValuePromise<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        return handle.promise().continuation;
      }
    };

    Task get_return_object() {
      return Task(std::coroutine_handle<promise_type>::from_promise(*this));
    }
    FinalAwaiter final_suspend() noexcept { return {}; }
  };
  using Value = T;

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  /// Makes this task and the tasks that it awaits, but not those that it spawns, run for `process`.
  Task bind_process(CallingProcess process) && {
    handle_.promise().process = process;
    return std::move(*this);
  }

  bool await_ready() const noexcept { return false; }

  template <typename Promise>
  std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> awaiter) noexcept {
    handle_.promise().executor = awaiter.promise().executor;
    CallingProcess& process = handle_.promise().process;
    if (process.get_session_id == nullptr) process = awaiter.promise().process;
    handle_.promise().continuation = awaiter;
    return handle_;
  }

  T await_resume() { return handle_.promise().take_result(); }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

/// `co_await CurrentExecutor()` yields the executor of the calling task without suspending it.
class CurrentExecutor : public std::suspend_always {
 public:
  template <typename Promise>
  bool await_suspend(std::coroutine_handle<Promise> handle) noexcept {
    executor_ = handle.promise().executor;
    return false;
  }
  Executor& await_resume() const noexcept { return *executor_; }

 private:
  Executor* executor_ = nullptr;
};

/// `co_await CurrentProcess()` yields the `CallingProcess` of the task without suspending it.
class CurrentProcess : public std::suspend_always {
 public:
  template <typename Promise>
  bool await_suspend(std::coroutine_handle<Promise> handle) noexcept {
    process_ = handle.promise().process;
    return false;
  }
  CallingProcess await_resume() const noexcept { return process_; }

 private:
  CallingProcess process_;
};

}  // namespace mayfly
