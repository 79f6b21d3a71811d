#include "staging/precopy/precopy_records.h"

#include <charconv>
#include <sstream>

#include "staging/archive/archive_files.h"
#include "staging/archive/temporary_name.h"
#include "staging/report/json_fields.h"
#include "staging/transfer/paths.h"
#include "staging/transfer/progress.h"

namespace mayfly::staging {
namespace {

constexpr uint64_t kFormatVersion = 1;
constexpr std::string_view kModeFilePrefix = "mode-";

std::string finish_line(Json& object) {
  object["version"] = kFormatVersion;
  return dump_json(object) + '\n';
}

Status read_precopy_id(const Json& object, uint64_t& id) {
  ASSIGN_OR_RETURN(const std::string text, get_string(object, "id"));
  if (std::from_chars(text.data(), text.data() + text.size(), id, 16).ec == std::errc()) return {};
  return make_field_error(object, "id", "16 hexadecimal digits");
}

Status read_writer_id(const Json& object, uint64_t& id) {
  return object.contains("writer") ? read_integer(object, "writer", id) : Status();
}

Status read_integer_set(const Json& object, const std::string& key, std::set<uint64_t>& values) {
  ASSIGN_OR_RETURN(const std::string text, get_string(object, key));
  std::istringstream stream(text);
  for (uint64_t value = 0; stream >> value;) values.insert(value);
  return stream.eof() ? Status() : make_field_error(object, key, "integers and spaces");
}

Status parse_record(const Json& object, TakeoverRecord& record) {
  RETURN_IF_ERROR(read_integer(object, "first_pass", record.first_pass));
  RETURN_IF_ERROR(read_integer(object, "last_pass", record.last_pass));
  return read_integer_set(object, "writers", record.writer_ids);
}

/// `parse_object` would drop an array.
std::string make_reserved_key(size_t index) { return fmt::format("reserved_{}", index); }

Status parse_record(const Json& object, JobRecord& record) {
  ASSIGN_OR_RETURN(record.archive_directory, get_path(object, "archive"));
  if (record.archive_directory == ".") record.archive_directory.clear();
  if (object.contains("report")) {
    ASSIGN_OR_RETURN(record.report_path, get_path(object, "report"));
  }
  if (object.contains("store")) {
    ASSIGN_OR_RETURN(record.store_path, get_path(object, "store"));
  }
  for (size_t index = 0; object.contains(make_reserved_key(index)); ++index) {
    ASSIGN_OR_RETURN(record.reserved_paths.emplace_back(),
                     get_path(object, make_reserved_key(index)));
  }
  return read_integer(object, "start_time_ns", record.start_time_ns);
}

Status parse_record(const Json& object, DirectoryRecord& record) {
  ASSIGN_OR_RETURN(record.location, get_relative_path(object, "location"));
  ASSIGN_OR_RETURN(record.name, get_relative_path(object, "name"));
  RETURN_IF_ERROR(read_integer(object, "mode", record.mode));
  RETURN_IF_ERROR(read_writer_id(object, record.writer_id));
  if (object.contains("store_directory"))
    RETURN_IF_ERROR(read_integer(object, "store_directory", record.store_directory));
  return read_integer(object, "pass", record.pass);
}

Status parse_record(const Json& object, PrecopyRecord& record) {
  ASSIGN_OR_RETURN(record.location, get_relative_path(object, "location"));
  RETURN_IF_ERROR(read_precopy_id(object, record.id));
  ASSIGN_OR_RETURN(record.name, get_relative_path(object, "name"));
  RETURN_IF_ERROR(read_integer(object, "pass", record.pass));
  RETURN_IF_ERROR(read_writer_id(object, record.writer_id));
  ASSIGN_OR_RETURN(record.attributes.type, get_type(object));
  RETURN_IF_ERROR(read_integer(object, "size", record.attributes.size));
  RETURN_IF_ERROR(read_integer(object, "mtime_ns", record.attributes.preserved.mtime_ns));
  RETURN_IF_ERROR(read_integer(object, "ctime_ns", record.attributes.ctime_ns));
  ASSIGN_OR_RETURN(record.checksum, get_checksum(object, "checksum"));
  ASSIGN_OR_RETURN(record.sha256, get_sha256(object));
  record.is_open = object.value("open", Json()) == true;
  record.has_superseded_death = object.value("interruption", Json()) == "superseded";
  // Other releases write further values, such as "after_sync". None of them is a close.
  record.is_unconfirmed = object.contains("interruption") && !record.has_superseded_death;
  record.keeps_replaced_file = object.value("appended", Json()) == true;
  record.was_name_free = object.value("name_free", Json()) == true;
  record.is_first_version = object.value("first_version", Json()) == true;
  record.depends_on_commit = object.value("depends_on_commit", Json()) == true;
  record.is_placeholder = object.value("placeholder", Json()) == true;
  if (object.contains("store_file"))
    RETURN_IF_ERROR(read_integer(object, "store_file", record.store_file));
  if (!object.contains("replaced_size")) return {};
  FileIdentity& replaced = record.replaced_file.emplace();
  RETURN_IF_ERROR(read_integer(object, "replaced_size", replaced.size));
  return read_integer(object, "replaced_mtime_ns", replaced.mtime_ns);
}

Status parse_record(const Json& object, UnsavedRecord& record) {
  ASSIGN_OR_RETURN(record.description, get_string(object, "description"));
  return read_integer(object, "file_count", record.file_count);
}

Status parse_record(const Json& object, FailureRecord& record) {
  ASSIGN_OR_RETURN(record.path, get_relative_path(object, "path"));
  ASSIGN_OR_RETURN(record.error, get_string(object, "error"));
  return read_integer(object, "pass", record.pass);
}

Status parse_record(const Json& object, PassRecord& record) {
  RETURN_IF_ERROR(read_integer(object, "first_pass", record.first_pass));
  return read_integer(object, "completed_pass", record.completed_pass);
}

Status parse_record(const Json& object, RetentionRecord& record) {
  RETURN_IF_ERROR(read_precopy_id(object, record.id));
  return read_integer(object, "saving_pass", record.saving_pass);
}

Status parse_record(const Json& object, ModeRecord& record) {
  ASSIGN_OR_RETURN(record.location, get_relative_path(object, "location"));
  return read_integer(object, "mode", record.mode);
}

/// Calls `on_record` for the records of all files in `directory` whose names start with `prefix`.
template <typename Record>
Status visit_records(Archive& archive, const std::string& directory, std::string_view prefix,
                     absl::FunctionRef<void(Record)> on_record) {
  const auto add_record = [&](std::string_view line) -> Status {
    // After a power failure, an append that was not synced can have zeros in place of some pages.
    if (line.find('\0') != std::string_view::npos) return {};
    ASSIGN_OR_RETURN(const Json object, parse_object(line, kFormatVersion));
    Record record;
    RETURN_IF_ERROR(parse_record(object, record));
    on_record(std::move(record));
    return {};
  };
  return visit_entries(archive, directory, [&](const ListedEntry& entry) {
    if (!entry.name.starts_with(prefix)) return Status();
    return read_lines(archive, join_path(directory, entry.name), add_record);
  });
}

template <typename Record>
Result<std::vector<Record>> read_records(Archive& archive, const std::string& directory,
                                         std::string_view prefix) {
  std::vector<Record> records;
  RETURN_IF_ERROR(visit_records<Record>(
      archive, directory, prefix, [&](Record record) { records.push_back(std::move(record)); }));
  return records;
}

/// Atomically makes `object` the only line of the file `name` in `directory`.
Status replace_record(Archive& archive, const std::string& directory, std::string_view name,
                      Json object) {
  const std::string new_path = fmt::format("{}/new-{}", directory, name);
  RETURN_IF_ERROR(ignore_error(archive.unlink_file(new_path), ENOENT));
  RETURN_IF_ERROR(write_text(archive, new_path, 0, finish_line(object)));
  RETURN_IF_ERROR(archive.rename_file(new_path, join_path(directory, name)));
  return archive.sync_directory(directory, {});
}

}  // namespace

uint64_t make_writer_id(NodeId node, LeaseId lease) {
  return hash_name(fmt::format("{} {}", node.value, lease.value)) | 1;
}

bool TakeoverRecord::supersedes(uint64_t writer_id, uint64_t pass) const {
  return writer_id != 0 && pass < first_pass && !writer_ids.contains(writer_id);
}

Status write_takeover_record(Archive& archive, const std::string& precopy_directory,
                             const TakeoverRecord& record) {
  Json object{{"first_pass", record.first_pass},
              {"last_pass", record.last_pass},
              {"writers", fmt::to_string(fmt::join(record.writer_ids, " "))}};
  const std::string path = fmt::format("{}/{}{:016x}-{:016x}.jsonl", precopy_directory,
                                       kTakeoverFilePrefix, record.first_pass, record.last_pass);
  RETURN_IF_ERROR(write_text(archive, path, 0, finish_line(object)));
  return archive.sync_directory(precopy_directory, {});
}

Result<std::vector<TakeoverRecord>> read_takeover_records(Archive& archive,
                                                          const std::string& precopy_directory) {
  return read_records<TakeoverRecord>(archive, precopy_directory, kTakeoverFilePrefix);
}

std::string UnsavedRecord::format_warning(const std::string& archive_directory) const {
  return fmt::format(
      "warning: the last commit lacks the latest contents of {} for {:?}, which were being "
      "written: {}",
      format_count(file_count, "file"), archive_directory, description);
}

std::string format_record(const JobRecord& record) {
  Json object;
  set_relative_path(object, "archive", record.archive_directory);
  if (!record.report_path.empty()) set_path(object, "report", record.report_path);
  if (!record.store_path.empty()) set_path(object, "store", record.store_path);
  for (size_t index = 0; index < record.reserved_paths.size(); ++index)
    set_path(object, make_reserved_key(index), record.reserved_paths[index]);
  object["start_time_ns"] = record.start_time_ns;
  return finish_line(object);
}

std::string format_record(const DirectoryRecord& record) {
  Json object;
  set_relative_path(object, "location", record.location);
  set_relative_path(object, "name", record.name);
  object["mode"] = record.mode;
  if (record.store_directory != 0) object["store_directory"] = record.store_directory;
  object["pass"] = record.pass;
  if (record.writer_id != 0) object["writer"] = record.writer_id;
  return finish_line(object);
}

std::string format_record(const PrecopyRecord& record) {
  Json object;
  set_relative_path(object, "location", record.location);
  object["id"] = fmt::format("{:016x}", record.id);
  set_relative_path(object, "name", record.name);
  object["pass"] = record.pass;
  if (record.writer_id != 0) object["writer"] = record.writer_id;
  set_type(object, record.attributes.type);
  object["size"] = record.attributes.size;
  object["mtime_ns"] = record.attributes.preserved.mtime_ns;
  object["ctime_ns"] = record.attributes.ctime_ns;
  object["checksum"] = format_checksum(record.checksum);
  if (!record.sha256.empty()) object["sha256"] = record.sha256;
  if (record.is_open) object["open"] = true;
  if (record.is_unconfirmed) object["interruption"] = "unconfirmed";
  if (record.has_superseded_death) object["interruption"] = "superseded";
  if (record.keeps_replaced_file) object["appended"] = true;
  if (record.was_name_free) object["name_free"] = true;
  if (record.is_first_version) object["first_version"] = true;
  if (record.depends_on_commit) object["depends_on_commit"] = true;
  if (record.is_placeholder) object["placeholder"] = true;
  if (record.store_file != 0) object["store_file"] = record.store_file;
  if (record.replaced_file) {
    object["replaced_size"] = record.replaced_file->size;
    object["replaced_mtime_ns"] = record.replaced_file->mtime_ns;
  }
  return finish_line(object);
}

std::string format_record(const PassRecord& record) {
  Json object{{"first_pass", record.first_pass}, {"completed_pass", record.completed_pass}};
  return finish_line(object);
}

Result<std::vector<PassRecord>> read_pass_records(Archive& archive,
                                                  const std::string& precopy_directory) {
  return read_records<PassRecord>(archive, precopy_directory, kPassJournalPrefix);
}

std::string format_record(const RetentionRecord& record) {
  Json object{{"id", fmt::format("{:016x}", record.id)}, {"saving_pass", record.saving_pass}};
  return finish_line(object);
}

Result<std::vector<RetentionRecord>> read_retention_records(Archive& archive,
                                                            const std::string& precopy_directory) {
  return read_records<RetentionRecord>(archive, precopy_directory, kRetentionJournalPrefix);
}

Status write_mode_record(Archive& archive, const std::string& precopy_directory,
                         const ModeRecord& record) {
  const std::string path = fmt::format("{}/{}{:016x}.jsonl", precopy_directory, kModeFilePrefix,
                                       hash_name(record.location));
  Json object{{"mode", record.mode}};
  set_relative_path(object, "location", record.location);
  RETURN_IF_ERROR(ignore_error(archive.unlink_file(path), ENOENT));
  RETURN_IF_ERROR(write_text(archive, path, 0, finish_line(object)));
  return archive.sync_directory(precopy_directory, {});
}

Result<std::vector<ModeRecord>> read_mode_records(Archive& archive,
                                                  const std::string& precopy_directory) {
  return read_records<ModeRecord>(archive, precopy_directory, kModeFilePrefix);
}

Status write_unsaved_record(Archive& archive, const std::string& precopy_directory,
                            const UnsavedRecord& record) {
  return replace_record(archive, precopy_directory, kUnsavedFileName,
                        {{"file_count", record.file_count}, {"description", record.description}});
}

Status write_failure_record(Archive& archive, const std::string& precopy_directory,
                            const FailureRecord& record) {
  Json object{{"pass", record.pass}, {"error", record.error}};
  set_relative_path(object, "path", record.path);
  return replace_record(archive, precopy_directory, kFailureFileName, std::move(object));
}

Result<std::optional<FailureRecord>> read_failure_record(Archive& archive,
                                                         const std::string& precopy_directory) {
  ASSIGN_OR_RETURN(const auto records,
                   read_records<FailureRecord>(archive, precopy_directory, kFailureFileName));
  if (records.empty()) return std::nullopt;
  ASSIGN_OR_RETURN(const auto passes, read_pass_records(archive, precopy_directory));
  for (const PassRecord& pass : passes) {
    if (pass.completed_pass > records.front().pass) return std::nullopt;
  }
  return records.front();
}

Result<UnsavedRecord> read_unsaved_record(Archive& archive, const std::string& precopy_directory) {
  ASSIGN_OR_RETURN(const auto records,
                   read_records<UnsavedRecord>(archive, precopy_directory, kUnsavedFileName));
  return records.empty() ? UnsavedRecord() : records.front();
}

Result<JobRecord> read_job_record(Archive& archive, const std::string& precopy_directory) {
  ASSIGN_OR_RETURN(const auto records,
                   read_records<JobRecord>(archive, precopy_directory, kJobFileName));
  if (records.empty()) return make_error(ENOENT, "{:?} has no {}", precopy_directory, kJobFileName);
  return records.front();
}

Result<std::vector<DirectoryRecord>> read_directory_records(Archive& archive,
                                                            const std::string& precopy_directory) {
  return read_records<DirectoryRecord>(archive, precopy_directory, kDirectoryJournalPrefix);
}

Result<std::vector<PrecopyRecord>> read_precopy_records(Archive& archive,
                                                        const std::string& precopy_directory) {
  return read_records<PrecopyRecord>(archive, precopy_directory, kFileJournalPrefix);
}

Status visit_precopy_records(Archive& archive, const std::string& precopy_directory,
                             absl::FunctionRef<void(PrecopyRecord)> on_record) {
  return visit_records(archive, precopy_directory, kFileJournalPrefix, on_record);
}

}  // namespace mayfly::staging
