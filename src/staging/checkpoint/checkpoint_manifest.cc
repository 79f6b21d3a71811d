#include "staging/checkpoint/checkpoint_manifest.h"

#include "staging/archive/archive_files.h"
#include "staging/report/json_fields.h"
#include "staging/transfer/paths.h"
#include "staging/transfer/progress.h"

namespace mayfly::staging {
namespace {

constexpr uint64_t kFormatVersion = 1;
constexpr size_t kMaxNamedFileCount = 16;

void add_line(std::string& text, Json& object) {
  object["version"] = kFormatVersion;
  text += dump_json(object);
  text += '\n';
}

void set_copy(Json& object, const ArchivedCopy& copy) {
  object["size"] = copy.size;
  object["mtime_ns"] = copy.mtime_ns;
  if (copy.checksum) object["checksum"] = format_checksum(*copy.checksum);
}

Status read_copy(const Json& object, ArchivedCopy& copy) {
  RETURN_IF_ERROR(read_integer(object, "size", copy.size));
  RETURN_IF_ERROR(read_integer(object, "mtime_ns", copy.mtime_ns));
  if (object.contains("checksum")) {
    ASSIGN_OR_RETURN(copy.checksum, get_checksum(object, "checksum"));
  }
  return {};
}

Json format_entry(const Manifest& manifest, const std::string& path, const SnapshotEntry& entry) {
  Json object{{"record", "entry"}};
  set_relative_path(object, "path", path);
  set_type(object, entry.type);
  object["store_mode"] = entry.attributes.mode;
  if (entry.type == EntryType::kDirectory) return object;
  set_copy(object, manifest.copies.at(path));
  if (entry.type == EntryType::kSymlink) object["store_size"] = entry.contents.size;
  object["store_mtime_ns"] = entry.attributes.mtime_ns;
  if (entry.is_unclosed) object["unclosed"] = true;
  object["store_file"] = entry.contents.file.value;
  object["store_sync_count"] = entry.contents.sync_count;
  object["store_truncate_count"] = entry.contents.truncate_count;
  return object;
}

Status parse_entry(const Json& object, Manifest& manifest) {
  ASSIGN_OR_RETURN(const std::string path, get_relative_path(object, "path"));
  SnapshotEntry& entry = manifest.entries[path];
  ASSIGN_OR_RETURN(entry.type, get_type(object));
  RETURN_IF_ERROR(read_integer(object, "store_mode", entry.attributes.mode));
  if (entry.type == EntryType::kDirectory) return {};
  RETURN_IF_ERROR(read_copy(object, manifest.copies[path]));
  entry.is_unclosed = object.value("unclosed", Json()) == true;
  entry.contents.size = manifest.copies[path].size;
  if (object.contains("store_size"))
    RETURN_IF_ERROR(read_integer(object, "store_size", entry.contents.size));
  RETURN_IF_ERROR(read_integer(object, "store_mtime_ns", entry.attributes.mtime_ns));
  RETURN_IF_ERROR(read_integer(object, "store_file", entry.contents.file.value));
  RETURN_IF_ERROR(read_integer(object, "store_sync_count", entry.contents.sync_count));
  return read_integer(object, "store_truncate_count", entry.contents.truncate_count);
}

Json format_operation(const CommitOperation& operation) {
  Json object{{"record", "operation"}, {"stage", operation.stage}};
  set_relative_path(object, "path", operation.path);
  set_type(object, operation.type);
  if (operation.hidden_name.empty()) {
    set_copy(object, operation.removed_copy);
  } else {
    object["hidden_name"] = operation.hidden_name;
  }
  return object;
}

Status parse_operation(const Json& object, CommitOperation& operation) {
  RETURN_IF_ERROR(read_integer(object, "stage", operation.stage));
  ASSIGN_OR_RETURN(operation.path, get_relative_path(object, "path"));
  ASSIGN_OR_RETURN(operation.type, get_type(object));
  if (!object.contains("hidden_name")) return read_copy(object, operation.removed_copy);
  ASSIGN_OR_RETURN(operation.hidden_name, get_relative_path(object, "hidden_name"));
  return {};
}

Status parse_summary(const Json& object, Manifest& manifest) {
  RETURN_IF_ERROR(read_integer(object, "owner", manifest.owner));
  if (object.contains("store_mode")) {
    RETURN_IF_ERROR(read_integer(object, "store_mode", manifest.directory_mode.emplace()));
  }
  manifest.is_emptied = object.value("emptied", Json()) == true;
  manifest.has_declarations = object.value("declared", Json()) == true;
  if (object.contains("store_cut"))
    RETURN_IF_ERROR(read_integer(object, "store_cut", manifest.cut_serial));
  if (object.contains("report")) {
    ASSIGN_OR_RETURN(manifest.report_path, get_path(object, "report"));
  }
  return read_integer(object, "generation", manifest.generation);
}

}  // namespace

CommittedResults Manifest::find_results(const std::string& precopy_directory) const {
  const auto found = results.find(get_last_component(precopy_directory));
  return found == results.end() ? CommittedResults() : found->second;
}

bool has_files(const Snapshot& snapshot) {
  return std::ranges::any_of(
      snapshot, [](const auto& item) { return item.second.type != EntryType::kDirectory; });
}

std::vector<std::string> list_unclosed_paths(const Snapshot& snapshot) {
  std::vector<std::string> paths;
  for (const auto& [path, entry] : snapshot) {
    if (entry.is_unclosed) paths.push_back(path);
  }
  return paths;
}

std::string describe_unclosed_files(const Snapshot& snapshot) {
  const std::vector<std::string> paths = list_unclosed_paths(snapshot);
  const auto end = std::ranges::next(paths.begin(), kMaxNamedFileCount, paths.end());
  return fmt::format("{} {} not closed or synced: {:?}{}", format_count(paths.size(), "file"),
                     paths.size() == 1 ? "was" : "were", fmt::join(paths.begin(), end, ", "),
                     end == paths.end() ? "" : ", ...");
}

bool have_same_attributes(const Snapshot& first, const Snapshot& second) {
  return std::ranges::equal(first, second, [](const auto& left, const auto& right) {
    return left.first == right.first && left.second.has_same_attributes(right.second);
  });
}

std::string format_manifest(const Manifest& manifest) {
  std::string text;
  for (const std::string& directory : manifest.precopy_directories) {
    Json object{{"record", "precopies"}};
    set_path(object, "path", directory);
    const CommittedResults results = manifest.find_results(directory);
    if (results.first_pass != UINT64_MAX) object["first_pass"] = results.first_pass;
    if (results.last_pass != 0) object["last_pass"] = results.last_pass;
    if (!results.warning.empty()) object["warning"] = results.warning;
    add_line(text, object);
  }
  for (const auto& [path, entry] : manifest.entries) {
    Json object = format_entry(manifest, path, entry);
    add_line(text, object);
  }
  for (const CommitOperation& operation : manifest.operations) {
    Json object = format_operation(operation);
    add_line(text, object);
  }
  Json summary{
      {"record", "summary"}, {"owner", manifest.owner}, {"generation", manifest.generation}};
  if (manifest.directory_mode) summary["store_mode"] = *manifest.directory_mode;
  if (!manifest.report_path.empty()) set_path(summary, "report", manifest.report_path);
  if (manifest.cut_serial != 0) summary["store_cut"] = manifest.cut_serial;
  if (manifest.has_declarations) summary["declared"] = true;
  if (manifest.is_emptied) summary["emptied"] = true;
  add_line(text, summary);
  return text;
}

Result<Manifest> read_manifest(Archive& archive, const std::string& path) {
  Manifest manifest;
  bool has_summary = false;
  RETURN_IF_ERROR(read_lines(archive, path, [&](std::string_view line) -> Status {
    ASSIGN_OR_RETURN(const Json object, parse_object(line, kFormatVersion));
    ASSIGN_OR_RETURN(const std::string kind, get_string(object, "record"));
    has_summary = kind == "summary";
    if (has_summary) return parse_summary(object, manifest);
    if (kind == "entry") return parse_entry(object, manifest);
    if (kind == "operation") return parse_operation(object, manifest.operations.emplace_back());
    if (kind == "omitted") return {};  // Version 0.1.0 left open files out.
    if (kind != "precopies") {
      return make_field_error(object, "record", "precopies, entry, omitted, operation or summary");
    }
    ASSIGN_OR_RETURN(manifest.precopy_directories.emplace_back(), get_path(object, "path"));
    CommittedResults& results =
        manifest.results[get_last_component(manifest.precopy_directories.back())];
    if (object.contains("first_pass"))
      RETURN_IF_ERROR(read_integer(object, "first_pass", results.first_pass));
    if (object.contains("last_pass"))
      RETURN_IF_ERROR(read_integer(object, "last_pass", results.last_pass));
    if (!object.contains("warning")) return {};
    ASSIGN_OR_RETURN(results.warning, get_string(object, "warning"));
    return {};
  }));
  if (!has_summary) return make_error(EINVAL, "the manifest {:?} is incomplete", path);
  return manifest;
}

}  // namespace mayfly::staging
