#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/byte_range.h"
#include "fs/prefetch/numbered_name.h"
#include "metadata/protocol/records.h"

namespace mayfly {

using RangeList = absl::InlinedVector<ByteRange, 4>;

/// Hashes that identify a predicted read: by name, by id, or by its offset within a file.
uint64_t make_read_key(const EntryName& name);
uint64_t make_read_key(FileId file);
uint64_t make_read_key(FileId file, uint64_t offset);

/// Adds the blocks of `range` to the ascending and disjoint `ranges`.
void add_block_range(RangeList& ranges, ByteRange range);

/// Keeps the first blocks of `ranges`, up to `max_bytes`.
void truncate_ranges(RangeList& ranges, uint64_t max_bytes);

uint64_t count_range_bytes(std::span<const ByteRange> ranges);

/// What one process has read of one file, without reading many others in between.
struct FileVisit {
  FileVisit(FileId id, uint64_t file_size, const std::optional<EntryName>& entry_name);

  /// Returns whether `range` begins a run, and does not continue the last one.
  bool add_read(ByteRange range);

  const FileId file;
  const uint64_t size;
  const EntryName name;  ///< Is empty if it is unknown.
  const NumberedName numbers{name.name};
  int process_id = 0;
  RangeList ranges;  ///< The blocks of the first few runs.

  ByteRange run;  ///< The last consecutive reads.
  uint64_t previous_run_length = 0;
  int64_t stride = 0;  ///< Between the starts of the last two runs.
  int64_t previous_stride = 0;
};

/// Oldest first.
using VisitList = std::vector<std::shared_ptr<const FileVisit>>;

struct RangePattern {
  RangeList ranges;
  uint64_t expected_bytes = 0;  ///< Less than `ranges` if those allow for a larger file.
};

/// Returns the blocks that at least two of `visits` have read. If they have read
/// whole files, it allows for twice the largest size.
RangePattern find_range_pattern(const VisitList& visits);

}  // namespace mayfly
