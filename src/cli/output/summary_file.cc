#include "cli/output/summary_file.h"

#include <fcntl.h>

#include <absl/strings/match.h>

#include "cli/output/summary_page.h"
#include "staging/archive/child_call.h"
#include "staging/report/report_writer.h"
#include "staging/transfer/detached_call.h"

namespace mayfly {
namespace {

constexpr Duration kWriteTimeout = 10s;

Result<FileDescriptor> open_summary(const std::string& path, int flags) {
  FileDescriptor descriptor(
      ::open(path.c_str(), flags | O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666));
  if (!descriptor) return make_system_error(errno, "cannot write the summary " + path);
  return descriptor;
}

}  // namespace

Result<std::vector<SummaryFile>> open_summary_files(const std::vector<std::string>& paths) {
  std::vector<SummaryFile> files;
  for (const std::string& path : paths) {
    ASSIGN_OR_RETURN(FileDescriptor descriptor, open_summary(path, O_TRUNC));
    files.push_back({path});
    if (find_replaceable_path(path)) continue;
    files.back().stream = std::make_shared<FileDescriptor>(std::move(descriptor));
  }
  return files;
}

Status write_summary(const SummaryFile& file, const JobSummary& summary) {
  const bool is_page =
      absl::EndsWithIgnoreCase(file.path, ".html") || absl::EndsWithIgnoreCase(file.path, ".htm");
  const auto write_text = [file, text = is_page ? format_summary_page(summary)
                                                : format_summary_json(summary)]() -> Status {
    if (file.stream) return write_whole_text(*file.stream, text, file.path);
    ASSIGN_OR_RETURN(const FileDescriptor descriptor, open_summary(file.path, 0));
    return write_whole_text(descriptor, text, file.path);
  };
  return call_with_timeout(
      [path = file.path, write_text] { return call_in_child_process(path, write_text); },
      kWriteTimeout, file.path);
}

}  // namespace mayfly
