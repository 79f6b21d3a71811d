#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/byte_range.h"
#include "fs/api/file_system.h"

namespace mayfly::staging {

/// Tracks the *tail* of each file that this node has open for writing: the bytes that its latest
/// handle has written since the last close or sync, if those writes are contiguous from the former
/// end of the file. If the file still ends with the tail, those writes have replaced no byte.
class TailTracker {
 public:
  void record_open(FileId file, FileHandle handle, uint64_t size) {
    tails_[file] = {handle, {size, size}};
  }

  /// Only an append shows where the file has ended. A write must continue at the known end.
  void record_write(FileId file, FileHandle handle, ByteRange range, bool is_append) {
    const auto found = tails_.find(file);
    if (found == tails_.end()) return;
    Tail& tail = found->second;
    if (is_append && tail.range.get_length() == 0) tail.range = {range.begin, range.begin};
    tail.is_contiguous &= handle == tail.handle && range.begin == tail.range.end;
    tail.range.end = std::max(tail.range.end, range.end);
  }

  /// Records a modification that is no plain write, after which the file has `size` if that is set.
  void record_other_change(FileId file, std::optional<uint64_t> size = {}) {
    const auto found = tails_.find(file);
    if (found == tails_.end()) return;
    found->second.is_contiguous = false;
    if (size) found->second.range = {*size, *size};
  }

  /// Call it for an fsync, and for the close of a writable handle.
  void record_sync(FileId file) {
    const auto found = tails_.find(file);
    if (found != tails_.end()) record_open(file, found->second.handle, found->second.range.end);
  }

  void record_release(FileId file, FileHandle handle) {
    const auto found = tails_.find(file);
    if (found != tails_.end() && found->second.handle == handle) tails_.erase(found);
  }

  /// Returns an empty range if `file` has no tail.
  ByteRange get_tail(FileId file) const {
    const auto found = tails_.find(file);
    return found != tails_.end() && found->second.is_contiguous ? found->second.range : ByteRange();
  }

 private:
  struct Tail {
    FileHandle handle;
    ByteRange range;
    bool is_contiguous = true;
  };

  absl::flat_hash_map<FileId, Tail> tails_;
};

}  // namespace mayfly::staging
