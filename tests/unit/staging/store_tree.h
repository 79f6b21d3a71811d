#pragma once

// What an application does to the store, by path.

#include "fs/api/file_system.h"
#include "staging/simulated_archive.h"

namespace mayfly {

Task<Result<FileId>> resolve_store_path(FileSystem& file_system, std::string path);

Task<Result<std::string>> read_store_file(FileSystem& file_system, std::string path);
Task<Result<Tree>> read_store_tree(FileSystem& file_system, std::string path);

/// Creates or truncates the file, writes `contents`, and returns the open handle.
Task<Result<FileHandle>> open_and_write_file(FileSystem& file_system, std::string path,
                                             std::string contents);

/// As `open_and_write_file`, and closes the file.
Task<Status> write_store_file(FileSystem& file_system, std::string path, std::string contents);

Task<Status> rename_store_file(FileSystem& file_system, std::string path, std::string new_path);

}  // namespace mayfly
