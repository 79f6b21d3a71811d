#pragma once

#include <algorithm>
#include <string_view>

namespace mayfly::ipc {

/// Removes the first token of `text`, with the separators before it, and returns it. The result is
/// empty if only separators remain.
constexpr std::string_view take_token(std::string_view& text, char separator) {
  text.remove_prefix(std::min(text.find_first_not_of(separator), text.size()));
  const std::string_view token(text.begin(), std::ranges::find(text, separator));
  text.remove_prefix(token.size());
  return token;
}

/// Afterwards `path` is empty or starts with a slash.
constexpr std::string_view take_component(std::string_view& path) { return take_token(path, '/'); }

}  // namespace mayfly::ipc
