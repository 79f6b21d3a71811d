#pragma once

// The fields that the JSON Lines formats in the archive have in common. The readers fail with
// EINVAL and name the field.

#include <string>
#include <string_view>

#include <nlohmann/json.hpp>

#include "staging/archive/archive.h"

namespace mayfly::staging {

using Json = nlohmann::ordered_json;

/// Returns one line, with U+FFFD for bytes that are not UTF-8.
std::string dump_json(const Json& value);

/// Parses an object of the format `version`, and drops its nested values.
Result<Json> parse_object(std::string_view text, uint64_t version);

Error make_field_error(const Json& object, const std::string& key, std::string_view expected);

Result<std::string> get_string(const Json& object, const std::string& key);

template <std::integral Integer>
Status read_integer(const Json& object, const std::string& key, Integer& value) {
  const auto found = object.find(key);
  if (found == object.end() || !found->is_number_integer()) {
    return make_field_error(object, key, "an integer");
  }
  value = found->get<Integer>();
  return {};
}

/// Adds the field `key`_base64 too if `path` is not UTF-8.
void set_path(Json& object, const std::string& key, const std::string& path);
Result<std::string> get_path(const Json& object, const std::string& key);

/// The empty path is written as ".". The reader refuses a path that leaves its base directory.
void set_relative_path(Json& object, const std::string& key, const std::string& path);
Result<std::string> get_relative_path(const Json& object, const std::string& key);

void set_type(Json& object, EntryType type);
Result<EntryType> get_type(const Json& object);

std::string format_checksum(uint64_t checksum);
Result<uint64_t> get_checksum(const Json& object, const std::string& key);

/// Returns an empty string if the field is absent or null.
Result<std::string> get_sha256(const Json& object);

}  // namespace mayfly::staging
