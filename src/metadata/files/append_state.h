#pragma once

#include "metadata/metadata_shard.h"
#include "metadata/protocol/growth_messages.h"

namespace mayfly {

struct CancelledAppend {
  AppendId id;
  bool is_partial = false;  ///< The file keeps a part of its bytes.
};

/// See append_tails.h.
struct AppendTail {
  FileRange copy;  ///< Data of the inode's shard, under an id that has no inode.
  uint32_t head_checksum = 0;
};

/// The record of a file that has had an append.
struct AppendState {
  /// It ends at `Inode::append_end`, unless it was cancelled or truncated.
  AppendRange last_range;
  AppendId last_attempt;           ///< The latest request that has received `last_range`.
  bool has_turn = false;           ///< That request had `ReserveAppend::keeps_turn`.
  std::optional<AppendTail> tail;  ///< Of `last_range`.
  std::vector<CancelledAppend> cancelled;
};

inline RecordKey<AppendState> make_append_key(FileId file) { return {make_key('A', file.value)}; }

inline AppendState load_append_state(const MetadataShard& shard, FileId file) {
  return load_record(shard.get_store(), make_append_key(file)).value_or(AppendState());
}

}  // namespace mayfly
