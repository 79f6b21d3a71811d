#include "frontend/s3/request.h"

#include <boost/url/parse.hpp>

#include "frontend/s3/text.h"

namespace mayfly::s3 {

std::optional<std::string_view> FieldMap::find_value(std::string_view name) const {
  const auto found = find(name);
  if (found == end()) return std::nullopt;
  return found->second;
}

Result<std::optional<uint64_t>> FieldMap::find_number(std::string_view name) const {
  const std::optional<std::string_view> text = find_value(name);
  if (!text) return std::nullopt;
  if (const std::optional<uint64_t> number = parse_unsigned(*text)) return number;
  return make_error(kInvalidArgument, "{} '{}' is not a non-negative integer", name, *text);
}

Result<Target> parse_target(std::string_view text) {
  const auto url = boost::urls::parse_origin_form(text);
  if (!url) return make_error(kInvalidURI, "'{}' is not a percent-encoded path and query", text);
  Target target{.path = url->path()};
  std::tie(target.bucket, target.key) = split_pair(std::string_view(target.path).substr(1), '/');
  if (url->encoded_query().empty()) return target;
  for (const boost::urls::param& parameter : url->params()) {
    if (!target.parameters.emplace(parameter.key, parameter.value).second) {
      return make_error(kInvalidArgument, "query parameter '{}' is repeated", parameter.key);
    }
  }
  return target;
}

}  // namespace mayfly::s3
