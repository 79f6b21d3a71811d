#include "staging/report_format.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <nlohmann/json.hpp>

#include "staging/paths.h"

namespace mayfly {
namespace {

using Json = nlohmann::ordered_json;

constexpr uint64_t kFormatVersion = 1;
constexpr std::string_view kChecksumPrefix = "crc64-xz:";
constexpr std::array<std::string_view, 4> kTypeNames = {"file", "directory", "symlink", "other"};

std::string dump_json(const Json& value,
                      Json::error_handler_t on_invalid_utf8 = Json::error_handler_t::replace) {
  return value.dump(-1, ' ', false, on_invalid_utf8);
}

void set_path(Json& object, const std::string& key, const std::string& path) {
  const Json value = path;
  object[key] = value;
  const bool is_utf8 = dump_json(value) == dump_json(value, Json::error_handler_t::ignore);
  if (!is_utf8) object[key + "_base64"] = absl::Base64Escape(path);
}

Error make_field_error(const Json& object, const std::string& key, std::string_view expected) {
  return make_error(EINVAL, "field \"{}\" is {}, expected {}", key,
                    object.contains(key) ? dump_json(object[key]) : "missing", expected);
}

Result<std::string> get_string(const Json& object, const std::string& key) {
  const Json value = object.value(key, Json());
  if (!value.is_string()) return make_field_error(object, key, "a string");
  return value.get<std::string>();
}

Result<std::string> get_path(const Json& object, const std::string& key) {
  ASSIGN_OR_RETURN(std::string path, get_string(object, key));
  if (const std::string exact_key = key + "_base64"; object.contains(exact_key)) {
    ASSIGN_OR_RETURN(const std::string encoded, get_string(object, exact_key));
    if (!absl::Base64Unescape(encoded, &path)) return make_field_error(object, exact_key, "Base64");
  }
  if (path.empty() || path.find('\0') != std::string::npos) {
    return make_field_error(object, key, "a path");
  }
  return path;
}

Result<EntryType> get_type(const Json& object) {
  ASSIGN_OR_RETURN(const std::string name, get_string(object, "type"));
  const auto* found = std::ranges::find(kTypeNames, name);
  if (found == kTypeNames.end()) {
    return make_field_error(object, "type", fmt::format("one of {}", fmt::join(kTypeNames, ", ")));
  }
  return static_cast<EntryType>(found - kTypeNames.begin());
}

std::string format_checksum(uint64_t checksum) {
  return fmt::format("{}{:016x}", kChecksumPrefix, checksum);
}

Result<uint64_t> get_checksum(const Json& object, const std::string& key) {
  ASSIGN_OR_RETURN(const std::string text, get_string(object, key));
  uint64_t checksum = 0;
  const char* end = text.data() + text.size();
  if (!text.starts_with(kChecksumPrefix) || text.size() != kChecksumPrefix.size() + 16 ||
      std::from_chars(text.data() + kChecksumPrefix.size(), end, checksum, 16).ptr != end) {
    return make_field_error(object, key,
                            fmt::format("{} and 16 hexadecimal digits", kChecksumPrefix));
  }
  return checksum;
}

Result<std::string> get_sha256(const Json& object) {
  if (object.value("sha256", Json()).is_null()) return "";
  ASSIGN_OR_RETURN(std::string text, get_string(object, "sha256"));
  if (text.size() == 64 && std::ranges::all_of(text, absl::ascii_isxdigit)) return text;
  return make_field_error(object, "sha256", "64 hexadecimal digits");
}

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
    record.marks_unfinished_job = object.value("unfinished", Json()) == true;
    return {};
  }
  if (status != "ok") return make_field_error(object, "status", "ok or failed");
  ASSIGN_OR_RETURN(record.size, get_size(object, "size"));
  ASSIGN_OR_RETURN(record.checksum, get_checksum(object, "checksum"));
  ASSIGN_OR_RETURN(record.sha256, get_sha256(object));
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
  object["type"] = kTypeNames.at(static_cast<size_t>(record.type));
  set_path(object, "archive", line.archive_directory);
  if (!record.sha256.empty()) object["sha256"] = record.sha256;
  if (const std::optional<SavedCopy>& copy = record.saved_copy) {
    set_path(object, "saved_path", copy->path);
    object["saved_size"] = copy->size;
    object["saved_checksum"] = format_checksum(copy->checksum);
    object["partial"] = copy->is_partial;
  }
  if (record.marks_unfinished_job) object["unfinished"] = true;
  object["version"] = kFormatVersion;
  return dump_json(object);
}

std::string format_checksum_line(const ReportLine& line) {
  if (line.record.marks_unfinished_job) {
    return format_checksum_line(
        {line.archive_directory,
         {.path = ".mayfly-the-job-is-unfinished", .sha256 = std::string(64, '0')}});
  }
  std::string path = join_path(line.archive_directory, line.record.path);
  const int escape_count =
      absl::StrReplaceAll({{"\\", "\\\\"}, {"\n", "\\n"}, {"\r", "\\r"}}, &path);
  return fmt::format("{}{}  {}", escape_count == 0 ? "" : "\\", line.record.sha256, path);
}

Result<ReportLine> parse_report_line(std::string_view text) {
  // No field has nested values, and copying or printing deep ones would overflow the stack.
  const auto is_kept = [](int depth, Json::parse_event_t, Json&) { return depth <= 1; };
  const Json object = Json::parse(text, is_kept, /*allow_exceptions=*/false);
  if (!object.is_object()) return Error{EINVAL, "expected one complete JSON object in UTF-8"};
  if (object.value("version", Json()) != kFormatVersion) {
    return make_field_error(object, "version", std::to_string(kFormatVersion));
  }
  ReportLine line;
  ASSIGN_OR_RETURN(line.archive_directory, get_path(object, "archive"));
  ASSIGN_OR_RETURN(line.record.path, get_path(object, "path"));
  if (line.record.path == ".") line.record.path.clear();
  ASSIGN_OR_RETURN(line.record.type, get_type(object));
  RETURN_IF_ERROR(parse_outcome(object, line.record));
  return line;
}

std::string describe_failure(const ReportLine& line) {
  return fmt::format("failed: {:?}: {}", join_path(line.archive_directory, line.record.path),
                     absl::Utf8SafeCEscape(*line.record.error));
}

}  // namespace mayfly
