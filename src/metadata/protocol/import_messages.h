#pragma once

// The requests of overlapped stage-in. docs/staging-protocol.md describes the protocol.

#include "metadata/imports/import_source.h"
#include "metadata/protocol/messages.h"

namespace mayfly {

/// Is set in the id of every inode that an import creates, so other files need no further check.
inline constexpr uint64_t kImportedIdBit = uint64_t{1} << (kFileSerialBits - 1);

constexpr bool is_imported_id(FileId file) { return (file.value & kImportedIdBit) != 0; }

/// The unit of import: a chunk of a regular file, one name of a directory, or, with an empty
/// `name`, all names of a directory.
struct ImportPart {
  FileId file;
  uint64_t chunk_index = 0;
  std::string name;

  bool is_valid() const { return name.empty() || check_name(name).is_ok(); }
  friend auto operator<=>(const ImportPart&, const ImportPart&) = default;
};

/// Creates the directory `name`, or selects the root if `name` is empty. With a `source_path`, the
/// directory imports that path's entries, and must be empty and unknown to applications.
struct BeginImport {
  MAYFLY_SHARD_REQUEST("metadata.begin_import", kMetadata, kMutate);
  using Reply = FileId;

  uint64_t token = 0;  ///< Random. Only the first request with it has an effect, from any node.
  FileId parent;
  std::string name;
  std::string source_path;
  std::string filter;  ///< See `SourceFile`.

  bool is_valid() const { return name.empty() || check_name(name).is_ok(); }
  Space estimate_space() const {
    return estimate_metadata_space(name.size() + source_path.size() + filter.size());
  }
};

/// The bytes of `source` before offset `end`, which no truncate has cut off.
struct ImportedPrefix {
  SourceFile source;
  uint64_t end = 0;
};

/// Goes to the inode's shard, which imports `part` ahead of background work and waits a short while
/// for it. Fails with EIO if it will never arrive.
struct AwaitImport {
  MAYFLY_SHARD_REQUEST("metadata.await_import", kMetadata, kReadRecords);
  struct Reply {
    bool has_arrived = false;
    bool is_importing = true;     ///< Other parts of the file are missing.
    uint64_t progress_count = 0;  ///< See `Importer::progress_count`.
    bool is_read_only = false;    ///< A sole survivor answers, so an arrival may be uncommitted.
    /// Is set if the part is missing and the store is full or read-only.
    std::optional<ImportedPrefix> unstored_source;
  };

  ImportPart part;
};

/// From a directory's primary: creates the entry and the inode of `source_path`, unless the entry
/// exists. Fails as `ImportSource::read_entry` does.
struct ImportEntry {
  MAYFLY_SHARD_REQUEST("metadata.import_entry", kMetadata, kMutate);
  using Reply = Empty;

  EntryName name;
  std::string source_path;
  std::string filter;
  bool is_demanded = false;
};

/// From an inode's primary: copies `range`, which lies within one chunk, from `source`.
struct ImportChunk {
  MAYFLY_SHARD_REQUEST("metadata.import_chunk", kMetadata, kMutate);
  using Reply = uint64_t;  ///< The result of `ImportSource::read_range`.

  FileRange range;
  SourceFile source;
  bool is_demanded = false;

  bool is_valid() const { return range.end <= source.size && source.size <= kMaxFileSize; }
};

/// Ends the background priority of the running `ImportChunk` for `part`.
struct DemandChunk {
  static constexpr std::string_view kName = "metadata.demand_chunk";
  static constexpr Channel kChannel = Channel::kMetadata;

  ImportPart part;
};

/// The files and symlinks that a shard, or the whole store, has found so far.
struct ImportTotals {
  uint64_t file_count = 0;
  uint64_t size_bytes = 0;
  uint64_t allocated_bytes = 0;

  void add_totals(const ImportTotals& other) {
    file_count += other.file_count;
    size_bytes += other.size_bytes;
    allocated_bytes += other.allocated_bytes;
  }

  friend bool operator==(const ImportTotals&, const ImportTotals&) = default;
};

struct GetImportState {
  MAYFLY_SHARD_REQUEST("metadata.get_import_state", kMetadata, kReadRecords);
  struct Reply {
    ImportTotals totals;
    bool has_pending_directories = false;
    bool has_pending_files = false;
    bool has_failures = false;
  };
};

struct ImportFailure {
  std::string source_path;
  std::optional<FileType> type;  ///< Absent if it is unknown or unsupported.
  std::string error;
};

struct ListImportFailures {
  MAYFLY_SHARD_REQUEST("metadata.list_import_failures", kMetadata, kReadRecords);
  struct Reply {
    std::vector<ImportFailure> failures;  ///< Empty at the end.
    std::string last_key;
  };

  std::string after_key;
};

}  // namespace mayfly
