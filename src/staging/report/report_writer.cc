#include "staging/report/report_writer.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <filesystem>

#include "base/file_descriptor.h"
#include "staging/archive/archive_files.h"
#include "staging/archive/posix_archive.h"
#include "staging/archive/temporary_name.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

constexpr int kMaxSymlinkCount = 40;

Error make_report_error(int code, const std::string& path) {
  return make_system_error(code, fmt::format("cannot write the report {:?}", path));
}

std::string get_parent_directory(const std::string& path) {
  return std::filesystem::path(path).remove_filename() / ".";
}

Status check_report_path(const std::string& report_path) {
  if (report_path.empty()) return {};
  std::error_code ignored;
  if (std::filesystem::is_directory(report_path, ignored)) {
    return make_report_error(EISDIR, report_path);
  }
  const std::optional<std::string> file = find_replaceable_path(report_path);
  const std::string path = file ? get_parent_directory(*file) : report_path;
  if (::access(path.c_str(), W_OK) != 0) return make_report_error(errno, report_path);
  return {};
}

/// Returns the end of the names of all temporary files that are to become `file`.
std::string make_temporary_suffix(const std::string& file) {
  return fmt::format(".{:016x}.tmp", staging::hash_name(get_last_component(file)));
}

/// The destination of a report. It remembers its first error for `commit_lines`.
class ReportFile {
 public:
  ReportFile(const std::string& path, std::string_view kind)
      : path_(find_replaceable_path(path).value_or(path)),
        written_path_(find_replaceable_path(path)
                          ? join_path(get_parent_directory(path_),
                                      fmt::format(".mayfly-{}-{}-{}{}", kind, get_local_host_name(),
                                                  ::getpid(), make_temporary_suffix(path_)))
                          : path) {
    do {
      file_.reset(std::fopen(written_path_.c_str(), "we"));
      if (!file_) error_code_ = errno;
    } while (file_ && written_path_ != path_ && !lock_file());
  }
  ~ReportFile() {
    if (written_path_ != path_) ::unlink(written_path_.c_str());
  }

  void write_line(const std::string& line) {
    if (error_code_ == 0 && std::fprintf(file_.get(), "%s\n", line.c_str()) < 0)
      error_code_ = errno;
  }

  Status commit_lines() {
    if (error_code_ == 0 && std::fflush(file_.get()) != 0) error_code_ = errno;
    if (error_code_ == 0 && written_path_ != path_) error_code_ = publish_file();
    if (error_code_ != 0) return make_report_error(error_code_, path_);
    return {};
  }

 private:
  /// Returns false if `remove_abandoned_report_files` has removed the file before it was locked.
  bool lock_file() {
    lock_ = FileDescriptor(::fcntl(::fileno(file_.get()), F_DUPFD_CLOEXEC, 0));
    if (TEMP_FAILURE_RETRY(::flock(lock_.get(), LOCK_EX)) != 0) return true;
    return ::access(written_path_.c_str(), F_OK) == 0 || errno != ENOENT;
  }

  int publish_file() {
    if (::fsync(::fileno(file_.get())) != 0 || std::fclose(file_.release()) != 0) return errno;
    if (::rename(written_path_.c_str(), path_.c_str()) != 0) return errno;
    return get_posix_archive().sync_directory(get_parent_directory(path_), {}).get_code();
  }

  const std::string path_;
  const std::string written_path_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_{nullptr, std::fclose};
  FileDescriptor lock_;  ///< Outlasts `file_`, which is closed before the rename.
  int error_code_ = 0;
};

}  // namespace

ReportWriter::ReportWriter(ReportPaths paths, bool collects_all_records)
    : paths_(std::move(paths)),
      collects_all_records_(collects_all_records || !paths_.report.empty() ||
                            !paths_.checksum_list.empty()) {}

void ReportWriter::begin_transfer(std::string archive_directory) {
  spool_.begin_transfer(std::move(archive_directory));
}

void ReportWriter::add_event(const ReportEvent& event) {
  const auto* record = std::get_if<FileRecord>(&event);
  if (collects_all_records_ || record == nullptr || record->error || !record->warning.empty())
    spool_.add_event(event);
}

Status ReportWriter::write_report(const LineHandler& on_line) {
  return write_report_files(paths_, [&](const LineHandler& write_line) {
    return spool_.read_lines([&](const ReportLine& line) {
      on_line(line);
      write_line(line);
    });
  });
}

Status write_report_files(const ReportPaths& paths, const LineSource& read_lines) {
  std::optional<ReportFile> report;
  std::optional<ReportFile> checksum_list;
  if (!paths.report.empty()) report.emplace(paths.report, "report");
  if (!paths.checksum_list.empty()) checksum_list.emplace(paths.checksum_list, "checksums");
  bool has_failed_line = false;
  RETURN_IF_ERROR(read_lines([&](const ReportLine& line) {
    if (report) report->write_line(format_report_line(line));
    const bool is_listed =
        line.record.error ? !std::exchange(has_failed_line, true) : !line.record.sha256.empty();
    if (checksum_list && is_listed) checksum_list->write_line(format_checksum_line(line));
  }));
  Status list_status = checksum_list ? checksum_list->commit_lines() : Status();
  if (report) RETURN_IF_ERROR(report->commit_lines());
  return list_status;
}

void remove_abandoned_report_files(const std::string& path) {
  const auto file = path.empty() ? std::nullopt : find_replaceable_path(path);
  if (!file) return;
  Archive& archive = get_posix_archive();
  const std::string directory = get_parent_directory(*file);
  const std::string suffix = make_temporary_suffix(*file);
  std::ignore = staging::visit_entries(archive, directory, [&](const ListedEntry& entry) {
    if (!entry.name.starts_with(".mayfly-") || !entry.name.ends_with(suffix)) return Status();
    const std::string temporary_path = join_path(directory, entry.name);
    const auto temporary_file = archive.open_file(temporary_path, OpenMode::kUpdate);
    if (temporary_file && (*temporary_file)->try_lock(ArchiveLock::kExclusive))
      std::ignore = archive.unlink_file(temporary_path);
    return Status();
  });
}

std::optional<std::string> find_replaceable_path(const std::string& path) {
  std::filesystem::path file = path;
  for (int link_count = 0; link_count < kMaxSymlinkCount; ++link_count) {
    std::error_code error;
    // A link in /proc stands for an open file, even if that is a regular one.
    if (std::filesystem::canonical(get_parent_directory(file), error)
            .native()
            .starts_with("/proc/"))
      break;
    const auto attributes = get_posix_archive().get_attributes(file);
    if (!attributes || attributes->type == EntryType::kRegular) return file;
    if (attributes->type != EntryType::kSymlink) break;
    file = file.parent_path() / std::filesystem::read_symlink(file, error);
  }
  return std::nullopt;
}

Status check_report_paths(const ReportPaths& paths) {
  RETURN_IF_ERROR(check_report_path(paths.report));
  return check_report_path(paths.checksum_list);
}

}  // namespace mayfly
