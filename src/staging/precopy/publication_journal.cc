#include "staging/precopy/publication_journal.h"

#include "staging/archive/archive_files.h"
#include "staging/archive/change_time.h"
#include "staging/archive/path_aliases.h"
#include "staging/precopy/restored_files.h"
#include "staging/report/json_fields.h"
#include "staging/transfer/path_set.h"

namespace mayfly::staging {
namespace {

constexpr uint64_t kFormatVersion = 1;
constexpr std::string_view kJournalPrefix = "published-";

std::string format_publication(const Publication& publication, const std::string& relative_path,
                               const std::string& store_path) {
  const FileRecord& record = publication.record;
  Json object;
  set_relative_path(object, "path", relative_path);
  set_type(object, record.type);
  object["size"] = record.size;
  object["mtime_ns"] = publication.mtime_ns;
  object["ctime_ns"] = publication.ctime_ns;
  object["checksum"] = format_checksum(record.checksum);
  if (!record.sha256.empty()) object["sha256"] = record.sha256;
  if (!record.warning.empty()) object["warning"] = record.warning;
  if (!store_path.empty()) set_path(object, "store", store_path);
  object["version"] = kFormatVersion;
  return dump_json(object) + '\n';
}

Result<Publication> parse_publication(std::string_view line) {
  ASSIGN_OR_RETURN(const Json object, parse_object(line, kFormatVersion));
  Publication publication;
  FileRecord& record = publication.record;
  ASSIGN_OR_RETURN(record.path, get_relative_path(object, "path"));
  ASSIGN_OR_RETURN(record.type, get_type(object));
  RETURN_IF_ERROR(read_integer(object, "size", record.size));
  RETURN_IF_ERROR(read_integer(object, "mtime_ns", publication.mtime_ns));
  RETURN_IF_ERROR(read_integer(object, "ctime_ns", publication.ctime_ns));
  ASSIGN_OR_RETURN(record.checksum, get_checksum(object, "checksum"));
  ASSIGN_OR_RETURN(record.sha256, get_sha256(object));
  if (object.contains("warning")) {
    ASSIGN_OR_RETURN(record.warning, get_string(object, "warning"));
  }
  if (object.contains("store")) {
    ASSIGN_OR_RETURN(publication.store_path, get_path(object, "store"));
  }
  return publication;
}

/// Returns the store path of the file that `transfer` has published as `archive_path`.
Task<std::string> find_store_file(FileSystem& file_system, const Transfer& transfer,
                                  const std::string& archive_path) {
  const std::string relative_path = strip_directory(archive_path, transfer.archive_directory);
  if (relative_path == get_last_component(transfer.store_path)) {
    const Result<Attributes> source = co_await look_up_store_path(file_system, transfer.store_path);
    if (!source || source->type != FileType::kDirectory) co_return transfer.store_path;
  }
  co_return join_path(transfer.store_path, relative_path);
}

/// Adds the line of `publication` to `lines`, which has the text for each of `scopes`.
void add_publication_lines(const std::vector<PublicationScope>& scopes,
                           const Publication& publication, const std::string& store_file,
                           std::vector<std::string>& lines) {
  const std::string& path = publication.record.path;
  std::map<size_t, std::string> owner_paths;  // Relative paths, by the index of the scope.
  std::map<size_t, std::string> other_paths;
  for (size_t index = 0; index < scopes.size(); ++index) {
    const PublicationScope& scope = scopes[index];
    if (!is_path_within(path.substr(1), scope.directory.substr(1))) continue;
    std::string relative_path =
        join_path(scope.relative_path, strip_directory(path, scope.directory));
    const bool is_owner =
        store_file == join_path(scope.store_path, relative_path) ||
        (store_file == scope.store_path && relative_path == get_last_component(store_file));
    (is_owner ? owner_paths : other_paths)[index] = std::move(relative_path);
  }
  for (const auto& [index, relative_path] : owner_paths.empty() ? other_paths : owner_paths) {
    lines[index] += format_publication(publication, relative_path,
                                       owner_paths.empty() ? "" : scopes[index].store_path);
  }
}

/// The records have no order, so the archive's file `path` selects the one that counts.
Result<bool> is_current(Archive& archive, const std::string& path, const Publication& publication) {
  const Result<ArchiveAttributes> file = archive.get_attributes(path);
  if (file.get_code() == ENOENT || file.get_code() == ENOTDIR) return false;
  RETURN_IF_ERROR(file);
  const FileRecord& record = publication.record;
  if (file->type != record.type || file->size != record.size ||
      file->preserved.mtime_ns != publication.mtime_ns)
    return false;
  if (file->ctime_ns == publication.ctime_ns && is_ctime_exact(file->ctime_ns)) return true;
  const Result<uint64_t> checksum = read_checksum(archive, path, *file);
  if (checksum.get_code() == EACCES) return true;  // `verify` names the file.
  RETURN_IF_ERROR(checksum);
  return *checksum == record.checksum;
}

Result<std::vector<std::string>> list_publication_journals(Archive& archive,
                                                           const PublicationSource& source) {
  std::vector<std::string> paths;
  const Status status =
      visit_entries(archive, source.precopy_directory, [&](const ListedEntry& entry) {
        if (entry.name.starts_with(kJournalPrefix))
          paths.push_back(join_path(source.precopy_directory, entry.name));
        return Status();
      });
  RETURN_IF_ERROR(ignore_error(status, ENOENT));
  return paths;
}

}  // namespace

void add_publication_scopes(Transfer& transfer, const StageOutPlan& plan) {
  transfer.publication_scopes.clear();
  const std::string& directory = transfer.archive_directory;
  for (const Transfer& planned : plan.transfers) {
    if (planned.is_checkpoint || !planned.has_committed_precopies) continue;
    if (const auto path = find_relative_path(directory, planned.archive_directory)) {
      transfer.publication_scopes.push_back(
          {directory, *path, planned.precopy_directory, planned.store_path});
    } else if (const auto inner_path = find_relative_path(planned.archive_directory, directory)) {
      transfer.publication_scopes.push_back(
          {join_path(directory, *inner_path), "", planned.precopy_directory, planned.store_path});
    } else {
      continue;
    }
    transfer.computes_sha256 |= planned.computes_sha256;
  }
}

Task<Status> PublicationJournals::record_publications(const Attempt& attempt,
                                                      std::vector<Publication> publications) {
  const Transfer& transfer = attempt.get_job().transfer;
  std::vector<std::string> lines(transfer.publication_scopes.size());
  for (const Publication& publication : publications) {
    const std::string store_file = co_await find_store_file(attempt.get_environment().file_system,
                                                            transfer, publication.record.path);
    add_publication_lines(transfer.publication_scopes, publication, store_file, lines);
  }
  for (size_t index = 0; index < lines.size(); ++index) {
    if (lines[index].empty()) continue;
    const PublicationScope& scope = transfer.publication_scopes[index];
    PrecopyJournal& journal =
        journals_.try_emplace(scope.precopy_directory, kJournalPrefix).first->second;
    // The directory is gone once the job's report has been written.
    CO_RETURN_IF_ERROR(
        ignore_error(co_await journal.append_lines(attempt, executor_, std::move(lines[index]),
                                                   scope.precopy_directory),
                     ENOENT));
  }
  co_return {};
}

bool has_publication_journals(Archive& archive, const std::vector<PublicationSource>& sources) {
  return std::ranges::any_of(sources, [&](const PublicationSource& source) {
    const auto paths = list_publication_journals(archive, source);
    return !paths || !paths->empty();
  });
}

Status visit_publications(Archive& archive, const PublicationSource& source,
                          absl::FunctionRef<Status(const Publication&)> visit) {
  ASSIGN_OR_RETURN(const auto journal_paths, list_publication_journals(archive, source));
  for (const std::string& path : journal_paths) {
    RETURN_IF_ERROR(read_lines(archive, path, [&](std::string_view text) -> Status {
      // After a power failure, an append that was not synced can have zeros in place of some pages.
      if (text.find('\0') != std::string_view::npos) return {};
      ASSIGN_OR_RETURN(const Publication publication, parse_publication(text));
      return visit(publication);
    }));
  }
  return {};
}

Status read_published_lines(Archive& archive, const std::vector<PublicationSource>& sources,
                            const LineSource& known_lines, const LineHandler& on_line) {
  std::optional<PathSet> known_paths;
  for (const PublicationSource& source : sources) {
    RETURN_IF_ERROR(
        visit_publications(archive, source, [&](const Publication& publication) -> Status {
          if (!known_paths) {
            known_paths.emplace();
            RETURN_IF_ERROR(
                known_lines([&](const ReportLine& line) { known_paths->add_path(line); }));
          }
          const std::string path = join_path(source.archive_directory, publication.record.path);
          if (known_paths->contains_path(path)) return {};
          ASSIGN_OR_RETURN(const bool is_listed, is_current(archive, path, publication));
          if (!is_listed) return {};
          const ReportLine line{source.archive_directory, publication.record, "",
                                publication.store_path};
          known_paths->add_path(line);
          on_line(line);
          return {};
        }));
  }
  return {};
}

}  // namespace mayfly::staging
