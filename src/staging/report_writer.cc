#include "staging/report_writer.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "base/codec.h"
#include "staging/paths.h"
#include "staging/posix_archive.h"

namespace mayfly {
namespace {

Error make_spool_error() { return make_system_error(errno, "temporary report file in $TMPDIR"); }

Error make_report_error(int code, const std::string& path) {
  return make_system_error(code, fmt::format("cannot write the report {:?}", path));
}

std::string get_parent_directory(const std::string& path) {
  return std::filesystem::path(path).remove_filename() / ".";
}

/// Returns false for a path such as /dev/stdout, which must be written in place.
bool is_replaceable(const std::string& path) {
  const auto attributes = get_posix_archive().get_attributes(path);
  return !attributes || attributes->type == EntryType::kRegular;
}

Status check_report_path(const std::string& report_path) {
  if (report_path.empty()) return {};
  std::error_code ignored;
  if (std::filesystem::is_directory(report_path, ignored)) {
    return make_report_error(EISDIR, report_path);
  }
  const std::string path =
      is_replaceable(report_path) ? get_parent_directory(report_path) : report_path;
  if (::access(path.c_str(), W_OK) != 0) return make_report_error(errno, report_path);
  return {};
}

/// The destination of a report. It remembers its first error for `commit_lines`.
class ReportFile {
 public:
  ReportFile(const std::string& path, std::string_view kind)
      : path_(path),
        written_path_(is_replaceable(path)
                          ? join_path(get_parent_directory(path),
                                      fmt::format(".mayfly-{}-{}-{}.tmp", kind,
                                                  get_local_host_name(), ::getpid()))
                          : path),
        file_(std::fopen(written_path_.c_str(), "we"), std::fclose) {
    if (!file_) error_code_ = errno;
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
  int publish_file() {
    if (::fsync(::fileno(file_.get())) != 0) return errno;
    if (::rename(written_path_.c_str(), path_.c_str()) != 0) return errno;
    return get_posix_archive().sync_directory(get_parent_directory(path_), {}).get_code();
  }

  const std::string path_;
  const std::string written_path_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_;
  int error_code_ = 0;
};

}  // namespace

ReportWriter::ReportWriter(ReportPaths paths, bool collects_all_records)
    : paths_(std::move(paths)),
      collects_all_records_(collects_all_records || !paths_.report.empty() ||
                            !paths_.checksum_list.empty()) {}

void ReportWriter::remove_old_files() const {
  for (const std::string& path : {paths_.report, paths_.checksum_list}) {
    if (!path.empty() && is_replaceable(path)) ::unlink(path.c_str());
  }
}

void ReportWriter::begin_transfer(std::string archive_directory) {
  transfers_.push_back({std::move(archive_directory)});
}

Status ReportWriter::create_spool() {
  std::error_code error;
  std::string path = std::filesystem::temp_directory_path(error) / "mayfly-report-XXXXXX";
  const int descriptor = ::mkostemp(path.data(), O_CLOEXEC);
  if (descriptor < 0) return make_spool_error();
  ::unlink(path.c_str());
  spool_.reset(::fdopen(descriptor, "w+"));
  MAYFLY_CHECK(spool_ != nullptr);
  return {};
}

void ReportWriter::add_event(const ReportEvent& event) {
  SpooledTransfer& transfer = transfers_.back();
  if (const auto* retraction = std::get_if<Retraction>(&event)) {
    transfer.retractions.push_back({retraction->path, transfer.record_count});
    return;
  }
  const auto& record = std::get<FileRecord>(event);
  if (!collects_all_records_ && !record.error) return;
  if (spool_status_ && !spool_) spool_status_ = create_spool();
  if (!spool_status_) return;
  const std::string bytes = encode(record).bytes;
  const auto size = static_cast<uint32_t>(bytes.size());
  if (std::fwrite(&size, sizeof(size), 1, spool_.get()) != 1 ||
      std::fwrite(bytes.data(), size, 1, spool_.get()) != 1) {
    spool_status_ = make_spool_error();
  }
  ++transfer.record_count;
}

Result<FileRecord> ReportWriter::read_record() {
  uint32_t size = 0;
  if (std::fread(&size, sizeof(size), 1, spool_.get()) != 1) return make_spool_error();
  std::string bytes(size, '\0');
  if (std::fread(bytes.data(), size, 1, spool_.get()) != 1) return make_spool_error();
  return decode<FileRecord>(bytes);
}

Status ReportWriter::read_lines(const LineHandler& on_line) {
  RETURN_IF_ERROR(spool_status_);
  if (spool_ && std::fseek(spool_.get(), 0, SEEK_SET) != 0) return make_spool_error();
  for (const SpooledTransfer& transfer : transfers_) {
    for (uint64_t index = 0; index < transfer.record_count; ++index) {
      ASSIGN_OR_RETURN(FileRecord record, read_record());
      const auto retracts_record = [&](const SpooledRetraction& retraction) {
        return index < retraction.record_count && is_path_within(record.path, retraction.path);
      };
      if (std::ranges::any_of(transfer.retractions, retracts_record)) continue;
      on_line({transfer.archive_directory, std::move(record)});
    }
  }
  return {};
}

Status ReportWriter::write_report(const LineHandler& on_line) {
  std::optional<ReportFile> report;
  std::optional<ReportFile> checksum_list;
  if (!paths_.report.empty()) report.emplace(paths_.report, "report");
  if (!paths_.checksum_list.empty()) checksum_list.emplace(paths_.checksum_list, "checksums");
  RETURN_IF_ERROR(read_lines([&](const ReportLine& line) {
    on_line(line);
    if (report) report->write_line(format_report_line(line));
    if (checksum_list && !line.record.sha256.empty())
      checksum_list->write_line(format_checksum_line(line));
  }));
  Status list_status = checksum_list ? checksum_list->commit_lines() : Status();
  if (report) RETURN_IF_ERROR(report->commit_lines());
  return list_status;
}

Status check_report_paths(const ReportPaths& paths) {
  RETURN_IF_ERROR(check_report_path(paths.report));
  return check_report_path(paths.checksum_list);
}

}  // namespace mayfly
