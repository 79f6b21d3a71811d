#pragma once

// Reaches the functions that the preload library hides, in every glibc from 2.28 on.

#include <atomic>
#include <cerrno>
#include <type_traits>

namespace mayfly::preload {

/// Returns the definition of `name` that follows the library's, or null. A function whose versions
/// differ needs `version`: before glibc 2.36, `dlsym(RTLD_NEXT)` returns the oldest.
void* find_next_symbol(const char* name, const char* version = nullptr);

template <typename Function>
class NextFunction {
 public:
  explicit constexpr NextFunction(const char* name, const char* version = nullptr)
      : name_(name), version_(version) {}

  /// Returns null if libc is too old to have the function. A program can call the replacement even
  /// then, after it has probed for the function with `dlsym` or a weak reference.
  Function* resolve_address() {
    if (!is_resolved_) {
      address_ = reinterpret_cast<Function*>(find_next_symbol(name_, version_));
      is_resolved_ = true;
    }
    return address_;
  }

  bool is_defined() { return resolve_address() != nullptr; }

  /// A missing function that returns an integer fails with ENOSYS.
  template <typename... Arguments, typename Value = std::invoke_result_t<Function*, Arguments...>>
  Value operator()(Arguments... arguments) {
    Function* const function = resolve_address();
    if constexpr (std::is_integral_v<Value>) {
      if (function == nullptr) {
        errno = ENOSYS;
        return -1;
      }
    }
    return function(arguments...);
  }

 private:
  const char* name_;
  const char* version_;
  std::atomic<Function*> address_ = nullptr;
  std::atomic<bool> is_resolved_ = false;
};

inline constinit NextFunction<long(long, ...)> libc_syscall{"syscall"};

/// Makes a system call for which libc may lack a function.
int call_kernel(long number, auto... arguments) {
  return static_cast<int>(libc_syscall(number, arguments...));
}

}  // namespace mayfly::preload
