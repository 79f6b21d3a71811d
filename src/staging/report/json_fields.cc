#include "staging/report/json_fields.h"

#include <algorithm>
#include <array>
#include <charconv>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

namespace mayfly::staging {
namespace {

constexpr std::string_view kChecksumPrefix = "crc64-xz:";
constexpr std::array<std::string_view, 4> kTypeNames = {"file", "directory", "symlink", "other"};

}  // namespace

std::string dump_json(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

Result<Json> parse_object(std::string_view text, uint64_t version) {
  // No field has nested values, and copying or printing deep ones would overflow the stack.
  const auto is_kept = [](int depth, Json::parse_event_t, Json&) { return depth <= 1; };
  Json object = Json::parse(text, is_kept, /*allow_exceptions=*/false);
  if (!object.is_object()) return Error{EINVAL, "expected one complete JSON object in UTF-8"};
  if (object.value("version", Json()) != version) {
    return make_field_error(object, "version", std::to_string(version));
  }
  return object;
}

Error make_field_error(const Json& object, const std::string& key, std::string_view expected) {
  return make_error(EINVAL, "field \"{}\" is {}, expected {}", key,
                    object.contains(key) ? dump_json(object[key]) : "missing", expected);
}

Result<std::string> get_string(const Json& object, const std::string& key) {
  const Json value = object.value(key, Json());
  if (!value.is_string()) return make_field_error(object, key, "a string");
  return value.get<std::string>();
}

void set_path(Json& object, const std::string& key, const std::string& path) {
  const Json value = path;
  object[key] = value;
  const bool is_utf8 =
      std::ranges::all_of(path, absl::ascii_isascii) ||
      dump_json(value) == value.dump(-1, ' ', false, Json::error_handler_t::ignore);
  if (!is_utf8) object[key + "_base64"] = absl::Base64Escape(path);
}

Result<std::string> get_path(const Json& object, const std::string& key) {
  ASSIGN_OR_RETURN(std::string path, get_string(object, key));
  if (const std::string exact_key = key + "_base64"; object.contains(exact_key)) {
    ASSIGN_OR_RETURN(const std::string encoded, get_string(object, exact_key));
    if (!absl::Base64Unescape(encoded, &path)) return make_field_error(object, exact_key, "Base64");
  }
  if (path.empty() || path.find('\0') != std::string::npos) {
    return make_field_error(object, key, "a path");
  }
  return path;
}

void set_relative_path(Json& object, const std::string& key, const std::string& path) {
  set_path(object, key, path.empty() ? "." : path);
}

Result<std::string> get_relative_path(const Json& object, const std::string& key) {
  ASSIGN_OR_RETURN(std::string path, get_path(object, key));
  if (path.starts_with('/') || absl::StrContains("/" + path + "/", "/../")) {
    return make_field_error(object, key, "a relative path without \"..\"");
  }
  return path == "." ? "" : path;
}

void set_type(Json& object, EntryType type) {
  object["type"] = kTypeNames.at(static_cast<size_t>(type));
}

Result<EntryType> get_type(const Json& object) {
  ASSIGN_OR_RETURN(const std::string name, get_string(object, "type"));
  const auto* found = std::ranges::find(kTypeNames, name);
  if (found == kTypeNames.end()) {
    return make_field_error(object, "type", fmt::format("one of {}", fmt::join(kTypeNames, ", ")));
  }
  return static_cast<EntryType>(found - kTypeNames.begin());
}

std::string format_checksum(uint64_t checksum) {
  return fmt::format("{}{:016x}", kChecksumPrefix, checksum);
}

Result<uint64_t> get_checksum(const Json& object, const std::string& key) {
  ASSIGN_OR_RETURN(const std::string text, get_string(object, key));
  uint64_t checksum = 0;
  const char* end = text.data() + text.size();
  if (!text.starts_with(kChecksumPrefix) || text.size() != kChecksumPrefix.size() + 16 ||
      std::from_chars(text.data() + kChecksumPrefix.size(), end, checksum, 16).ptr != end) {
    return make_field_error(object, key,
                            fmt::format("{} and 16 hexadecimal digits", kChecksumPrefix));
  }
  return checksum;
}

Result<std::string> get_sha256(const Json& object) {
  if (object.value("sha256", Json()).is_null()) return "";
  ASSIGN_OR_RETURN(std::string text, get_string(object, "sha256"));
  if (text.size() == 64 && std::ranges::all_of(text, absl::ascii_isxdigit)) return text;
  return make_field_error(object, "sha256", "64 hexadecimal digits");
}

}  // namespace mayfly::staging
