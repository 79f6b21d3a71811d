#include "frontend/s3/conditions.h"

#include <algorithm>

#include "frontend/s3/text.h"

namespace mayfly::s3 {

bool matches_etag(std::string_view list, const Object& object) {
  return list == "*" || std::ranges::any_of(split_text(list, ','), [&](std::string_view tag) {
           return trim_characters(tag, " \t\"") == object.metadata.etag;
         });
}

Status check_if_match(std::string_view list, const Object& object) {
  if (matches_etag(list, object)) return {};
  return make_error(kPreconditionFailed, "the ETag is {}, not {}", object.metadata.format_etag(),
                    list);
}

Result<bool> evaluate_read_conditions(const FieldMap& headers, const std::string& prefix,
                                      const Object& object) {
  const auto find_time = [&](const char* name) {
    const std::optional<std::string_view> text = headers.find_value(prefix + name);
    return text ? parse_time(kHttpTimeFormat, *text) : std::nullopt;
  };
  const int64_t mtime = to_unix_seconds(object.attributes.mtime_ns);
  if (const auto list = headers.find_value(prefix + "if-match")) {
    RETURN_IF_ERROR(check_if_match(*list, object));
  } else if (mtime > find_time("if-unmodified-since").value_or(mtime)) {
    return make_error(kPreconditionFailed, "the object was modified on {}",
                      format_time(kHttpTimeFormat, object.attributes.mtime_ns));
  }
  if (const auto list = headers.find_value(prefix + "if-none-match")) {
    return !matches_etag(*list, object);
  }
  const std::optional<int64_t> known_time = find_time("if-modified-since");
  return !known_time || mtime > *known_time;
}

Result<WriteConditions> parse_write_conditions(const FieldMap& headers) {
  const std::optional<std::string_view> if_none_match = headers.find_value("if-none-match");
  if (if_none_match.value_or("*") != "*") {
    return make_error(kNotImplemented, "If-None-Match of a write must be *, not {}",
                      *if_none_match);
  }
  return WriteConditions{if_none_match.has_value(), headers.find_value("if-match")};
}

Result<std::optional<ByteRange>> parse_range(std::string_view text, uint64_t size) {
  const auto [unit, bounds] = split_pair(text, '=');
  if (unit != "bytes" || bounds.find('-') == std::string_view::npos) return std::nullopt;
  const auto [first_text, last_text] = split_pair(trim_characters(bounds), '-');
  const std::optional<uint64_t> first = parse_unsigned(first_text);
  const std::optional<uint64_t> last = parse_unsigned(last_text);
  ByteRange range{first.value_or(0), size};
  if (first_text.empty() && last) {
    range.begin = size - std::min(*last, size);
  } else if (first && last >= first) {
    if (*last < size) range.end = *last + 1;
  } else if (!first || !last_text.empty()) {
    return std::nullopt;
  }
  if (range.begin < range.end) return range;
  return make_error(kInvalidRange, "'{}' selects none of the object's {} bytes", text, size);
}

Result<std::optional<ByteRange>> select_range(const FieldMap& headers, const Object& object) {
  const std::optional<std::string_view> validator = headers.find_value("if-range");
  if (validator && !matches_etag(*validator, object) &&
      validator != format_time(kHttpTimeFormat, object.attributes.mtime_ns)) {
    return std::nullopt;
  }
  return parse_range(headers.get_value("range"), object.attributes.size);
}

}  // namespace mayfly::s3
