#include "staging/report/report_format.h"

#include <cmath>

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include "staging/report/json_fields.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

using namespace staging;

constexpr uint64_t kFormatVersion = 1;

Result<uint64_t> get_size(const Json& object, const std::string& key) {
  const Json size = object.value(key, Json());
  // A table library may save 9 as 9.0 when the column also has nulls.
  const double value = size.is_number() ? size.get<double>() : -1;
  const bool is_exact_integer = value >= 0 && value < 0x1p53 && std::trunc(value) == value;
  if (!size.is_number_unsigned() && !is_exact_integer) {
    return make_field_error(object, key, "a non-negative integer");
  }
  return size.get<uint64_t>();
}

Result<std::optional<SavedCopy>> get_saved_copy(const Json& object) {
  if (object.value("saved_path", Json()).is_null()) return std::nullopt;
  SavedCopy copy{.is_partial = object.value("partial", Json()) == true};
  ASSIGN_OR_RETURN(copy.path, get_path(object, "saved_path"));
  ASSIGN_OR_RETURN(copy.size, get_size(object, "saved_size"));
  ASSIGN_OR_RETURN(copy.checksum, get_checksum(object, "saved_checksum"));
  return copy;
}

Status parse_outcome(const Json& object, FileRecord& record) {
  ASSIGN_OR_RETURN(const std::string status, get_string(object, "status"));
  if (status == "failed") {
    ASSIGN_OR_RETURN(record.error, get_string(object, "error"));
    ASSIGN_OR_RETURN(record.saved_copy, get_saved_copy(object));
    if (object.value("filter", Json()).is_string()) record.filter_digest = object["filter"];
    record.marks_unfinished_job = object.value("unfinished", Json()) == true;
    return {};
  }
  if (status != "ok") return make_field_error(object, "status", "ok or failed");
  ASSIGN_OR_RETURN(record.size, get_size(object, "size"));
  ASSIGN_OR_RETURN(record.checksum, get_checksum(object, "checksum"));
  ASSIGN_OR_RETURN(record.sha256, get_sha256(object));
  if (object.value("warning", Json()).is_string()) record.warning = object["warning"];
  return {};
}

}  // namespace

FileRecord make_failed_record(std::string path, EntryType type, const Error& error) {
  return {
      .path = std::move(path), .type = type, .error = error.to_string(), .error_code = error.code};
}

ReportLine make_unfinished_job_line(std::string archive_directory, std::string_view cause) {
  return {std::move(archive_directory),
          {.type = EntryType::kDirectory,
           .error = fmt::format("the job is unfinished: {}", cause),
           .marks_unfinished_job = true}};
}

FileRecord make_unlisted_record(std::string path, std::string_view cause) {
  return {.path = std::move(path),
          .type = EntryType::kDirectory,
          .error = fmt::format("the directory was not listed in full: {}", cause)};
}

std::string format_report_line(const ReportLine& line) {
  const FileRecord& record = line.record;
  Json object;
  set_path(object, "path", record.path.empty() ? "." : record.path);
  object["status"] = record.error ? "failed" : "ok";
  object["size"] = record.error ? Json() : Json(record.size);
  object["checksum"] = record.error ? Json() : Json(format_checksum(record.checksum));
  object["error"] = record.error ? Json(*record.error) : Json();
  set_type(object, record.type);
  set_path(object, "archive", line.archive_directory);
  if (!record.sha256.empty()) object["sha256"] = record.sha256;
  if (!record.warning.empty()) object["warning"] = record.warning;
  if (const std::optional<SavedCopy>& copy = record.saved_copy) {
    set_path(object, "saved_path", copy->path);
    object["saved_size"] = copy->size;
    object["saved_checksum"] = format_checksum(copy->checksum);
    object["partial"] = copy->is_partial;
  }
  if (!record.filter_digest.empty()) object["filter"] = record.filter_digest;
  if (record.marks_unfinished_job) object["unfinished"] = true;
  if (!line.store_path.empty()) set_path(object, "store", line.store_path);
  if (!line.job_label.empty()) object["job"] = line.job_label;
  object["version"] = kFormatVersion;
  return dump_json(object);
}

std::string format_checksum_line(const ReportLine& line) {
  if (line.record.error) {
    const char* name = line.record.marks_unfinished_job ? ".mayfly-the-job-is-unfinished"
                                                        : ".mayfly-some-files-have-failed";
    return format_checksum_line(
        {line.archive_directory, {.path = name, .sha256 = std::string(64, '0')}});
  }
  std::string path = join_path(line.archive_directory, line.record.path);
  const int escape_count =
      absl::StrReplaceAll({{"\\", "\\\\"}, {"\n", "\\n"}, {"\r", "\\r"}}, &path);
  return fmt::format("{}{}  {}", escape_count == 0 ? "" : "\\", line.record.sha256, path);
}

Result<ReportLine> parse_report_line(std::string_view text) {
  ASSIGN_OR_RETURN(const Json object, parse_object(text, kFormatVersion));
  ReportLine line;
  ASSIGN_OR_RETURN(line.archive_directory, get_path(object, "archive"));
  ASSIGN_OR_RETURN(line.record.path, get_path(object, "path"));
  if (line.record.path == ".") line.record.path.clear();
  ASSIGN_OR_RETURN(line.record.type, get_type(object));
  RETURN_IF_ERROR(parse_outcome(object, line.record));
  if (object.value("job", Json()).is_string()) line.job_label = object["job"];
  if (object.contains("store")) {
    ASSIGN_OR_RETURN(line.store_path, get_path(object, "store"));
  }
  return line;
}

std::string describe_failure(const ReportLine& line) {
  return fmt::format("failed: {:?}: {}", join_path(line.archive_directory, line.record.path),
                     absl::Utf8SafeCEscape(*line.record.error));
}

std::string describe_warning(const ReportLine& line) {
  return fmt::format("warning: {:?}: {}", join_path(line.archive_directory, line.record.path),
                     absl::Utf8SafeCEscape(line.record.warning));
}

}  // namespace mayfly
