#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/byte_range.h"
#include "base/result.h"

namespace mayfly {

/// `kOther` is a device, a FIFO or a socket.
enum class EntryType : uint8_t { kRegular, kDirectory, kSymlink, kOther };

struct ListedEntry {
  std::string name;
  EntryType type = EntryType::kRegular;
  uint64_t inode = 0;

  bool is_valid() const { return type <= EntryType::kOther; }
};

/// The attributes that staging copies.
struct PreservedAttributes {
  uint32_t mode = 0;
  int64_t mtime_ns = 0;

  friend bool operator==(const PreservedAttributes&, const PreservedAttributes&) = default;
};

struct ArchiveAttributes {
  EntryType type = EntryType::kRegular;
  PreservedAttributes preserved;
  uint64_t size = 0;
  int64_t ctime_ns = 0;
  uint64_t allocated_bytes = 0;
  uint64_t inode = 0;

  /// Ignores `allocated_bytes`, which delayed allocation changes while the contents stay the same,
  /// and `inode`, which some file systems number differently on each node.
  bool operator==(const ArchiveAttributes& other) const {
    return type == other.type && preserved == other.preserved && size == other.size &&
           ctime_ns == other.ctime_ns;
  }
};

enum class ArchiveLock : uint8_t { kShared, kExclusive };

/// An open regular file of an `Archive`. Its destructor closes it, and may block.
class ArchiveFile {
 public:
  virtual ~ArchiveFile() = default;

  virtual Result<ArchiveAttributes> get_attributes() = 0;

  /// Returns the attributes, after waiting for up to a second until every further change of the
  /// file gives it another ctime. Data that is read afterwards is current while they stay equal.
  virtual Result<ArchiveAttributes> get_settled_attributes() { return get_attributes(); }

  virtual Status set_mode(uint32_t mode) = 0;
  virtual Status set_mtime(int64_t mtime_ns) = 0;
  virtual Status set_size(uint64_t size) = 0;

  /// Returns the first part of `range` that is not a hole, or an empty range at `range.end`.
  virtual Result<ByteRange> find_data(ByteRange range) = 0;

  /// As `find_data`, but returns nothing if the file may have holes and its file system is not
  /// known to report them correctly.
  virtual Result<std::optional<ByteRange>> find_certain_data(ByteRange range) {
    ASSIGN_OR_RETURN(const ByteRange data, find_data(range));
    return data;
  }

  /// Returns the number of bytes read, which is less than requested only at the end of the file.
  virtual Result<size_t> read_bytes(uint64_t offset, std::span<std::byte> output) = 0;
  virtual Status write_bytes(uint64_t offset, std::span<const std::byte> bytes) = 0;

  /// Makes the file's attributes, and the data written through this object, durable.
  virtual Status sync_data() = 0;

  /// A file system may report the failure of a write only here. No other call may follow.
  virtual Status close_file() = 0;

  /// Locks the file until it is closed. Fails with EWOULDBLOCK if another object has a lock that
  /// conflicts, and with another error if the archive has no locks.
  virtual Status try_lock(ArchiveLock kind) = 0;

  /// Makes the next read of each byte of `range` reach the storage, not this node's page cache.
  /// No write may follow.
  virtual Status bypass_cache(ByteRange range) = 0;
};

/// An open directory of an `Archive`.
class ArchiveListing {
 public:
  virtual ~ArchiveListing() = default;

  /// Returns up to `max_count` entries, without "." and "..". An empty result is the end.
  virtual Result<std::vector<ListedEntry>> read_entries(size_t max_count) = 0;
};

/// Whether a listing has the entries that stage-outs keep for precopies, checkpoints and partial
/// files.
enum class HiddenEntries : uint8_t { kOmitted, kIncluded };

enum class OpenMode : uint8_t { kRead, kUpdate };

/// The attributes of a directory to change. Another user's directory keeps its own.
struct DirectoryUpdate {
  std::optional<uint32_t> mode;
  std::optional<int64_t> mtime_ns;
};

/// The durable file system that all nodes share. Every method blocks, so protocol code calls them
/// through a `BlockingRunner`. Errors are errno values, with a message that names the operation.
/// Thread-safe; each file and listing is for one thread at a time.
class Archive {
 public:
  virtual ~Archive() = default;

  /// Makes later calls resolve no path as it was before this call. It does not block.
  virtual void discard_cached_names() {}

  /// These three do not follow a symlink in the last component of `path`.
  virtual Result<ArchiveAttributes> get_attributes(const std::string& path) = 0;
  virtual Status set_mtime(const std::string& path, int64_t mtime_ns) = 0;
  virtual Result<std::unique_ptr<ArchiveFile>> open_file(const std::string& path,
                                                         OpenMode mode) = 0;

  /// Creates `path`, which must not exist, and opens it for update. The directory's default ACL
  /// applies to `mode`, and the process's umask does not.
  virtual Result<std::unique_ptr<ArchiveFile>> create_file(const std::string& path,
                                                           uint32_t mode) = 0;

  virtual Status set_mode(const std::string& path, uint32_t mode) = 0;

  /// Returns whether `set_mode` would clear the setgid bit of `path`: it has that bit, and the user
  /// is not in its group.
  virtual Result<bool> would_lose_setgid(const std::string& /*path*/) { return false; }

  virtual Result<std::string> read_symlink(const std::string& path) = 0;
  virtual Status make_symlink(const std::string& path, const std::string& target) = 0;
  virtual Status make_link(const std::string& path, const std::string& new_path) = 0;
  virtual Status rename_file(const std::string& path, const std::string& new_path) = 0;
  virtual Status unlink_file(const std::string& path) = 0;

  /// Treats `mode` as `create_file` does. Without one, the directory gets that of `mkdir`(1).
  virtual Status make_directory(const std::string& path, std::optional<uint32_t> mode) = 0;
  virtual Status remove_directory(const std::string& path) = 0;
  virtual Result<std::unique_ptr<ArchiveListing>> open_directory(const std::string& path,
                                                                 HiddenEntries hidden) = 0;
  Result<std::unique_ptr<ArchiveListing>> open_directory(const std::string& path) {
    return open_directory(path, HiddenEntries::kOmitted);
  }

  /// Applies `update`, and makes it and the directory's entries durable.
  virtual Status sync_directory(const std::string& path, DirectoryUpdate update) = 0;
};

}  // namespace mayfly
