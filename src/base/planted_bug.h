#pragma once

#include <string_view>

namespace mayfly {

#ifdef MAYFLY_OMIT_TEST_HOOKS

inline constexpr std::string_view planted_bug;

constexpr bool is_bug_planted(std::string_view /*name*/) { return false; }

#else

/// The name of the protocol rule that the current thread omits. Only tests set it, to prove that
/// their checks fail without the rule. It needs the CMake option MAYFLY_TEST_HOOKS.
inline thread_local std::string_view planted_bug;

/// Returns whether a test has disabled the rule `name`.
inline bool is_bug_planted(std::string_view name) { return planted_bug == name; }

#endif

}  // namespace mayfly
