#include "staging/archive/temporary_name.h"

#include <xxhash.h>

#include <cinttypes>
#include <cstdio>

namespace mayfly::staging {

std::string TemporaryName::to_string() const {
  return fmt::format(".mayfly-{:016x}-{:016x}-{:016x}.tmp", job.value, attempt.value, name_hash);
}

uint64_t hash_name(std::string_view name, uint64_t seed) {
  return XXH3_64bits_withSeed(name.data(), name.size(), seed);
}

std::optional<TemporaryName> parse_temporary_name(const std::string& name) {
  TemporaryName parsed;
  const int field_count =
      std::sscanf(name.c_str(), ".mayfly-%16" SCNx64 "-%16" SCNx64 "-%16" SCNx64, &parsed.job.value,
                  &parsed.attempt.value, &parsed.name_hash);
  if (field_count != 3 || parsed.to_string() != name) return std::nullopt;
  return parsed;
}

}  // namespace mayfly::staging
