#pragma once

#include <string_view>

namespace mayfly {

/// The name of the protocol rule that the current thread omits. Only tests set it, to prove that
/// their checks fail without the rule; no option or environment variable of the daemon does.
inline thread_local std::string_view planted_bug;

/// Returns whether a test has disabled the rule `name`.
inline bool is_bug_planted(std::string_view name) { return planted_bug == name; }

}  // namespace mayfly
