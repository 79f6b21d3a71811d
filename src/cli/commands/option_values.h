#pragma once

// Parsers for option values as users type them. An error is EINVAL, and quotes the value.

#include <string_view>

#include "daemon/options.h"

namespace mayfly {

/// Accepts "512M", "4 GiB", "1.5g", "2TB" and "80%". Only units such as "GB" are decimal.
Result<Size> parse_size(std::string_view text);

/// Accepts 0, a percentage, and a size that is large enough to have been meant in bytes.
Result<Size> parse_disk_size(std::string_view text);

/// Returns whether `word` is the unit of a size or rate, such as "GiB" or "MB/s".
bool is_size_unit(std::string_view word);

/// Accepts a size other than a percentage, with or without "/s". Returns bytes per second.
Result<uint64_t> parse_bandwidth(std::string_view text);

/// Accepts "30s", "1.5 min", "500ms", "1h", and a number of seconds.
Result<Duration> parse_duration(std::string_view text);

/// Accepts "FIRST-LAST", and "FIRST" for all ports from that one on.
Result<PortRange> parse_port_range(std::string_view text);

Result<uint32_t> parse_integer(std::string_view text, uint32_t minimum, uint32_t maximum);
Result<uint32_t> parse_node_count(std::string_view text);

/// Returns an absolute path without a trailing slash. Does not access the path.
Result<std::filesystem::path> parse_directory(std::string_view text);

}  // namespace mayfly
