#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

namespace mayfly {

class Executor;

/// The part of every coroutine's promise through which awaiters find the executor.
struct PromiseBase {
  Executor* executor = nullptr;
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

  bool await_ready() const noexcept { return false; }

  template <typename Promise>
  std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> awaiter) noexcept {
    handle_.promise().executor = awaiter.promise().executor;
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

}  // namespace mayfly
