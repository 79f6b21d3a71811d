#include "staging/transfer/path_filter.h"

#include <fnmatch.h>

#include <algorithm>

#include "base/units.h"
#include "staging/transfer/checksum.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

/// Every call of a job carries the rules.
constexpr size_t kMaxRuleBytes = 64 * kKiB;

/// Returns the length of the element at the start of `pattern` that matches one character.
size_t measure_element(std::string_view pattern) {
  if (pattern.starts_with('\\')) return std::min<size_t>(2, pattern.size());
  if (!pattern.starts_with('[')) return 1;
  const size_t first_index = pattern.starts_with("[!") || pattern.starts_with("[^") ? 2 : 1;
  for (size_t index = first_index; index < pattern.size(); ++index) {
    if (pattern[index] == ']' && index != first_index) return index + 1;
    if (pattern[index] == '\\') {
      ++index;
    } else if (pattern.substr(index).starts_with("[:")) {
      if (const size_t end = pattern.find(":]", index); end != std::string_view::npos)
        index = end + 1;
    }
  }
  return pattern.size();
}

bool match_element(std::string_view element, char character) {
  if (element.starts_with('\\')) return element.size() == 2 && element[1] == character;
  if (element == "?") return character != '/';
  if (!element.starts_with('[')) return element[0] == character;
  return ::fnmatch(std::string(element).c_str(), std::string(1, character).c_str(), FNM_PATHNAME) ==
         0;
}

/// Returns whether `pattern` matches all of `path` or, unless `is_anchored`, its last components.
/// `fnmatch` lacks "**", and backtracking over several of those would take exponential time.
bool match_wildcards(std::string_view pattern, std::string_view path, bool is_anchored) {
  // Element `i` tells whether the consumed part of the pattern can end before `path[i]`.
  std::vector<bool> can_end(path.size() + 1, true);
  for (size_t index = 0; index < path.size(); ++index) {
    can_end[index + 1] = !is_anchored && path[index] == '/';
  }
  while (!pattern.empty()) {
    const size_t star_count = std::min(pattern.find_first_not_of('*'), pattern.size());
    const auto element = pattern.substr(0, star_count > 0 ? star_count : measure_element(pattern));
    pattern.remove_prefix(element.size());
    if (star_count > 0) {
      for (size_t index = 0; index < path.size(); ++index) {
        if (can_end[index] && (star_count > 1 || path[index] != '/')) can_end[index + 1] = true;
      }
      continue;
    }
    for (size_t index = path.size(); index > 0; --index) {
      can_end[index] = can_end[index - 1] && match_element(element, path[index - 1]);
    }
    can_end[0] = false;
  }
  return can_end.back();
}

bool match_pattern(std::string_view pattern, std::string_view path, bool is_directory) {
  if (pattern.size() > 1 && pattern.ends_with('/')) {
    if (!is_directory) return false;
    pattern.remove_suffix(1);
  }
  const bool is_anchored = pattern.starts_with('/');
  if (is_anchored) pattern.remove_prefix(1);
  // Without a wildcard, a backslash is an ordinary character.
  if (pattern.find_first_of("*?[") == std::string_view::npos) {
    return path == pattern || (!is_anchored && path.ends_with(pattern) &&
                               path[path.size() - pattern.size() - 1] == '/');
  }
  // "**/name" also matches at the top, and "name/***" also matches the directory itself.
  const std::string text =
      fmt::format("{}{}{}", !is_anchored && pattern.starts_with("**") ? "/" : "", path,
                  is_directory && pattern.ends_with("***") ? "/" : "");
  return match_wildcards(pattern, text, is_anchored);
}

bool match_rules(const std::vector<PathFilter::Rule>& rules, std::string_view path,
                 bool is_directory) {
  const auto rule = std::ranges::find_if(rules, [&](const PathFilter::Rule& rule) {
    return match_pattern(rule.pattern, path, is_directory);
  });
  return rule != rules.end() && !rule->is_include;
}

/// Returns whether the rules of `subtree` select `path` and everything below it.
bool is_selected(const PathFilter::Subtree& subtree, std::string_view path, bool is_directory) {
  if (path == subtree.path || !is_path_within(path, subtree.path)) return false;
  const std::string file = strip_directory(path, subtree.path);
  if (is_directory) return !subtree.has_unselected_entries;
  for (std::string entry = file; !entry.empty(); entry = get_parent_path(entry)) {
    if (match_rules(subtree.rules, entry, entry != file)) return false;
  }
  return true;
}

}  // namespace

Status PathFilter::add_rule(bool is_include, std::string_view text) {
  if (text == "!") {
    rules.clear();
    return {};
  }
  if (text.starts_with("+ ") || text.starts_with("- ")) {
    is_include = text.front() == '+';
    text.remove_prefix(2);
  }
  if (text.starts_with("./")) {
    return make_error(EINVAL, "the pattern {:?} matches no path; write {:?}", text, text.substr(1));
  }
  if (!text.empty()) rules.push_back({is_include, std::string(text)});
  size_t byte_count = 0;
  for (const Rule& rule : rules) byte_count += sizeof(rule) + rule.pattern.size();
  if (byte_count <= kMaxRuleBytes) return {};
  return make_error(EINVAL, "{} patterns exceed the limit of {} KiB; list paths with --files-from",
                    rules.size(), kMaxRuleBytes / kKiB);
}

std::string PathFilter::compute_digest() const {
  std::string text;
  for (const Rule& rule : rules) {
    text += fmt::format("{:d}{}{}", rule.is_include, rule.pattern, '\0');
  }
  return fmt::format("{:016x}", compute_crc64(text));
}

bool PathFilter::is_excluded(std::string_view path, bool is_directory) const {
  if (std::ranges::count(excluded_paths, path) != 0) return true;
  return match_rules(rules, path, is_directory) ||
         std::ranges::any_of(excluded_subtrees, [&](const Subtree& subtree) {
           return is_selected(subtree, path, is_directory);
         });
}

bool PathFilter::excludes_file(std::string_view path) const {
  for (std::string entry(path); !entry.empty(); entry = get_parent_path(entry)) {
    if (is_excluded(entry, entry != path)) return true;
  }
  return false;
}

}  // namespace mayfly
