#pragma once

// Writing and truncating file data.

#include "fs/api/client.h"
#include "fs/io/write_filter.h"
#include "fs/io/writer_registration.h"
#include "metadata/protocol/growth_messages.h"

namespace mayfly {

/// The range that the inode's primary has assigned to an append. It is kept across attempts.
struct AppendReservation {
  AppendRange range;
  uint64_t generation = 0;
  std::optional<ByteRange> stored_prefix;  ///< See `FileSystem::append_file`.
  bool has_stored_piece = false;           ///< A write to `range` has been acknowledged.
};

/// Records a create, or the begin or end of a write or truncate, as unsynced.
void record_modification(Client& client, FileState& file);

/// Awaits `write`, which counts as unsynced until a sync that begins after it has ended.
template <typename T>
Task<T> track_write(Client& client, FileState& file, Task<T> write) {
  record_modification(client, file);
  const uint64_t serial = client.modification_count;
  file.activity->syncs.begin_write(serial);
  T result = co_await write;
  file.activity->syncs.end_write(serial);
  file.activity->changed.notify_all();
  record_modification(client, file);
  co_return result;
}

/// The ends of the writes in flight that are ordered among each other.
using WriteEnds = absl::InlinedVector<uint64_t, 2>;

/// If `bytes` extend the file and `ordered_ends` is not null, they are stored after the
/// `OrderedWrite` that ends at `offset`, and in ascending order, so a fault leaves no hole.
Task<Status> write_data(Client& client, FileState& file, uint64_t offset,
                        std::span<const std::byte> bytes, WriteFilter& filter,
                        const WriteEnds* ordered_ends, RequestScope scope);

/// Makes an extending write with `ends` that begins at `end` wait until this object is destroyed.
class OrderedWrite {
 public:
  OrderedWrite(FileState& file, WriteEnds& ends, uint64_t end);
  OrderedWrite(const OrderedWrite&) = delete;
  OrderedWrite& operator=(const OrderedWrite&) = delete;
  ~OrderedWrite();

 private:
  FileActivity& activity_;
  WriteEnds& ends_;
  const uint64_t end_;
};

/// Awaits `append`, which makes all attempts of one append, once this node has no other in flight.
Task<Result<uint64_t>> run_append(FileState& file, Deadline deadline,
                                  Task<Result<uint64_t>> append);

/// Makes one attempt within `run_append`.
Task<Result<uint64_t>> append_data(Client& client, FileState& file,
                                   std::span<const std::byte> bytes,
                                   std::optional<AppendReservation>& reservation,
                                   RequestScope scope);

/// Raises the size to at least `end`.
Task<Status> extend_file(Client& client, FileState& file, uint64_t end, RequestScope scope);

/// Makes `range` a hole. With `extends_file` the size grows to its end, as for a write of zeros.
Task<Status> erase_data(Client& client, FileState& file, FileRange range, bool extends_file,
                        RequestScope scope);

Task<Result<Attributes>> change_attributes(Client& client, FileState& file,
                                           const AttributeChange& change, RequestScope scope);

/// Implements O_TRUNC. The concurrent calls of a node share their requests, and a writer of a
/// shared file that is still empty after a truncate needs none.
Task<Status> truncate_to_zero(Client& client, FileState& file, RequestScope scope);

}  // namespace mayfly
