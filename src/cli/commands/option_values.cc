#include "cli/commands/option_values.h"

#include <cmath>
#include <map>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include "cluster/placement/view.h"

namespace mayfly {
namespace {

constexpr double kMaxSizeBytes = 1e18;
/// A lower size or rate is probably a number whose unit is missing.
constexpr uint64_t kMinDiskBytes = kMiB;
constexpr uint64_t kMinBytesPerSecond = 100 * kKiB;
constexpr Duration kMaxDuration = 8760h;

struct Quantity {
  double number = 0;
  std::string unit;  ///< In lower case.
};

std::optional<Quantity> split_quantity(std::string_view text) {
  std::string input(text);
  absl::StripAsciiWhitespace(&input);
  const size_t unit_index = std::min(input.find_first_not_of("0123456789."), input.size());
  Quantity quantity{.unit = absl::AsciiStrToLower(input.substr(unit_index))};
  absl::StripAsciiWhitespace(&quantity.unit);
  if (!absl::SimpleAtod(input.substr(0, unit_index), &quantity.number)) return std::nullopt;
  return quantity;
}

std::optional<double> get_unit_bytes(std::string_view unit) {
  if (unit.empty() || unit == "b") return 1;
  const size_t prefix_index = std::string_view("kmgtp").find(unit.front());
  const std::string_view suffix = unit.substr(1);
  if (prefix_index == std::string_view::npos) return std::nullopt;
  if (suffix == "b") return std::pow(1000, prefix_index + 1);
  if (suffix.empty() || suffix == "i" || suffix == "ib") return std::pow(1024, prefix_index + 1);
  return std::nullopt;
}

std::string_view strip_rate_suffix(std::string_view text) {
  return text.substr(0, text.size() - (text.ends_with("/s") ? 2 : 0));
}

}  // namespace

Result<Size> parse_size(std::string_view text) {
  const std::optional<Quantity> quantity = split_quantity(text);
  if (quantity && quantity->unit == "%") {
    if (quantity->number > 100) return make_error(EINVAL, "'{}' is above 100%", text);
    return Size{.percent = quantity->number};
  }
  const std::optional<double> unit_bytes = quantity ? get_unit_bytes(quantity->unit) : std::nullopt;
  if (!unit_bytes)
    return make_error(EINVAL, "'{}' is not a size such as 512M, 1.5GiB or 80%", text);
  const double bytes = quantity->number * *unit_bytes;
  if (bytes > kMaxSizeBytes) return make_error(EINVAL, "'{}' is too large", text);
  return Size{.bytes = static_cast<uint64_t>(std::llround(bytes))};
}

Result<Size> parse_disk_size(std::string_view text) {
  ASSIGN_OR_RETURN(const Size size, parse_size(text));
  if (size.bytes == 0 || size.bytes >= kMinDiskBytes) return size;
  return make_error(EINVAL, "'{}' is {} bytes; give a unit, as in 500G, or 0 for no disk", text,
                    size.bytes);
}

bool is_size_unit(std::string_view word) {
  const std::string unit = absl::AsciiStrToLower(std::string(strip_rate_suffix(word)));
  return !unit.empty() && get_unit_bytes(unit);
}

Result<uint64_t> parse_bandwidth(std::string_view text) {
  const Result<Size> size = parse_size(strip_rate_suffix(text));
  // "Gb/s" usually counts bits, although the "gb" of a size counts bytes.
  if (!size || size->percent != 0 || text.ends_with("b/s")) {
    return make_error(EINVAL, "'{}' is not a rate in bytes, such as 500M or 50GB/s", text);
  }
  if (size->bytes != 0 && size->bytes < kMinBytesPerSecond) {
    return make_error(EINVAL, "'{}' is below {} KiB/s", text, kMinBytesPerSecond / kKiB);
  }
  return size->bytes;
}

Result<Duration> parse_duration(std::string_view text) {
  const std::map<std::string, Duration> units = {{"ms", 1ms}, {"", 1s},      {"s", 1s}, {"sec", 1s},
                                                 {"m", 1min}, {"min", 1min}, {"h", 1h}};
  const std::optional<Quantity> quantity = split_quantity(text);
  if (!quantity || !units.contains(quantity->unit)) {
    return make_error(EINVAL, "'{}' is not a duration such as 500ms, 30s or 2min", text);
  }
  const auto duration = quantity->number * units.at(quantity->unit);
  if (duration < 1ms || duration > kMaxDuration) {
    return make_error(EINVAL, "'{}' is not from 1ms to {}h", text, kMaxDuration / 1h);
  }
  return std::chrono::round<Duration>(duration);
}

Result<PortRange> parse_port_range(std::string_view text) {
  const size_t dash_index = text.find('-');
  const Result<uint32_t> first = parse_integer(text.substr(0, dash_index), 1, UINT16_MAX);
  const Result<uint32_t> last = dash_index == std::string_view::npos
                                    ? UINT16_MAX
                                    : parse_integer(text.substr(dash_index + 1), 1, UINT16_MAX);
  if (!first || !last || *first > *last) {
    return make_error(EINVAL, "'{}' is not a port or a port range such as 7000-7010", text);
  }
  return PortRange{static_cast<uint16_t>(*first), static_cast<uint16_t>(*last)};
}

Result<uint32_t> parse_integer(std::string_view text, uint32_t minimum, uint32_t maximum) {
  uint32_t value = 0;
  if (absl::SimpleAtoi(std::string(text), &value) && value >= minimum && value <= maximum) {
    return value;
  }
  return make_error(EINVAL, "'{}' is not an integer from {} to {}", text, minimum, maximum);
}

Result<uint32_t> parse_node_count(std::string_view text) {
  if (parse_integer(text, 0, kMinMemberCount - 1)) {
    return make_error(EINVAL, "'{}' is too few: a store needs at least {} nodes to keep two copies",
                      text, kMinMemberCount);
  }
  return parse_integer(text, kMinMemberCount, kMaxNodeCount);
}

Result<std::filesystem::path> parse_directory(std::string_view text) {
  std::error_code error;
  const std::filesystem::path absolute_path = std::filesystem::absolute(text, error);
  if (error) return make_error(EINVAL, "'{}' is not a path: {}", text, error.message());
  // ".." stays, since it follows symbolic links.
  std::filesystem::path path;
  for (const std::filesystem::path& component : absolute_path) {
    if (!component.empty() && component != ".") path /= component;
  }
  return path;
}

}  // namespace mayfly
