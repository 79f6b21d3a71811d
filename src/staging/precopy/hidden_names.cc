#include "staging/precopy/hidden_names.h"

#include <absl/strings/strip.h>
#include <fmt/format.h>

#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

constexpr const char* kSuffix = ".precopy";

}  // namespace

std::string make_precopy_directory_name(uint64_t id) {
  return fmt::format(".mayfly-{:016x}{}", id, kSuffix);
}

bool is_precopy_directory_name(std::string_view name) {
  return is_hidden_name(name) && name.ends_with(kSuffix) &&
         name.size() == make_precopy_directory_name(0).size();
}

std::string make_hidden_name(std::string_view control_directory, uint64_t id) {
  return fmt::format("{}{:016x}{}", get_hidden_name_prefix(control_directory), id, kSuffix);
}

std::string get_hidden_name_prefix(std::string_view control_directory) {
  return std::string(absl::StripSuffix(get_last_component(control_directory), kSuffix)) + '-';
}

bool is_hidden_name(std::string_view name) {
  return name == kCheckpointControlName || name == kPartialDirectoryName ||
         name.starts_with(kProvisionalMarkerName) ||
         (name.starts_with(".mayfly-") && name.ends_with(kSuffix));
}

}  // namespace mayfly::staging
