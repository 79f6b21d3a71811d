#pragma once

#include <cerrno>
#include <concepts>
#include <string>
#include <string_view>
#include <utility>
#include <variant>

#include <fmt/format.h>

#include "base/check.h"

namespace mayfly {

// Protocol error codes. They lie above every errno value and never reach an application.

/// No reply arrived. The request may or may not have been executed.
inline constexpr int kOutcomeUnknown = 1000;
/// The receiver does not serve the shard now. Send the same request to the current primary.
inline constexpr int kNotServing = 1001;
/// The sender's lease id has ended. The request was not executed and never will be.
inline constexpr int kLeaseEnded = 1002;
/// The request conflicted with another and had no effect. Start the operation again.
inline constexpr int kConflict = 1003;
/// The request had no effect for lack of space, which a migration may soon free. Send it again.
inline constexpr int kSpacePending = 1004;

struct Error {
  int code = EIO;  ///< An errno value or a protocol error code.
  std::string message;

  /// Returns `code`, or EIO for a protocol error code.
  int to_errno() const { return code >= kOutcomeUnknown ? EIO : code; }

  /// Returns `message`, or the standard description of `code` if `message` is empty.
  std::string to_string() const;
};

template <typename... Arguments>
Error make_error(int code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

/// Returns an error with the message "`context`: description of `code`".
Error make_system_error(int code, std::string_view context);

/// The value of a result or a reply that carries no data.
struct Empty {};

/// Either a value or an `Error`. Accessing the absent alternative aborts.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result() = default;
  Result(Error error) : state_(std::in_place_index<1>, std::move(error)) {}

  template <typename Value = T>
    requires(!std::same_as<std::remove_cvref_t<Value>, Result> && std::convertible_to<Value, T>)
  Result(Value&& value) : state_(std::in_place_index<0>, std::forward<Value>(value)) {}

  bool is_ok() const { return state_.index() == 0; }
  explicit operator bool() const { return is_ok(); }

  /// Returns the error's code, or 0 on success.
  int get_code() const { return is_ok() ? 0 : get_error().code; }

  const Error& get_error() const {
    MAYFLY_CHECK(!is_ok());
    return *std::get_if<1>(&state_);
  }

  const T& operator*() const& {
    MAYFLY_CHECK(is_ok());
    return *std::get_if<0>(&state_);
  }
  T& operator*() & { return const_cast<T&>(*std::as_const(*this)); }
  T&& operator*() && { return std::move(**this); }
  const T* operator->() const { return &**this; }
  T* operator->() { return &**this; }

 private:
  std::variant<T, Error> state_;
};

/// Success (the default value) or an `Error`.
using Status = Result<Empty>;

}  // namespace mayfly

#define MAYFLY_CONCAT_TOKENS(left, right) left##right
#define MAYFLY_CONCAT(left, right) MAYFLY_CONCAT_TOKENS(left, right)

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are keywords and declarations.
#define MAYFLY_PROPAGATE(keyword, ...)                               \
  do {                                                               \
    if (const auto& mayfly_result = (__VA_ARGS__); !mayfly_result) { \
      keyword mayfly_result.get_error();                             \
    }                                                                \
  } while (false)

#define MAYFLY_UNWRAP(keyword, result, target, ...) \
  auto result = (__VA_ARGS__);                      \
  if (!result) keyword result.get_error();          \
  target = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)

/// Return the error of a failed result from a function, or from a coroutine (CO_).
#define RETURN_IF_ERROR(...) MAYFLY_PROPAGATE(return, __VA_ARGS__)
#define CO_RETURN_IF_ERROR(...) MAYFLY_PROPAGATE(co_return, __VA_ARGS__)

/// As above; on success, move the value into `target`, which may be a declaration.
#define ASSIGN_OR_RETURN(target, ...) \
  MAYFLY_UNWRAP(return, MAYFLY_CONCAT(mayfly_result_, __LINE__), target, __VA_ARGS__)
#define CO_ASSIGN_OR_RETURN(target, ...) \
  MAYFLY_UNWRAP(co_return, MAYFLY_CONCAT(mayfly_result_, __LINE__), target, __VA_ARGS__)
