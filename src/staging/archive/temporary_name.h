#pragma once

#include <optional>
#include <string>

#include "staging/transfer/messages.h"

namespace mayfly::staging {

/// The name under which one attempt writes a file, next to its destination. It holds a hash of the
/// final name, since that name may already have the maximum length.
struct TemporaryName {
  JobId job;
  AttemptId attempt;
  uint64_t name_hash = 0;

  std::string to_string() const;
};

uint64_t hash_name(std::string_view name, uint64_t seed = 0);

/// Returns nothing unless `name` is exactly the result of `TemporaryName::to_string`.
std::optional<TemporaryName> parse_temporary_name(const std::string& name);

}  // namespace mayfly::staging
