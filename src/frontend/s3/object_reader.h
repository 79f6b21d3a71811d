#pragma once

#include <deque>

#include "base/condition.h"
#include "frontend/s3/conditions.h"
#include "frontend/s3/context.h"
#include "metadata/protocol/records.h"

namespace mayfly::s3 {

/// A range of an object, within the endpoint's memory budget.
struct Piece {
  ByteRange range;
  BlockList blocks;  ///< Gaps are zeros.
  Credit credit;
};

/// Reads one version of an object sequentially, with readahead. The version stays readable if the
/// object is replaced or deleted. Methods run on the executor, one at a time.
class ObjectReader {
 public:
  /// Fails with NoSuchKey unless `entry` is an object. The whole object is selected.
  static Task<Result<ObjectReader>> open_object(Context& context, const EntryName& entry);

  const Object& get_object() const { return object_; }

  /// Returns what remains to be read.
  const ByteRange& get_range() const { return range_; }
  bool is_complete() const { return range_.begin == range_.end; }

  bool is_memory_contended() const { return context_->buffer_memory.has_waiters(); }

  /// Discards what has been read ahead.
  void select_range(ByteRange range);

  /// Returns the next piece. Fails with EIO, at the last piece if not before, if the file may have
  /// changed, unless by a writer that already had unclosed writes when the object was opened.
  Task<Result<Piece>> read_piece();

 private:
  struct PendingPiece {
    std::optional<Result<Piece>> result;
    Condition completed;
  };

  ObjectReader(Context& context, Object object);

  static Task<> fetch_piece(Context& context, FileHandle handle, ByteRange range,
                            std::shared_ptr<PendingPiece> pending);
  Task<Status> open_file();
  Task<Status> check_unchanged() const;

  Context* context_;
  Object object_;
  int64_t collected_mtime_ns_ = 0;      ///< At the open, if the file had a writer.
  std::optional<ScopedHandle> handle_;  ///< A directory marker has none.
  ByteRange range_;
  uint64_t fetch_offset_ = 0;
  std::deque<std::shared_ptr<PendingPiece>> pending_pieces_;
};

}  // namespace mayfly::s3
