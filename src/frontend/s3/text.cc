#include "frontend/s3/text.h"

#include <charconv>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <boost/locale/encoding_utf.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

namespace mayfly::s3 {
namespace {

/// Debian builds Abseil with a string view type of its own.
absl::string_view to_absl(std::string_view text) { return {text.data(), text.size()}; }

}  // namespace

int64_t to_unix_seconds(int64_t time_ns) {
  return absl::ToUnixSeconds(absl::FromUnixNanos(time_ns));
}

std::string format_time(const char* format, int64_t time_ns) {
  return absl::FormatTime(format, absl::FromUnixNanos(time_ns), absl::UTCTimeZone());
}

std::optional<int64_t> parse_time(const char* format, std::string_view text) {
  absl::Time time;
  if (!absl::ParseTime(format, to_absl(text), &time, nullptr)) return std::nullopt;
  return absl::ToUnixSeconds(time);
}

std::optional<uint64_t> parse_unsigned(std::string_view text, int base) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value, base);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return value;
}

std::string encode_uri_component(std::string_view text) {
  return boost::urls::encode(text, boost::urls::unreserved_chars);
}

std::string encode_uri_path(std::string_view text) {
  return boost::urls::encode(text, boost::urls::unreserved_chars + '/');
}

std::string encode_hex(std::string_view bytes) { return absl::BytesToHexString(to_absl(bytes)); }

std::string decode_hex(std::string_view text) { return absl::HexStringToBytes(to_absl(text)); }

std::string encode_base64(std::string_view bytes) { return absl::Base64Escape(to_absl(bytes)); }

std::optional<std::string> decode_base64(std::string_view text) {
  std::string bytes;
  if (!absl::Base64Unescape(to_absl(text), &bytes)) return std::nullopt;
  return bytes;
}

std::string to_lower_case(std::string_view text) { return absl::AsciiStrToLower(to_absl(text)); }

std::string remove_invalid_utf8(std::string_view text) {
  return boost::locale::conv::utf_to_utf<char>(text.data(), text.data() + text.size());
}

std::string_view trim_characters(std::string_view text, std::string_view characters) {
  const size_t begin = text.find_first_not_of(characters);
  if (begin == std::string_view::npos) return {};
  return text.substr(begin, text.find_last_not_of(characters) + 1 - begin);
}

std::vector<std::string_view> split_text(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  for (const absl::string_view part : absl::StrSplit(to_absl(text), separator)) {
    parts.emplace_back(part.data(), part.size());
  }
  return parts;
}

std::pair<std::string_view, std::string_view> split_pair(std::string_view text, char separator) {
  const size_t index = text.find(separator);
  if (index == std::string_view::npos) return {text, {}};
  return {text.substr(0, index), text.substr(index + 1)};
}

}  // namespace mayfly::s3
