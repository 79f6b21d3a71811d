#pragma once

#include <cstdlib>
#include <memory>

#include "staging/archive/archive.h"
#include "staging/transfer/checksum.h"

namespace mayfly {

/// Uninitialized memory that is aligned for direct I/O.
class CopyBuffer {
 public:
  /// Rounds `size` up to the alignment.
  explicit CopyBuffer(size_t size);

  std::span<std::byte> get_bytes() const { return {bytes_.get(), size_}; }

 private:
  size_t size_;
  std::unique_ptr<std::byte, void (*)(void*)> bytes_;
};

enum class HoleTrust : uint8_t {
  kReportedHoles,  ///< For a comparison with a known checksum, which detects a wrong report.
  kCertainHoles,   ///< Where `find_certain_data` has no answer, reads all and skips runs of zeros.
};

/// Reads a range of an archive file piece by piece, skips its holes, and adds its data to a
/// checksum. The methods block. The constructor's arguments must outlive the reader.
class RangeReader {
 public:
  RangeReader(ArchiveFile& file, ByteRange range, const CopyBuffer& buffer, FileChecksum& checksum,
              HoleTrust trust = HoleTrust::kReportedHoles)
      : file_(file),
        buffer_(buffer.get_bytes()),
        checksum_(checksum),
        trust_(trust),
        end_(range.end),
        extent_{range.begin, range.begin} {}

  /// Reads the rest of the range without searching for holes, which then read as zeros.
  void disable_hole_search() { extent_.end = end_; }

  bool is_finished() const { return extent_.begin == end_ && unscanned_.empty(); }

  /// Reads the next data into the start of the buffer and returns its range, which is empty at
  /// the end of a hole. Fails with kConflict if the file ends within the data.
  Result<ByteRange> read_piece();

  Status read_remaining_pieces();

 private:
  Status find_next_extent();
  ByteRange take_nonzero_run();

  ArchiveFile& file_;
  std::span<std::byte> buffer_;
  FileChecksum& checksum_;
  HoleTrust trust_;
  bool detects_zeros_ = false;
  uint64_t end_;
  ByteRange extent_;                ///< The unread part of the current run of data.
  std::span<std::byte> unscanned_;  ///< The part of the buffer that ends at `extent_.begin`.
};

}  // namespace mayfly
