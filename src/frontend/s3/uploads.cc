#include "frontend/s3/uploads.h"

#include "base/task_group.h"
#include "frontend/s3/text.h"

namespace mayfly::s3 {
namespace {

constexpr uint32_t kClosedUploadMode = 0700;

using EntryVisitor = std::function<Task<Status>(const DirectoryEntry&)>;

std::string make_directory_name(FileId bucket, std::string_view id) {
  return fmt::format("{:016x}-{}", bucket.value, id);
}

/// Awaits `visitor` concurrently for the entries of `directory` whose names extend `prefix`.
Task<Status> visit_entries(FileSystem& file_system, FileId directory, std::string prefix,
                           EntryVisitor visitor) {
  const auto visit_page = [&](const std::vector<DirectoryEntry>& entries) -> Task<Result<bool>> {
    const size_t count = std::ranges::count_if(
        entries, [&](const DirectoryEntry& entry) { return entry.name.starts_with(prefix); });
    CO_RETURN_IF_ERROR(co_await run_concurrently(
        count, kLookupConcurrency, [&](size_t index) { return visitor(entries[index]); }));
    co_return count == entries.size();
  };
  co_return co_await visit_pages(file_system, directory, prefix, visit_page);
}

Task<Result<Upload>> load_upload(FileSystem& file_system, FileId bucket, std::string_view id,
                                 FileId directory) {
  const auto found = co_await file_system.get_annotated_attributes(directory);
  if (!found && found.get_code() != ESTALE) co_return found.get_error();
  if (!found || found->annotation.empty()) co_return make_missing_upload_error(id);
  co_return Upload{std::string(id), bucket, found->attributes,
                   Decoder(found->annotation).read_value<UploadSettings>(), found->birth_time_ns};
}

Task<Status> remove_upload_directory(FileSystem& file_system, const DirectoryEntry& directory) {
  const auto remove_part = [&](const DirectoryEntry& part) -> Task<Status> {
    const Status status = co_await file_system.unlink_file(directory.id, part.name);
    co_return status.get_code() == ENOENT ? Status() : status;
  };
  const Result<Attributes> closed =
      co_await file_system.set_attributes(directory.id, {.mode = kClosedUploadMode});
  if (!closed) co_return closed.get_code() == ESTALE ? Status() : closed.get_error();
  while (true) {
    CO_RETURN_IF_ERROR(co_await visit_entries(file_system, directory.id, "", remove_part));
    const Status status = co_await file_system.remove_directory(kHiddenDirectory, directory.name);
    // ENOTEMPTY means that another part has arrived meanwhile.
    if (status.get_code() != ENOTEMPTY) co_return status.get_code() == ENOENT ? Status() : status;
  }
}

}  // namespace

EntryName Upload::get_part_entry(uint32_t number) const {
  return {directory.id, fmt::format("{:05}", number)};
}

bool Upload::is_closed() const { return directory.mode == kClosedUploadMode; }

Result<uint32_t> parse_part_number(std::string_view text) {
  const uint64_t number = parse_unsigned(text).value_or(0);
  if (number >= 1 && number <= kMaxPartNumber) return static_cast<uint32_t>(number);
  return make_error(kInvalidArgument, "part number '{}' is not from 1 to {}", text, kMaxPartNumber);
}

Error make_missing_upload_error(std::string_view id) {
  return make_error(kNoSuchUpload, "upload '{}' does not exist, or was completed or aborted", id);
}

Task<Result<std::string>> create_upload(Context& context, FileId bucket,
                                        const UploadSettings& settings) {
  FileSystem& file_system = context.file_system;
  const std::string id = fmt::format("{:016x}{:016x}", context.executor.get_wall_time_ns(),
                                     context.executor.get_random());
  const std::string name = make_directory_name(bucket, id);
  CO_ASSIGN_OR_RETURN(const Attributes directory,
                      co_await file_system.make_directory(kHiddenDirectory, name, kDirectoryMode));
  const Result<Attributes> annotated =
      co_await file_system.set_attributes(directory.id, {.annotation = encode(settings).bytes});
  if (annotated) co_return id;
  std::ignore = co_await file_system.remove_directory(kHiddenDirectory, name);
  co_return annotated.get_error();
}

Task<Result<Upload>> find_upload(FileSystem& file_system, FileId bucket, const Target& target) {
  const std::string_view id = target.parameters.get_value("uploadId");
  const Result<FileId> directory = co_await find_file(
      file_system, {kHiddenDirectory, make_directory_name(bucket, id)}, FileType::kDirectory);
  if (directory.get_code() == kNoSuchKey) co_return make_missing_upload_error(id);
  CO_RETURN_IF_ERROR(directory);
  CO_ASSIGN_OR_RETURN(Upload upload, co_await load_upload(file_system, bucket, id, *directory));
  if (upload.settings.key != target.key) co_return make_missing_upload_error(id);
  co_return upload;
}

Task<Result<Upload>> find_open_upload(FileSystem& file_system, FileId bucket,
                                      const Target& target) {
  CO_ASSIGN_OR_RETURN(Upload upload, co_await find_upload(file_system, bucket, target));
  if (upload.is_closed()) co_return make_missing_upload_error(upload.id);
  co_return upload;
}

Task<Status> visit_uploads(FileSystem& file_system, FileId bucket,
                           std::function<void(Upload)> visitor) {
  const auto visit_directory = [&](const DirectoryEntry& entry) -> Task<Status> {
    Result<Upload> upload =
        co_await load_upload(file_system, bucket, split_pair(entry.name, '-').second, entry.id);
    if (!upload) co_return upload.get_code() == kNoSuchUpload ? Status() : upload.get_error();
    visitor(*std::move(upload));
    co_return {};
  };
  co_return co_await visit_entries(file_system, kHiddenDirectory, make_directory_name(bucket, ""),
                                   visit_directory);
}

Task<Status> remove_upload(FileSystem& file_system, const Upload& upload) {
  co_return co_await remove_upload_directory(
      file_system, {make_directory_name(upload.bucket, upload.id), upload.directory.id});
}

Task<Status> remove_all_uploads(FileSystem& file_system, FileId bucket) {
  return visit_entries(file_system, kHiddenDirectory, make_directory_name(bucket, ""),
                       std::bind_front(remove_upload_directory, std::ref(file_system)));
}

}  // namespace mayfly::s3
