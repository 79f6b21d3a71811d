#include "staging/precopy/failed_paths.h"

#include <algorithm>

#include "staging/archive/temporary_name.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {

uint64_t make_path_key(uint64_t directory_hash, uint64_t name_hash, uint64_t pass_number) {
  return hash_name(fmt::format("{:x}/{:x}", directory_hash, name_hash), pass_number);
}

void FailedPaths::add_path(std::string_view path, uint64_t pass_number) {
  add_key(make_path_key(hash_name(get_parent_path(path)), hash_name(get_last_component(path)),
                        pass_number));
}

void FailedPaths::add_key(uint64_t key) {
  keys.insert(std::ranges::upper_bound(keys, key), key);
  if (keys.size() > kMaxKeyCount) keys.pop_back();
}

bool FailedPaths::may_contain_key(uint64_t key) const {
  return (keys.size() == kMaxKeyCount && key > keys.back()) ||
         std::ranges::binary_search(keys, key);
}

}  // namespace mayfly::staging
