#pragma once

// Conditional and range requests (RFC 9110).

#include "base/byte_range.h"
#include "frontend/s3/object.h"

namespace mayfly::s3 {

/// `list` is "*" or entity tags with or without quotes.
bool matches_etag(std::string_view list, const Object& object);

/// Fails with PreconditionFailed unless `matches_etag(list, object)`.
Status check_if_match(std::string_view list, const Object& object);

/// Evaluates the four If- headers whose names follow `prefix`. Fails with PreconditionFailed, or
/// returns whether the object is modified.
Result<bool> evaluate_read_conditions(const FieldMap& headers, const std::string& prefix,
                                      const Object& object);

struct WriteConditions {
  bool must_be_absent = false;
  std::optional<std::string_view> if_match;
};

/// The result refers to `headers`.
Result<WriteConditions> parse_write_conditions(const FieldMap& headers);

/// Returns the part of `size` bytes that the header Range selects. Returns nothing unless `text` is
/// a single well-formed range, and fails with InvalidRange if it selects no byte.
Result<std::optional<ByteRange>> parse_range(std::string_view text, uint64_t size);

/// As `parse_range` for the headers Range and If-Range.
Result<std::optional<ByteRange>> select_range(const FieldMap& headers, const Object& object);

}  // namespace mayfly::s3
