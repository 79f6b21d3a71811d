#pragma once

// Maps buckets and keys to directories and files.
//
// A bucket is a directory of the root, and a key is a path in it. A key that ends with a slash is a
// directory marker: an empty object that exists while the directory has an annotation. Deleting an
// object leaves its directories. Those without an object below them count as absent, and are
// removed when they are in the way. Symbolic links are not objects, and are not followed.

#include "frontend/s3/conditions.h"
#include "fs/api/file_system.h"
#include "metadata/protocol/records.h"

namespace mayfly::s3 {

/// For files that were made through the mount.
inline constexpr size_t kMaxReadableKeyLength = 4096;
inline constexpr size_t kMaxKeyLength = 1024;

/// Fails with InvalidBucketName unless `name` is printable UTF-8 and can be that of a directory.
Status check_bucket_name(std::string_view name);

Error make_marker_data_error(std::string_view key);
Error make_moved_directory_error();

/// Fails with InvalidArgument or KeyTooLongError unless `key` can be a path.
Status check_key(std::string_view key, size_t max_length);

using LookupMethod = decltype(&FileSystem::look_up);

/// Fails with NoSuchKey unless `entry` exists and has `type`.
Task<Result<FileId>> find_file(FileSystem& file_system, const EntryName& entry, FileType type,
                               LookupMethod method = &FileSystem::look_up);

/// Fails with InvalidBucketName or NoSuchBucket unless `name` is that of a bucket.
Task<Result<FileId>> find_bucket(FileSystem& file_system, std::string name);

/// Returns the entry of `path`, whose name is empty if `path` is empty or ends with a slash. Fails
/// with NoSuchKey if one of the directories before the name does not exist.
Task<Result<EntryName>> find_entry(FileSystem& file_system, FileId bucket, std::string_view path);

/// As `find_entry` for a valid key, but creates the directories.
Task<Result<EntryName>> create_directories(FileSystem& file_system, FileId bucket,
                                           std::string_view key);

/// Fails with NoSuchKey unless `entry` is an object.
Task<Result<Object>> find_object(FileSystem& file_system, const EntryName& entry,
                                 LookupMethod method = &FileSystem::look_up);

/// As above, for the entry of `key`.
Task<Result<Object>> find_key(FileSystem& file_system, FileId bucket, std::string_view key);

/// As above, for an `entry` of a listing of `directory`.
Task<Result<Object>> find_listed_object(FileSystem& file_system, FileId directory,
                                        const DirectoryEntry& entry);

/// Awaits `write`, which puts a file at `entry` if its argument holds, until `conditions` have held
/// at that moment or have failed. It can replace only what `entry` was before its call. Removes a
/// directory without objects that has the name.
using ConditionalWrite = std::function<Task<Status>(EntryCondition)>;
Task<Status> replace_entry(FileSystem& file_system, const EntryName& entry,
                           const WriteConditions& conditions, ConditionalWrite write);

/// Without `if_match`, deleting an object that does not exist succeeds.
Task<Status> delete_key(FileSystem& file_system, FileId bucket, std::string_view key,
                        std::optional<std::string_view> if_match);

/// Returns whether `directory` is a marker or has an object below it.
Task<Result<bool>> contains_object(FileSystem& file_system, FileId directory);

/// Removes the directory `entry` with its subdirectories, if it exists. Fails with ENOTEMPTY if
/// they hold anything else.
Task<Status> remove_empty_tree(FileSystem& file_system, const EntryName& entry);

/// Awaits `visitor` for the entries of `directory` that follow `after_name`, a page at a time and
/// in order, while it yields true. A directory that has been removed has no entries.
using PageVisitor = std::function<Task<Result<bool>>(const std::vector<DirectoryEntry>&)>;
Task<Status> visit_pages(FileSystem& file_system, FileId directory, std::string after_name,
                         PageVisitor visitor);

}  // namespace mayfly::s3
