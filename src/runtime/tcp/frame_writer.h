#pragma once

#include <vector>

#include "rpc/transport.h"
#include "runtime/tcp/segment_list.h"

namespace mayfly {

/// Presents a batch of frames as a byte stream, without I/O and without copying bodies or payload.
/// Not thread-safe.
class FrameWriter {
 public:
  /// Starts the next batch. The previous one must be finished.
  void start_batch(std::vector<Frame> frames);
  bool is_finished() const { return source_.get_remaining_bytes() == 0; }

  /// Returns the bytes that remain to be sent.
  const SegmentList& get_source() const { return source_; }

  /// Records that `byte_count` bytes were sent, and destroys the frames that they complete.
  void commit(size_t byte_count);

 private:
  std::vector<Frame> frames_;
  std::vector<std::byte> prefixes_;  ///< The header and the buffer sizes of each frame.
  SegmentList source_;
  size_t frame_index_ = 0;       ///< The first frame that is not completely sent.
  size_t frame_bytes_sent_ = 0;  ///< Of that frame.
};

}  // namespace mayfly
