#pragma once

#include <vector>

#include "base/ids.h"

namespace mayfly {

/// A direct-mapped cache of the chunks that have arrived of files that are still being imported.
/// Without it, every read of one huge file would send a message to that file's primary.
class ArrivedChunks {
 public:
  bool contains(FileId file, uint64_t chunk_index) const {
    return !slots_.empty() && slots_[get_slot_index(file, chunk_index)] == Chunk{file, chunk_index};
  }

  void add_chunk(FileId file, uint64_t chunk_index) {
    slots_.resize(kSlotCount);
    slots_[get_slot_index(file, chunk_index)] = {file, chunk_index};
  }

 private:
  using Chunk = std::pair<FileId, uint64_t>;

  static constexpr size_t kSlotCount = 4093;  ///< A prime, so that all bits of the id count.

  static size_t get_slot_index(FileId file, uint64_t chunk_index) {
    return (file.value + chunk_index) % kSlotCount;
  }

  std::vector<Chunk> slots_;
};

}  // namespace mayfly
