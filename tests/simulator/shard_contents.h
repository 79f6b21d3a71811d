#pragma once

#include <map>
#include <string>

#include "storage/store.h"

namespace mayfly {

/// One copy of a shard, in a form that does not depend on how its data is divided into blocks.
struct ShardContents {
  std::map<std::string, std::string> records;
  /// Maximal runs of stored bytes, by file and offset.
  std::map<std::pair<FileId, uint64_t>, std::string> extents;
};

/// Takes a snapshot of `store` during the call, so `store` may be destroyed before the task ends.
/// Returns EIO if the disk fails or a block does not match its checksum.
Task<Result<ShardContents>> read_shard_contents(ShardStore& store);

/// Describes the first difference.
Status compare_shard_contents(const ShardContents& primary, const ShardContents& backup);

}  // namespace mayfly
