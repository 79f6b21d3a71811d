#include "staging/precopy/restored_files.h"

#include "fs/imports/import_control.h"
#include "staging/archive/archive_files.h"
#include "staging/archive/temporary_name.h"

namespace mayfly::staging {
namespace {

std::string get_restoration_note_name(std::string_view source_path) {
  return fmt::format("_imported_{:016x}", hash_name(source_path));
}

std::string get_replacement_note_name(std::string_view source_path) {
  return fmt::format("_replaced_{:016x}", hash_name(source_path));
}

std::string get_result_source_path(const Transfer& transfer, std::string_view path) {
  return join_path(transfer.result_directory, strip_directory(path, transfer.archive_directory));
}

}  // namespace

Task<Result<Attributes>> look_up_store_path(FileSystem& file_system, std::string store_path) {
  Attributes entry{kRootDirectory, FileType::kDirectory};
  for (const std::string& name : split_path(store_path)) {
    if (entry.type != FileType::kDirectory) co_return Error{ENOTDIR};
    CO_ASSIGN_OR_RETURN(entry, co_await file_system.look_up_for_opening(entry.id, name));
  }
  co_return entry;
}

Task<Status> create_note(FileSystem& file_system, std::string name, FileId file) {
  CO_RETURN_IF_ERROR(co_await file_system.make_symlink(kHiddenDirectory, std::move(name),
                                                       std::to_string(file.value)));
  co_return {};
}

Task<Result<FileId>> find_note(FileSystem& file_system, std::string name) {
  CO_ASSIGN_OR_RETURN(const Attributes note,
                      co_await file_system.look_up(kHiddenDirectory, std::move(name)));
  CO_ASSIGN_OR_RETURN(const std::string target, co_await file_system.read_symlink(note.id));
  co_return FileId{std::stoull(target)};
}

Task<Status> record_restoration(FileSystem& file_system, std::string_view source_path,
                                FileId file) {
  co_return ignore_error(
      co_await create_note(file_system, get_restoration_note_name(source_path), file), EEXIST);
}

Task<Result<FileId>> find_restored_file(FileSystem& file_system, std::string_view source_path) {
  return find_note(file_system, get_restoration_note_name(source_path));
}

Task<Result<bool>> was_result_restored(const StagingEnvironment& environment,
                                       const Transfer& transfer, std::string path) {
  if (transfer.result_directory.empty()) co_return false;
  const Result<FileId> file =
      co_await find_restored_file(environment.file_system, get_result_source_path(transfer, path));
  if (file.get_code() != ENOENT) CO_RETURN_IF_ERROR(file);
  co_return file.is_ok();
}

Task<Status> record_replacement(FileSystem& file_system, std::string_view source_path,
                                FileId file) {
  co_return ignore_error(
      co_await create_note(file_system, get_replacement_note_name(source_path), file), EEXIST);
}

Task<Result<bool>> was_result_replaced(const StagingEnvironment& environment,
                                       const Transfer& transfer, std::string path) {
  if (transfer.result_directory.empty()) co_return false;
  for (path = get_result_source_path(transfer, path); path != "/"; path = get_parent_path(path)) {
    const Result<FileId> file =
        co_await find_note(environment.file_system, get_replacement_note_name(path));
    if (file) co_return true;
    CO_RETURN_IF_ERROR(ignore_error(file.get_error(), ENOENT));
  }
  co_return false;
}

std::string get_rewrite_note_name(FileId file) {
  return fmt::format("_rewritten_{:016x}", file.value);
}

Task<Result<bool>> is_unchanged_result(const StagingEnvironment& environment,
                                       const Transfer& transfer, const std::string& path,
                                       const Attributes& source) {
  // A cached `is_importing` may be outdated only if it is set.
  if (transfer.result_directory.empty() || !source.is_importing ||
      source.version != kImportedVersion)
    co_return false;
  CO_ASSIGN_OR_RETURN(
      const std::string source_path,
      co_await environment.imports.get_restored_source(source.id, environment.io_timeout));
  co_return source_path == get_result_source_path(transfer, path);
}

Task<Status> wait_for_restored_data(const StagingEnvironment& environment, const Transfer& transfer,
                                    std::string path) {
  if (transfer.replaced_directory.empty()) co_return {};
  FileSystem& file_system = environment.file_system;
  const Result<FileId> id =
      co_await find_restored_file(file_system, get_result_source_path(transfer, path));
  if (!id) co_return ignore_error(id.get_error(), ENOENT);
  // An unlinked file still exists while it is open.
  const Result<Attributes> file = co_await file_system.get_attributes(*id);
  if (!file) co_return ignore_error(file.get_error(), ESTALE);
  const Status status =
      co_await environment.imports.wait_for_data(*id, file->size, environment.io_timeout);
  co_return file->is_linked ? status : Status();
}

}  // namespace mayfly::staging
