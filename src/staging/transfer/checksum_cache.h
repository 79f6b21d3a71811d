#pragma once

#include <absl/container/flat_hash_map.h>

#include "metadata/protocol/attributes.h"
#include "staging/archive/archive.h"

namespace mayfly::staging {

/// The checksums of file versions that this node has read, so that each pass and the final
/// stage-out need not read them again. It may forget any of them.
class ChecksumCache {
 public:
  /// Identifies one version of a file.
  using Key = std::pair<uint64_t, uint64_t>;

  static Key make_key(const std::string& archive_path, const ArchiveAttributes& attributes);
  static Key make_key(const Attributes& store_file) {
    return {store_file.id.value, store_file.version};
  }

  explicit ChecksumCache(size_t capacity) : capacity_(capacity) {}

  std::optional<uint64_t> find_checksum(const Key& key) const;
  void add_checksum(const Key& key, uint64_t checksum);

 private:
  const size_t capacity_;
  absl::flat_hash_map<Key, uint64_t> checksums_;
};

}  // namespace mayfly::staging
