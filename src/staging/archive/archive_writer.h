#pragma once

#include "staging/transfer/copier.h"
#include "staging/transfer/worker_context.h"

namespace mayfly::staging {

/// Returns whether `file` has a live or a dead writer.
inline bool may_be_incomplete(const Attributes& file) {
  return file.has_writer || file.has_lost_writer || file.interruption != WriteInterruption::kNone;
}

/// Writes files of the store to new paths in the archive, and verifies them by reading them back.
/// After an error the caller must unlink the path.
class ArchiveWriter {
 public:
  /// The arguments must outlive the writer.
  ArchiveWriter(WorkerContext& context, Attempt& attempt, FileSystem& file_system)
      : context_(context), attempt_(attempt), file_system_(file_system) {}

  /// Fails unless `file` has a name, no damage and, unless the transfer is partial, no live or dead
  /// writer. With `allows_unclosed` a stage-out accepts both, and a precopy a superseded writer.
  /// The `version` of a file that is accepted with a live writer is UINT64_MAX.
  Task<Result<Attributes>> get_stable_attributes(FileId file, bool allows_unclosed = false);

  /// Fails unless the file still is as `get_stable_attributes` returned it in `source`. Only that
  /// makes the result of `write_copy` a copy of one version.
  Task<Status> check_unchanged(const Attributes& source);

  /// Creates `path` as a durable copy of `source`, a regular file or a symlink. `directory_path` is
  /// a symlink's directory within the transfer.
  Task<Result<VerifiedCopy>> write_copy(const Attributes& source, const std::string& path,
                                        std::string directory_path = "");

  /// As `write_copy`, for a symlink to `target` that need not exist any more.
  Task<Result<VerifiedCopy>> write_symlink(const Attributes& source, const std::string& target,
                                           const std::string& path);

  /// Writes and verifies chunks of a file that `write_copy` has created on any node.
  Task<Result<FileChecksum>> copy_chunks(const ChunkWork& work);

  /// Succeeds only if no successor of the attempt had started when it was called.
  Task<Status> confirm_no_successor();

 private:
  struct WrittenChunks {
    FileChecksum checksum;
    ArchiveAttributes attributes;
  };

  Task<Result<VerifiedCopy>> write_contents(const Attributes& source, LazyArchiveFile& file);
  Task<Result<WrittenChunks>> write_chunks(const ChunkWork& work, LazyArchiveFile& file,
                                           std::optional<PreservedAttributes> attributes);
  Task<Result<FileChecksum>> copy_ranges(const ChunkWork& work, const OpenedFile& source,
                                         LazyArchiveFile& file, const CopyBuffer& buffer);
  Task<Status> copy_piece(FileHandle source, LazyArchiveFile& file, uint64_t offset,
                          std::span<std::byte> piece, FileChecksum& checksum);
  Task<Result<std::vector<ByteRange>>> read_piece(FileHandle source, uint64_t offset,
                                                  std::span<std::byte> piece);
  Task<Result<std::string>> compute_sha256(FileHandle source, uint64_t file_size);

  WorkerContext& context_;
  Attempt& attempt_;
  FileSystem& file_system_;
};

}  // namespace mayfly::staging
