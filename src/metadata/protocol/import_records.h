#pragma once

// The records of overlapped stage-in. A key is the letter M and then a key as in records.h:
//
//   D directory        Import         a directory that is not yet listed
//   R file             Import         a regular file with missing chunks
//   L file             Import         the same, if chunks are imported only on demand
//   X file             Import         any of them after a failure
//   B file page        uint64_t       a bit for each of 64 chunks, set if the chunk has arrived
//   H file end         uint64_t       the first chunk of a hole that ends before chunk `end`
//   F file [name]      ImportFailure  a line of the report; it outlasts the file
//   S token            FileId         the reply to a `BeginImport`, or that to a `RestoreEntry`
//   T 0                ImportTotals
//
// An inode has an `Import` beside it exactly while `is_importing` is set.

#include "metadata/protocol/import_messages.h"

namespace mayfly {

class MetadataShard;

struct Import {
  FileId file;
  FileType type = FileType::kRegular;
  SourceFile source;
  uint64_t end = 0;  ///< The source's size, or the smallest size that a truncate has set.
  uint64_t first_missing_chunk = 0;
  bool has_failed = false;
  bool is_lazy = false;  ///< No background work imports it, and `ImportTotals` omit it.
};

RecordKey<FileId> make_import_token_key(uint64_t token);

std::optional<Import> load_import(const ShardStore& store, FileId file);

/// Returns the import of `type` with the lowest id from `first` on, except failed and lazy ones.
std::optional<Import> find_pending_import(const ShardStore& store, FileType type, FileId first);

/// Returns the index of the first chunk from `first_index` on that has not arrived.
std::optional<uint64_t> find_missing_chunk(const MetadataShard& shard, const Import& import,
                                           uint64_t first_index);

GetImportState::Reply load_import_state(const ShardStore& store);
ListImportFailures::Reply list_import_failures(const ShardStore& store, std::string after_key);

// Each of the following adds its changes to `mutation`. Those that take an `inode` may change its
// `is_importing`, and the caller stores it.

/// Counts `source`, and adds an import for its contents unless `inode` already has them all.
void add_import(const MetadataShard& shard, Mutation& mutation, FileId file, Inode& inode,
                const SourceEntry& source, bool is_lazy = false);

/// Gives up the source's data beyond `inode.size`. No chunk of `file` may be in flight.
void truncate_import(const MetadataShard& shard, Mutation& mutation, FileId file, Inode& inode);

/// Also marks the chunks within the hole that follows the chunk and ends at offset `hole_end`.
/// Requests for those may still be in flight, since they store nothing.
void mark_chunk_arrived(const MetadataShard& shard, Mutation& mutation, Import import,
                        uint64_t chunk_index, uint64_t hole_end);

/// Erases the import of `file` and clears the flag of its inode.
void mark_import_complete(const MetadataShard& shard, Mutation& mutation, FileId file);

/// Ends the import for good. The parts that have arrived stay readable.
void mark_import_failed(Mutation& mutation, Import import, const Error& error);

/// Adds a line to the report for `file`, or for its entry `name`.
void add_import_failure(Mutation& mutation, FileId file, std::string_view name,
                        const ImportFailure& failure);

void erase_import(const ShardStore& store, Mutation& mutation, FileId file);

}  // namespace mayfly
