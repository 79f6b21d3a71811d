#pragma once

// The means for defining replacements of libc functions.

#include <dlfcn.h>

#include "client/library/call_scope.h"
#include "client/library/transfer.h"
#include "client/preload/next_function.h"

namespace mayfly::preload {

// The *64 functions are aliases, and the __xstat family has one layout.
static_assert(sizeof(long) == sizeof(int64_t), "the preload library needs a 64-bit platform");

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

/// Starts the definition of `wrap_<name>`, which is exported as `name`. The C++ name keeps it free
/// of the attributes in libc's headers, such as nonnull.
#define MAYFLY_EXPORT(Value, name, ...)                                                    \
  extern "C" [[gnu::visibility("default")]] Value wrap_##name(__VA_ARGS__) __asm__(#name); \
  Value wrap_##name(__VA_ARGS__)

/// Defines `next_<name>`. It is resolved at load time, because `dlsym` is not safe in a signal
/// handler or after `vfork`.
#define MAYFLY_DEFINE_NEXT(Function, name, symbol, version)              \
  static constinit NextFunction<Function> next_##name{#symbol, version}; \
  [[gnu::constructor]] static void resolve_##name() { next_##name.resolve_address(); }

/// Starts the definition of `wrap_<name>`, which replaces every version of `name`. `next_<name>` is
/// its `version`.
#define MAYFLY_INTERPOSE_ALL_VERSIONS(Value, name, version, ...) \
  MAYFLY_DEFINE_NEXT(Value(__VA_ARGS__), name, name, version)    \
  MAYFLY_EXPORT(Value, name, __VA_ARGS__)

/// As above, for a function whose versions are the same.
#define MAYFLY_INTERPOSE(Value, name, ...) \
  MAYFLY_INTERPOSE_ALL_VERSIONS(Value, name, nullptr, __VA_ARGS__)

/// Starts the definition of `wrap_<name>`, which replaces only `version` of `symbol`, and defines
/// `next_<name>`. `separator` is "@@" for the default version and "@" for others. exports.map must
/// have the version.
#define MAYFLY_INTERPOSE_VERSION(Value, name, symbol, separator, version, ...) \
  MAYFLY_DEFINE_NEXT(Value(__VA_ARGS__), name, symbol, version)                \
  __asm__(".symver wrap_" #name ", " #symbol separator version);               \
  extern "C" [[gnu::visibility("default")]] Value wrap_##name(__VA_ARGS__)

/// Also exports the replacement of `target` as `name`.
#define MAYFLY_ALIAS(name, target)         \
  extern "C" [[gnu::visibility("default"), \
               gnu::alias(#target)]] decltype(wrap_##target) wrap_##name __asm__(#name)

// NOLINTEND(bugprone-macro-parentheses)

#if __has_cpp_attribute(clang::musttail)
#define MAYFLY_TAIL_CALL [[clang::musttail]]
#else
#define MAYFLY_TAIL_CALL
#endif
