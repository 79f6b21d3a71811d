#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "bench/content.h"

namespace mayfly::bench {

/// Describes a benchmark file completely: its content follows from `seed` and `path`.
struct FileSpec {
  std::string path;  ///< Relative to the root directory.
  uint64_t size = 0;
  uint64_t seed = 0;
};

/// Returns errno as an error that names `call` and `path` if `return_value` is negative.
Status check_system_call(int64_t return_value, std::string_view call, const std::string& path);

/// An open benchmark file: writes generate its content and reads check it. Every error names the
/// path. Wrong bytes and a wrong size are EBADMSG. Not thread-safe.
class CheckedFile {
 public:
  /// `flags` are those of open(2).
  static Result<CheckedFile> open(const std::string& root, const FileSpec& spec, int flags);

  /// Each transfers its range with one system call, unless that call returns a short count.
  Status write_range(uint64_t offset, size_t length);
  Status read_range(uint64_t offset, size_t length);
  Status copy_range(CheckedFile& source, uint64_t offset, size_t length);

  /// Calls lseek(2). Later transfers use read(2) and write(2) in place of pread(2) and pwrite(2),
  /// so their `offset` must be the file offset.
  Status seek(uint64_t offset, int whence);
  Result<CheckedFile> duplicate() const;
  int get_descriptor() const { return descriptor_.get(); }

  /// Checks that `data` is the content at `offset`.
  Status check_bytes(uint64_t offset, std::span<const std::byte> data) const;

  /// Compares the size from fstat(2) with that of the `FileSpec`.
  Status check_size() const;
  Status evict_from_page_cache();
  Status sync();
  Status close();

 private:
  CheckedFile(FileDescriptor descriptor, std::string path, uint64_t expected_size, Content content);

  Status write_buffer(uint64_t offset, std::span<const std::byte> data);
  Status read_buffer(uint64_t offset, std::span<std::byte> data);

  FileDescriptor descriptor_;
  std::string path_;
  uint64_t expected_size_;
  Content content_;
  bool uses_file_offset_ = false;
};

enum class SyncMode : uint8_t { kNone, kFsync };

/// Whole-file operations below one root directory, with the errors of `CheckedFile`. Thread-safe.
class FileTree {
 public:
  /// `transfer_size` is the length of the longest read or write call.
  FileTree(std::string root, size_t transfer_size);

  /// Returns a tree with the same transfer size at another root.
  FileTree with_root(std::string root) const { return {std::move(root), transfer_size_}; }

  std::string resolve_path(std::string_view path) const;
  Result<CheckedFile> open_file(const FileSpec& spec, int flags) const;

  /// Creates or replaces the file.
  Status write_file(const FileSpec& spec, SyncMode sync_mode = SyncMode::kNone) const;

  /// Checks the file's size and all its bytes.
  Status read_file(const FileSpec& spec) const;

  /// Opens the file, checks slab `slab_index` (modulo the file's slab count) and closes it.
  /// `slab_size` must be from 1 to the file's size.
  Status read_slab(const FileSpec& spec, uint64_t slab_index, uint64_t slab_size) const;

  /// Checks the size that stat(2) reports.
  Status stat_file(const FileSpec& spec) const;

  /// Makes the calls of Python's `os.makedirs(path, exist_ok=True)`. The parent must exist.
  Status ensure_directory(std::string_view path) const;

  /// Copies the file to the same path in `destination`.
  Status copy_file(const FileSpec& spec, const FileTree& destination) const;

  /// Does the work of a verified stage-out: copies and syncs the file, reads the copy back past the
  /// page cache, and syncs its directory.
  Status archive_file(const FileSpec& spec, const FileTree& destination) const;

 private:
  template <typename Function>
  Status for_each_range(uint64_t size, Function function) const;

  std::string root_;
  size_t transfer_size_;
};

}  // namespace mayfly::bench
