#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "base/byte_range.h"
#include "base/ids.h"
#include "base/units.h"

namespace mayfly {

inline constexpr size_t kMaxNameLength = 255;
inline constexpr size_t kMaxSymlinkLength = 4095;
inline constexpr size_t kMaxAnnotationLength = 16 * kKiB;
inline constexpr uint32_t kMaxLinkCount = 1 << 20;
inline constexpr uint32_t kModeMask = 07777;
inline constexpr uint64_t kMaxFileSize = std::numeric_limits<int64_t>::max();

/// The largest length of one read, write or append.
inline constexpr uint64_t kMaxIoSize = kMiB;

enum class FileType : uint8_t { kRegular, kDirectory, kSymlink, kFifo, kSocket };

/// What a file's writers would have done with earlier contents under its name.
enum class FileOrigin : uint8_t {
  kTruncated,    ///< It was created with O_TRUNC, imported, or truncated to 0.
  kExtended,     ///< The same, and appends have followed its first contents.
  kExclusive,    ///< It was created with O_EXCL; see fs/api/file_origin.h.
  kUntruncated,  ///< It was created with neither flag.
  kAppended,     ///< An append wrote its first byte, before any truncate.
  /// An earlier attempt's result, which that attempt may have moved to another result's name.
  kRestoredDuplicate,
};

/// How a writer has died. A truncate to 0 clears that mark, and so does the close of a node that
/// has returned.
enum class WriteInterruption : uint8_t {
  kNone,
  /// Its process or node died with the file open, after a sync of all its modifications.
  kAfterSync,
  /// Its node was evicted, with a writable handle that had no modifications since its open or since
  /// the close of a descriptor, which may have had a duplicate.
  kUnknown,
  /// A process with unsynced modifications died from a signal. While this mark lasts,
  /// `Attributes::sync_count` does not change.
  kKilled,
  /// As `kKilled` and `kAfterSync`, if every dead writer had got a termination request: SIGTERM,
  /// SIGINT, SIGHUP or SIGPIPE.
  kTerminated,
  kTerminatedAfterSync,
  /// A write and a close or fsync, through a handle that was opened after the last death, have
  /// replaced one of the other marks. The file counts as closed, but may not have been repaired.
  kSuperseded,
};

/// A close has followed all writes, but their handle has other descriptors or mappings.
inline constexpr uint64_t kUnconfirmedClosedSize = UINT64_MAX;

struct Attributes {
  FileId id;
  FileType type = FileType::kRegular;
  /// As `has_unsynced_writes` for modifications that no close has followed, also those of a writer
  /// that is known to have died with the file open. It fills padding: IPC slots have no spare byte.
  bool has_unclosed_writes = false;
  bool has_atime = false;  ///< An `AttributeChange` has set it; reads do not.
  FileOrigin origin = FileOrigin::kTruncated;
  uint32_t mode = 0;  ///< Permission bits, within `kModeMask`.
  uint64_t size = 0;
  int64_t mtime_ns = 0;
  int64_t ctime_ns = 0;
  int64_t atime_ns = 0;  ///< With `has_atime`. An optional would not fit into an `ipc::Slot`.
  /// Increases with every change of the inode. If two readings are equal and have no writer, the
  /// file's contents did not change between them.
  uint64_t version = 0;
  uint32_t truncate_count = 0;
  uint32_t registration_count = 0;  ///< How often a node has become a writer since the create.
  /// Changes whenever a close or fsync has followed modifications of the contents, and when a
  /// writer is evicted that may have done so. It is 0 only until the creator first closes or syncs
  /// the file. For a file with writers it is current only in the result of `collect_attributes`.
  uint32_t sync_count = 0;
  uint32_t link_count = 1;           ///< The number of names, which is 1 for a directory.
  bool is_linked = true;             ///< False once the file has lost its last name.
  bool has_writer = false;           ///< Some node has the file open for writing.
  bool has_several_writers = false;  ///< More than one node has.
  /// Some node has created, written or emptied the file (or is writing it), and has not closed or
  /// synced it since. It is exact in the result of `collect_attributes`, and may elsewhere be set
  /// for any file with a writer. If two such results do not have it, and have equal `sync_count`,
  /// `truncate_count` and `size`, the contents did not change between them.
  bool has_unsynced_writes = false;
  /// A node was evicted while it had unsynced writes. It is cleared like
  /// `interruption`.
  bool has_lost_writer = false;
  WriteInterruption interruption = WriteInterruption::kNone;
  bool is_damaged = false;  ///< See fs/io/damage.h. Truncating to 0 clears it.
  /// Some data or entries are still only in the archive. It is cleared without a recall or a new
  /// version, and is never set again.
  bool is_importing = false;
  /// If all unclosed writes are appends, the size before them, and otherwise 0 or
  /// `kUnconfirmedClosedSize`. It is current only in the result of `collect_attributes`. It is 0
  /// with `has_dead_writer()`.
  uint64_t closed_size = 0;

  bool has_closed_prefix() const {
    return closed_size != 0 && closed_size < kUnconfirmedClosedSize;
  }

  bool has_dead_writer() const {
    return has_lost_writer || (interruption != WriteInterruption::kNone &&
                               interruption != WriteInterruption::kSuperseded);
  }
};

/// An annotation is an opaque description of a file's contents, such as a checksum. It is stored in
/// the inode, and is dropped when the file is opened for writing or truncated.
struct AnnotatedAttributes {
  Attributes attributes;
  std::string annotation;
  int64_t birth_time_ns = 0;  ///< Of a directory.
};

/// What a name must refer to when a request takes effect. The default accepts everything.
struct EntryCondition {
  bool must_be_absent = false;
  std::optional<FileId> file;
  std::optional<int64_t> ctime_ns;  ///< Of `file`.
  /// For `link_file`: the names that must lead from the root to the directory. The sender checks
  /// it.
  std::vector<std::string> directory_path;
};

/// What has followed a failed writeback. See metadata/files/damaged_files.h.
enum class DamageEvent : uint8_t {
  kNone,
  kErrorReported,  ///< An `msync`, `fsync` or unlock on the sender's node has returned the error.
  kRead,           ///< A program may have read the file.
};

/// The fields to change; the others keep their values.
struct AttributeChange {
  std::optional<uint32_t> mode;
  std::optional<uint64_t> size;
  std::optional<int64_t> mtime_ns;
  std::optional<int64_t> atime_ns;
  bool marks_damaged = false;
  std::optional<std::string> annotation;  ///< For directories only.
  bool marks_killed_writer = false;  ///< See fs/io/killed_writers.h. It excludes the other fields.
  std::optional<uint32_t> cleared_kill_count;
  bool marks_killed_synced_writer = false;  ///< Like `marks_killed_writer`.
  bool was_writer_terminated = false;  ///< With either mark. See `WriteInterruption::kTerminated`.
  bool keeps_readable = false;         ///< With `marks_damaged`: no acknowledged byte is missing.
  DamageEvent damage_event = DamageEvent::kNone;  ///< It excludes the other fields.
};

struct DirectoryEntry {
  std::string name;
  FileId id;
  FileType type = FileType::kRegular;
};

/// Consecutive entries in the byte order of their names.
struct DirectoryPage {
  std::vector<DirectoryEntry> entries;
  std::optional<std::string> resume_after;  ///< Set if more entries may follow.
};

}  // namespace mayfly
