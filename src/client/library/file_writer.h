#pragma once

#include "client/library/file.h"

namespace mayfly::client {

/// Writes through shared memory to the handle of a descriptor that this process has opened. The
/// descriptor must stay open during a write: its FLUSH keeps a request from outliving the process.
class FileWriter {
 public:
  FileWriter() = default;
  explicit FileWriter(const MountedFile& file)
      : identity_(file.identity), handle_(file.handle), needs_event_(true) {}

  /// Fails with `kUseMount` if the caller must write all `segments` through `descriptor`.
  int64_t write(int descriptor, std::span<const iovec> segments, int64_t offset);

 private:
  struct Piece {
    Call call;
    uint64_t offset = 0;
    uint64_t length = 0;
  };

  TransferResult write_pieces(Connection& connection, int descriptor, SegmentCursor segments,
                              uint64_t offset, uint64_t length);
  void submit_piece(Piece& piece, bool is_chained, const Piece* predecessor);
  /// Returns whether the piece that has got the failure `reply` can be repeated.
  bool prepare_repetition(const ipc::Reply& reply, int descriptor);

  InodeIdentity identity_;
  std::atomic<uint64_t> handle_ = 0;  ///< 0 until it is known.
  std::atomic<uint32_t> epoch_ = 0;
  std::atomic<bool> needs_event_ = false;  ///< The first write must raise IN_MODIFY.
  /// The first write was not at offset 0, as that of all but one rank of a shared checkpoint.
  std::atomic<bool> may_be_shared_ = false;
  std::atomic<int32_t> skip_count_ = 0;  ///< Of the next writes that use the mount.
};

}  // namespace mayfly::client
