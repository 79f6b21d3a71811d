#include "base/enterprise_kernel.h"

#include <sys/utsname.h>

#include <array>
#include <charconv>
#include <string_view>
#include <utility>

#include <fmt/format.h>

namespace mayfly {

std::optional<EnterpriseKernel> parse_enterprise_kernel(const std::string& release) {
  constexpr std::array<std::pair<uint32_t, std::string_view>, 3> kPrefixes = {
      {{8, "4.18.0-"}, {9, "5.14.0-"}, {10, "6.12.0-"}}};
  for (const auto& [major_release, prefix] : kPrefixes) {
    if (!release.starts_with(prefix)) continue;
    const std::string tag = fmt::format(".el{}", major_release);
    if (release.find(tag + ".") == std::string::npos &&
        release.find(tag + "_") == std::string::npos)
      continue;
    EnterpriseKernel kernel{major_release};
    const char* const end = release.data() + release.size();
    if (std::from_chars(release.data() + prefix.size(), end, kernel.build).ec == std::errc())
      return kernel;
  }
  return std::nullopt;
}

std::optional<EnterpriseKernel> find_enterprise_kernel() {
  utsname system = {};
  return ::uname(&system) == 0 ? parse_enterprise_kernel(system.release) : std::nullopt;
}

}  // namespace mayfly
