#pragma once

// Enterprise Linux keeps one kernel version for a major release, and backports later changes. Only
// the build number tells whether a kernel has one.

#include <cstdint>
#include <optional>
#include <string>

namespace mayfly {

struct EnterpriseKernel {
  uint32_t major_release = 0;
  uint32_t build = 0;

  friend bool operator==(const EnterpriseKernel&, const EnterpriseKernel&) = default;
};

/// Parses a `uname -r` such as "4.18.0-553.8.1.el8_10.x86_64". Returns nothing unless it has the
/// version that Enterprise Linux 8, 9 or 10 ships.
std::optional<EnterpriseKernel> parse_enterprise_kernel(const std::string& release);

/// As `parse_enterprise_kernel`, for the running kernel.
std::optional<EnterpriseKernel> find_enterprise_kernel();

}  // namespace mayfly
