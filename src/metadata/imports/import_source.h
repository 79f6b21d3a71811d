#pragma once

#include <functional>
#include <stop_token>

#include "base/block.h"
#include "base/result.h"
#include "base/task.h"
#include "metadata/protocol/attributes.h"

namespace mayfly {

/// A file of an `ImportSource`, in the version that its inode was created from.
struct SourceFile {
  std::string path;
  uint64_t size = 0;
  int64_t mtime_ns = 0;
  int64_t ctime_ns = 0;
  /// Selects what is imported below a directory. Only the source interprets it.
  std::string filter;

  friend bool operator==(const SourceFile&, const SourceFile&) = default;
};

struct SourceEntry {
  SourceFile file;
  FileType type = FileType::kRegular;
  uint32_t mode = 0;
  uint64_t allocated_bytes = 0;  ///< The size without holes.
  std::string symlink_target;
};

/// The file system from which overlapped stage-in imports. Its own errors are EIO, with a message,
/// unless a method says otherwise. An error of a handler ends the call and is its result. Methods
/// run on the executor, may overlap freely, and limit their own memory and concurrency.
class ImportSource {
 public:
  using NameHandler = std::function<Task<Status>(std::string)>;
  using BlockHandler = std::function<Task<Status>(BlockList)>;

  virtual ~ImportSource() = default;

  virtual Task<Status> list_directory(SourceFile directory, NameHandler on_name) = 0;

  /// Fails with ENOENT if `path` does not exist or its directory's `filter` excludes it, and with
  /// ENOTSUP for a device, FIFO or socket.
  virtual Task<Result<SourceEntry>> read_entry(std::string path, std::string filter,
                                               bool is_demanded) = 0;

  /// Passes the data between the offsets `begin` and `end` to `on_blocks`, in non-empty pieces of
  /// at most `kMaxIoSize` bytes. The data is that of `file`'s version only if the call succeeds.
  /// The call has background priority until a stop is requested of `promotion`.
  /// Returns the end of the hole that follows `end`, or `end` if the source knows of none. If the
  /// range is a hole in `file`'s version, `on_blocks` is not called even if the call fails.
  virtual Task<Result<uint64_t>> read_range(SourceFile file, uint64_t begin, uint64_t end,
                                            std::stop_token promotion, BlockHandler on_blocks) = 0;

  /// As a promoted `read_range`, for data that the store cannot take. It does not wait for calls of
  /// `read_range`, whose `on_blocks` may wait for a dead node for ever.
  virtual Task<Status> read_unstored_range(SourceFile file, uint64_t begin, uint64_t end,
                                           BlockHandler on_blocks) {
    const std::stop_source promotion;
    promotion.request_stop();
    CO_RETURN_IF_ERROR(co_await read_range(std::move(file), begin, end, promotion.get_token(),
                                           std::move(on_blocks)));
    co_return {};
  }
};

}  // namespace mayfly
