#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace mayfly::staging {

/// Returns what identifies a file in `FailedPaths`, given the `hash_name` of its directory's path
/// and of its name.
uint64_t make_path_key(uint64_t directory_hash, uint64_t name_hash, uint64_t pass_number);

/// The paths that one pass has failed to save, in bounded space. It keeps the lowest keys, so it is
/// exact for all keys up to its highest. The keys change with each pass, so every path is soon
/// among those.
struct FailedPaths {
  static constexpr size_t kMaxKeyCount = 4096;

  std::vector<uint64_t> keys;  ///< Ascending.

  void add_path(std::string_view path, uint64_t pass_number);
  void add_key(uint64_t key);
  bool may_contain_key(uint64_t key) const;
};

}  // namespace mayfly::staging
