#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "frontend/s3/errors.h"

namespace mayfly::s3 {

struct Header {
  std::string name;
  std::string value;
};
using HeaderList = std::vector<Header>;

/// The headers or query parameters of a request.
struct FieldMap : std::map<std::string, std::string, std::less<>> {
  std::optional<std::string_view> find_value(std::string_view name) const;
  /// Returns an empty value for a missing field.
  std::string_view get_value(std::string_view name) const { return find_value(name).value_or(""); }
  /// Fails with InvalidArgument if the field is present and not a decimal number.
  Result<std::optional<uint64_t>> find_number(std::string_view name) const;
};

/// A decoded path-style URL.
struct Target {
  std::string path;
  std::string bucket;
  std::string key;
  FieldMap parameters;
};

/// Parses "/BUCKET/KEY?QUERY" without normalizing the path.
Result<Target> parse_target(std::string_view text);

struct Request {
  std::string method;
  Target target;
  FieldMap headers;  ///< Names are in lower case. Repeated headers are joined with commas.
};

}  // namespace mayfly::s3
