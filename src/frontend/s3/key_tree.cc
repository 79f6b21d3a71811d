#include "frontend/s3/key_tree.h"

#include <algorithm>

#include "frontend/s3/text.h"

namespace mayfly::s3 {
namespace {

constexpr uint32_t kEntriesPerPage = 128;
constexpr int kMaxConditionalAttempts = 4;

Error make_missing_key_error() { return {kNoSuchKey, "the key does not exist"}; }

Task<Result<Attributes>> find_or_make_directory(FileSystem& file_system, const EntryName& entry) {
  while (true) {
    Result<Attributes> found = co_await file_system.look_up(entry.directory, entry.name);
    if (found.get_code() != ENOENT) co_return found;
    found = co_await file_system.make_directory(entry.directory, entry.name, kDirectoryMode);
    if (found.get_code() == ENOENT) co_return make_moved_directory_error();
    if (found.get_code() != EEXIST) co_return found;
  }
}

Task<Result<Object>> find_marker(FileSystem& file_system, FileId directory) {
  auto found = co_await file_system.get_annotated_attributes(directory);
  if (!found && found.get_code() != ESTALE) co_return found.get_error();
  if (!found || found->annotation.empty()) co_return make_missing_key_error();
  // The keys below a marker are no modification of it.
  found->attributes.mtime_ns = found->birth_time_ns;
  co_return make_object(*found);
}

/// Evaluates `conditions` now, and returns the condition that `entry` is still what it is now.
Task<Result<EntryCondition>> check_write_conditions(FileSystem& file_system, const EntryName& entry,
                                                    const WriteConditions& conditions) {
  if (!conditions.if_match) {
    const Result<Attributes> found = co_await file_system.look_up(entry.directory, entry.name);
    if (found.get_code() == ENOENT) co_return EntryCondition{.must_be_absent = true};
    CO_RETURN_IF_ERROR(found);
    if (!conditions.must_be_absent || found->type != FileType::kRegular) {
      co_return EntryCondition{.file = found->id};
    }
  } else {
    CO_ASSIGN_OR_RETURN(const Object object, co_await find_object(file_system, entry));
    CO_RETURN_IF_ERROR(check_if_match(*conditions.if_match, object));
    if (!conditions.must_be_absent) {
      co_return EntryCondition{.file = object.attributes.id,
                               .ctime_ns = object.attributes.ctime_ns};
    }
  }
  co_return Error{kPreconditionFailed, "the key exists"};
}

/// Awaits `write`, again if it fails with ECANCELED and `conditions` still hold. Without an ETag
/// to match, each such failure means that another write of the name has succeeded.
Task<Status> write_conditionally(FileSystem& file_system, const EntryName& entry,
                                 const WriteConditions& conditions, ConditionalWrite write) {
  for (int attempt = 0; !conditions.if_match || attempt < kMaxConditionalAttempts; ++attempt) {
    CO_ASSIGN_OR_RETURN(const EntryCondition condition,
                        co_await check_write_conditions(file_system, entry, conditions));
    const Status status = co_await write(condition);
    if (status.get_code() != ECANCELED) co_return status;
  }
  co_return Error{kConditionalRequestConflict, "the object is being changed concurrently"};
}

Task<Status> delete_marker(FileSystem& file_system, FileId bucket, std::string_view key) {
  CO_ASSIGN_OR_RETURN(const EntryName marker, co_await find_entry(file_system, bucket, key));
  CO_RETURN_IF_ERROR(co_await find_marker(file_system, marker.directory));
  CO_RETURN_IF_ERROR(co_await file_system.set_attributes(marker.directory, {.annotation = ""}));
  key.remove_suffix(1);
  CO_ASSIGN_OR_RETURN(const EntryName entry, co_await find_entry(file_system, bucket, key));
  const Status status =
      co_await file_system.remove_unannotated_directory(entry.directory, entry.name);
  co_return status.get_code() == ENOTEMPTY || status.get_code() == EACCES ? Status() : status;
}

Task<Status> delete_file(FileSystem& file_system, FileId bucket, std::string_view key,
                         WriteConditions conditions) {
  CO_ASSIGN_OR_RETURN(const EntryName entry, co_await find_entry(file_system, bucket, key));
  const auto unlink_object = [&](EntryCondition condition) -> Task<Status> {
    // The path is walked again, so the file of `condition` has had the key.
    CO_ASSIGN_OR_RETURN(const Object object, co_await find_key(file_system, bucket, key));
    // Otherwise the key has been written since, and this deletion counts as earlier.
    if (object.attributes.id != condition.file && !conditions.if_match) co_return {};
    co_return co_await file_system.unlink_file_if(entry.directory, entry.name, condition);
  };
  co_return co_await write_conditionally(file_system, entry, conditions, unlink_object);
}

Task<Status> remove_directories(FileSystem& file_system, FileId parent,
                                const DirectoryEntry& directory) {
  if (directory.type != FileType::kDirectory) co_return Error{ENOTEMPTY};
  CO_RETURN_IF_ERROR(co_await visit_pages(
      file_system, directory.id, "", [&](const auto& entries) -> Task<Result<bool>> {
        for (const DirectoryEntry& entry : entries) {
          CO_RETURN_IF_ERROR(co_await remove_directories(file_system, directory.id, entry));
        }
        co_return true;
      }));
  // The annotation of a bucket's own directory is no marker.
  const auto remove = parent == kRootDirectory ? &FileSystem::remove_directory
                                               : &FileSystem::remove_unannotated_directory;
  const Status status = co_await (file_system.*remove)(parent, directory.name);
  co_return status.get_code() == ENOENT ? Status() : status;
}

Task<Result<bool>> is_marker(FileSystem& file_system, FileId directory) {
  const Result<Object> marker = co_await find_marker(file_system, directory);
  if (!marker && marker.get_code() != kNoSuchKey) co_return marker.get_error();
  co_return marker.is_ok();
}

/// Returns whether an object or, with `counts_all_types`, any other file is below `directory`.
Task<Result<bool>> search_tree(FileSystem& file_system, FileId directory, bool counts_all_types) {
  const auto is_counted = [&](const DirectoryEntry& entry) {
    return counts_all_types ? entry.type != FileType::kDirectory : entry.type == FileType::kRegular;
  };
  // An unsorted listing can stop after a few shards.
  for (DirectoryCursor cursor{directory};;) {
    const auto entries = co_await file_system.read_directory(cursor);
    if (entries.get_code() == ESTALE) co_return false;
    CO_RETURN_IF_ERROR(entries);
    if (entries->empty()) co_return false;
    if (std::ranges::any_of(*entries, is_counted)) co_return true;
    for (const DirectoryEntry& entry : *entries) {
      if (entry.type != FileType::kDirectory) continue;
      CO_ASSIGN_OR_RETURN(bool is_found,
                          co_await search_tree(file_system, entry.id, counts_all_types));
      if (is_found) co_return true;
      CO_ASSIGN_OR_RETURN(is_found, co_await is_marker(file_system, entry.id));
      if (is_found) co_return true;
    }
  }
}

}  // namespace

Status check_bucket_name(std::string_view name) {
  const bool is_printable =
      remove_invalid_utf8(name) == name && std::ranges::none_of(name, is_control_character);
  if (is_printable && check_name(name)) return {};
  return make_error(kInvalidBucketName, "'{}' is not a printable name of a directory", name);
}

Error make_marker_data_error(std::string_view key) {
  return make_error(kInvalidArgument, "key '{}' names a directory, which cannot hold data", key);
}

Error make_moved_directory_error() {
  return {kServiceUnavailable, "a directory of the key was moved or removed during the upload"};
}

Status check_key(std::string_view key, size_t max_length) {
  if (key.size() > max_length) {
    return make_error(kKeyTooLongError, "the key has {} bytes; the limit is {}", key.size(),
                      max_length);
  }
  if (key.empty()) return Error{kInvalidArgument, "the key is empty"};
  const std::string_view path = key.substr(0, key.size() - (key.ends_with('/') ? 1 : 0));
  for (const std::string_view name : split_text(path, '/')) {
    const Status status = check_name(name);
    if (status) continue;
    if (status.get_code() == ENAMETOOLONG) {
      return make_error(kKeyTooLongError, "key '{}' cannot be a path: a component exceeds {} bytes",
                        key, kMaxNameLength);
    }
    return make_error(kInvalidArgument,
                      "key '{}' cannot be a path: a component is empty, '.' or '..', or has a NUL",
                      key);
  }
  return {};
}

Task<Result<FileId>> find_file(FileSystem& file_system, const EntryName& entry, FileType type,
                               LookupMethod method) {
  if (!entry.is_valid()) co_return make_missing_key_error();
  const Result<Attributes> found = co_await (file_system.*method)(entry.directory, entry.name);
  if (!found && found.get_code() != ENOENT) co_return found.get_error();
  if (!found || found->type != type) co_return make_missing_key_error();
  co_return found->id;
}

Task<Result<FileId>> find_bucket(FileSystem& file_system, std::string name) {
  CO_RETURN_IF_ERROR(check_bucket_name(name));
  auto bucket = co_await find_file(file_system, {kRootDirectory, name}, FileType::kDirectory);
  if (bucket.get_code() != kNoSuchKey) co_return bucket;
  co_return make_error(kNoSuchBucket, "bucket '{}' does not exist", name);
}

Task<Result<EntryName>> find_entry(FileSystem& file_system, FileId bucket, std::string_view path) {
  FileId directory = bucket;
  while (path.find('/') != std::string_view::npos) {
    const auto [name, rest] = split_pair(path, '/');
    const EntryName entry{directory, std::string(name)};
    CO_ASSIGN_OR_RETURN(directory, co_await find_file(file_system, entry, FileType::kDirectory));
    path = rest;
  }
  co_return EntryName{directory, std::string(path)};
}

Task<Result<EntryName>> create_directories(FileSystem& file_system, FileId bucket,
                                           std::string_view key) {
  FileId directory = bucket;
  size_t begin = 0;
  for (size_t end = key.find('/'); end != std::string_view::npos; end = key.find('/', begin)) {
    const EntryName entry{directory, std::string(key.substr(begin, end - begin))};
    CO_ASSIGN_OR_RETURN(const Attributes found,
                        co_await find_or_make_directory(file_system, entry));
    if (found.type != FileType::kDirectory) {
      co_return make_error(kInvalidArgument, "key '{}' cannot be a path: '{}' is not a directory",
                           key, key.substr(0, end));
    }
    directory = found.id;
    begin = end + 1;
  }
  co_return EntryName{directory, std::string(key.substr(begin))};
}

Task<Result<Object>> find_object(FileSystem& file_system, const EntryName& entry,
                                 LookupMethod method) {
  if (entry.name.empty()) co_return co_await find_marker(file_system, entry.directory);
  while (true) {
    CO_ASSIGN_OR_RETURN(const FileId id,
                        co_await find_file(file_system, entry, FileType::kRegular, method));
    const auto file = co_await file_system.get_annotated_attributes(id);
    if (file) co_return make_object(*file);
    if (file.get_code() != ESTALE) co_return file.get_error();
  }
}

Task<Result<Object>> find_key(FileSystem& file_system, FileId bucket, std::string_view key) {
  CO_ASSIGN_OR_RETURN(const EntryName entry, co_await find_entry(file_system, bucket, key));
  co_return co_await find_object(file_system, entry);
}

Task<Result<Object>> find_listed_object(FileSystem& file_system, FileId directory,
                                        const DirectoryEntry& entry) {
  if (entry.type == FileType::kDirectory) co_return co_await find_marker(file_system, entry.id);
  co_return co_await find_object(file_system, {directory, entry.name});
}

Task<Status> replace_entry(FileSystem& file_system, const EntryName& entry,
                           const WriteConditions& conditions, ConditionalWrite write) {
  while (true) {
    Status status = co_await write_conditionally(file_system, entry, conditions, write);
    if (status.get_code() != EISDIR) co_return status;
    status = co_await remove_empty_tree(file_system, entry);
    if (status.get_code() == ENOTEMPTY) {
      co_return make_error(kInvalidArgument,
                           "the key cannot be a path: '{}' is a directory that is not empty",
                           entry.name);
    }
    if (!status && status.get_code() != ENOTDIR) co_return status;
  }
}

Task<Status> delete_key(FileSystem& file_system, FileId bucket, std::string_view key,
                        std::optional<std::string_view> if_match) {
  CO_RETURN_IF_ERROR(check_key(key, kMaxReadableKeyLength));
  const bool names_marker = key.ends_with('/');
  if (names_marker && if_match) {
    co_return Error{kNotImplemented, "a directory marker cannot be deleted conditionally"};
  }
  const Status status =
      co_await (names_marker ? delete_marker(file_system, bucket, key)
                             : delete_file(file_system, bucket, key, {.if_match = if_match}));
  const int code = status.get_code();
  if (code != kNoSuchKey && code != ENOENT && code != ESTALE && code != EISDIR) co_return status;
  co_return if_match ? make_missing_key_error() : Status();
}

Task<Result<bool>> contains_object(FileSystem& file_system, FileId directory) {
  CO_ASSIGN_OR_RETURN(const bool is_found,
                      co_await search_tree(file_system, directory, /*counts_all_types=*/false));
  if (is_found) co_return true;
  co_return co_await is_marker(file_system, directory);
}

Task<Status> remove_empty_tree(FileSystem& file_system, const EntryName& entry) {
  const Result<FileId> id = co_await find_file(file_system, entry, FileType::kDirectory);
  if (!id) co_return id.get_code() == kNoSuchKey ? Status() : id.get_error();
  CO_ASSIGN_OR_RETURN(const bool is_annotated, co_await is_marker(file_system, *id));
  if (is_annotated && entry.directory != kRootDirectory) co_return Error{ENOTEMPTY};
  CO_ASSIGN_OR_RETURN(const bool has_contents,
                      co_await search_tree(file_system, *id, /*counts_all_types=*/true));
  if (has_contents) co_return Error{ENOTEMPTY};
  co_return co_await remove_directories(file_system, entry.directory,
                                        {entry.name, *id, FileType::kDirectory});
}

Task<Status> visit_pages(FileSystem& file_system, FileId directory, std::string after_name,
                         PageVisitor visitor) {
  while (true) {
    auto page = co_await file_system.read_sorted_entries(directory, after_name, kEntriesPerPage);
    if (page.get_code() == ESTALE) co_return {};
    CO_RETURN_IF_ERROR(page);
    CO_ASSIGN_OR_RETURN(const bool continues, co_await visitor(page->entries));
    if (!continues || !page->resume_after) co_return {};
    after_name = *std::move(page->resume_after);
  }
}

}  // namespace mayfly::s3
