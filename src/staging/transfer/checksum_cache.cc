#include "staging/transfer/checksum_cache.h"

#include "staging/archive/temporary_name.h"

namespace mayfly::staging {

ChecksumCache::Key ChecksumCache::make_key(const std::string& archive_path,
                                           const ArchiveAttributes& attributes) {
  return {hash_name(archive_path),
          hash_name(fmt::format("{} {} {} {}", attributes.inode, attributes.size,
                                attributes.preserved.mtime_ns, attributes.ctime_ns))};
}

std::optional<uint64_t> ChecksumCache::find_checksum(const Key& key) const {
  const auto found = checksums_.find(key);
  return found == checksums_.end() ? std::nullopt : std::optional(found->second);
}

void ChecksumCache::add_checksum(const Key& key, uint64_t checksum) {
  if (checksums_.size() >= capacity_) checksums_.clear();
  checksums_[key] = checksum;
}

}  // namespace mayfly::staging
