#pragma once

// The text formats of S3's headers and documents.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace mayfly::s3 {

inline constexpr const char* kHttpTimeFormat = "%a, %d %b %Y %H:%M:%S GMT";
/// Whole seconds, so that a listing agrees with Last-Modified.
inline constexpr const char* kXmlTimeFormat = "%Y-%m-%dT%H:%M:%S.000Z";
inline constexpr const char* kSignatureTimeFormat = "%E4Y%m%dT%H%M%SZ";

int64_t to_unix_seconds(int64_t time_ns);
std::string format_time(const char* format, int64_t time_ns);
/// Returns seconds since the Unix epoch.
std::optional<int64_t> parse_time(const char* format, std::string_view text);

/// Accepts nothing but digits.
std::optional<uint64_t> parse_unsigned(std::string_view text, int base = 10);

/// These escape everything but RFC 3986's unreserved characters and, in a path, slashes.
std::string encode_uri_component(std::string_view text);
std::string encode_uri_path(std::string_view text);

std::string encode_hex(std::string_view bytes);
/// `text` must be the result of `encode_hex`.
std::string decode_hex(std::string_view text);
std::string encode_base64(std::string_view bytes);
std::optional<std::string> decode_base64(std::string_view text);

constexpr bool is_control_character(char character) {
  return static_cast<uint8_t>(character) < ' ';
}
std::string to_lower_case(std::string_view text);
std::string remove_invalid_utf8(std::string_view text);
std::string_view trim_characters(std::string_view text, std::string_view characters = " \t");
std::vector<std::string_view> split_text(std::string_view text, char separator);
/// Splits at the first `separator`. Without one, the second part is empty.
std::pair<std::string_view, std::string_view> split_pair(std::string_view text, char separator);

}  // namespace mayfly::s3
