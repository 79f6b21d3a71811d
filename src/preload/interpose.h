#pragma once

// The means for defining replacements of libc functions.

#include <dlfcn.h>

#include <atomic>

#include "client/call_scope.h"
#include "client/path_operations.h"

namespace mayfly::preload {

// The *64 functions are aliases, and the __xstat family has one layout.
static_assert(sizeof(long) == sizeof(int64_t), "the preload library needs a 64-bit platform");

/// The definition of a function that the preload library hides.
template <typename Function>
class NextFunction {
 public:
  explicit constexpr NextFunction(const char* name) : name_(name) {}

  Function* resolve_address() {
    if (address_ == nullptr) address_ = reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name_));
    return address_;
  }

  auto operator()(auto... arguments) { return resolve_address()(arguments...); }

 private:
  const char* name_;
  std::atomic<Function*> address_ = nullptr;
};

/// Calls `function` inside a `CallScope`, if `is_needed` and a scope is available.
void run_in_scope(bool is_needed, auto function) {
  if (!is_needed || !client::CallScope::is_available()) return;
  const client::CallScope scope;
  function();
}

/// Returns the result of `operation`, which is run as above, in libc's convention. If it is not
/// run or fails with `kUseMount`, returns `forward()` instead, which runs outside the scope.
template <typename Forward, typename Value = std::invoke_result_t<Forward>>
Value run_or_forward(bool is_needed, auto operation, Forward forward) {
  Value result = client::kUseMount;
  run_in_scope(is_needed, [&] { result = operation(); });
  if (result == client::kUseMount) return forward();
  if (result >= 0) return result;
  errno = static_cast<int>(-result);
  return -1;
}

}  // namespace mayfly::preload

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are types and parameter lists.

/// Starts the definition of `wrap_<name>`, which is exported as `name`, and defines `next_<name>`.
/// The C++ name keeps it free of the attributes in libc's headers, such as nonnull. `next_<name>`
/// is resolved at load time, because `dlsym` is not safe in a signal handler or after `vfork`.
#define MAYFLY_INTERPOSE(Value, name, ...)                                                 \
  static constinit NextFunction<Value(__VA_ARGS__)> next_##name{#name};                    \
  [[gnu::constructor]] static void resolve_##name() { next_##name.resolve_address(); }     \
  extern "C" [[gnu::visibility("default")]] Value wrap_##name(__VA_ARGS__) __asm__(#name); \
  Value wrap_##name(__VA_ARGS__)

/// Also exports the replacement of `target` as `name`.
#define MAYFLY_ALIAS(name, target)         \
  extern "C" [[gnu::visibility("default"), \
               gnu::alias(#target)]] decltype(wrap_##target) wrap_##name __asm__(#name)

// NOLINTEND(bugprone-macro-parentheses)
