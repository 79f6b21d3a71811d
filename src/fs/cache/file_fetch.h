#pragma once

#include "fs/api/client.h"

namespace mayfly {

struct FetchItem {
  EntryName name;
  FileId file;  ///< If it is set, `name` is ignored.
  /// Each has at most `kMaxIoSize` bytes, and begins at a multiple of `kBlockSize`.
  std::vector<ByteRange> ranges;
  bool is_for_reader = true;  ///< An application's read-only open will then need no message.
};

struct FetchedRange {
  ByteRange range;
  BlockList blocks;  ///< Verified. The gaps between them are holes.
};

struct FetchedFile {
  FileRef file;
  Attributes attributes;
  /// Those of the item's ranges that have come with the lookup, clipped to the size, with the data
  /// of `attributes.version`. There are none unless the file was `BlockCache::is_cacheable`.
  std::vector<FetchedRange> ranges;
};

/// Fetches, caches and exports the entry and the inode of `item`, and returns the data that is in
/// the RAM of the entry's shard, for whose memory the caller accounts. Other data is left to
/// `BlockCache`, whose fetches readers share. With `scope.is_batched`, concurrent calls share their
/// messages.
///
/// It is one attempt: it fails with kConflict if the file changes meanwhile.
Task<Result<FetchedFile>> fetch_file(Client& client, FetchItem item, RequestScope scope);

}  // namespace mayfly
