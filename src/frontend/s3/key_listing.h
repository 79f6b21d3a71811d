#pragma once

#include "frontend/s3/object.h"
#include "fs/api/file_system.h"

namespace mayfly::s3 {

struct KeyQuery {
  std::string prefix;
  std::string delimiter;  ///< Valid UTF-8.
  std::string after_key;
  size_t max_count = 0;
  uint64_t max_key_bytes = UINT64_MAX;  ///< A page ends with the key that reaches this total.

  /// Returns the common prefix that stands for `key`, which starts with `prefix`, if there is one.
  std::optional<std::string> find_common_prefix(const std::string& key) const;
};

struct ListedKey {
  std::string key;
  std::optional<Object> object;  ///< Nothing for a common prefix. Lacks the stored headers.
};

struct KeyPage {
  std::vector<ListedKey> keys;
  bool is_truncated = false;
};

/// Returns the first objects and common prefixes that follow `query.after_key`, in byte order. It
/// keeps no state between pages, and fails rather than omit a key that it cannot reach.
Task<Result<KeyPage>> list_keys(FileSystem& file_system, FileId bucket, const KeyQuery& query);

}  // namespace mayfly::s3
