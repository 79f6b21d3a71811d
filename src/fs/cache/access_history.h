#pragma once

#include <vector>

#include "fs/cache/block_table.h"

namespace mayfly {

/// Programs that read whole files use large calls. Smaller consecutive reads are often row slabs of
/// neighbouring processes, which end without notice, so they get only a fraction of their run.
inline constexpr uint64_t kLargeRead = 128 * kKiB;

/// Recognizes repeated and sequential reads among all reads of a node. It keeps no state for a file
/// or a handle, only fixed tables, in which a collision costs at most a wrong guess.
class AccessHistory {
 public:
  /// Remembers about `block_count` blocks.
  explicit AccessHistory(size_t block_count);

  /// Notes a read of `block_count` blocks from `first` on. Returns whether all were read recently.
  bool record_block_reads(BlockKey first, uint64_t block_count);

  /// Notes a read from offset `begin` to `end`. Returns how many bytes to read ahead of it.
  uint64_t record_read_position(FileId file, uint64_t begin, uint64_t end);

  /// Returns whether a recorded read has ended at `offset`.
  bool continues_run(FileId file, uint64_t offset) const;

 private:
  /// Consecutive reads that end at `end`.
  struct Run {
    FileId file;
    uint64_t end = 0;
    uint64_t length = 0;
  };

  size_t get_run_index(FileId file, uint64_t end) const;

  std::vector<uint16_t> block_tags_;
  std::vector<Run> runs_;
};

}  // namespace mayfly
