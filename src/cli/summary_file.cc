#include "cli/summary_file.h"

#include <fcntl.h>

#include <absl/strings/match.h>

#include "cli/summary_page.h"

namespace mayfly {

Result<std::vector<SummaryFile>> open_summary_files(const std::vector<std::string>& paths) {
  std::vector<SummaryFile> files;
  for (const std::string& path : paths) {
    FileDescriptor descriptor(
        ::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_APPEND | O_CLOEXEC, 0666));
    if (!descriptor) return make_system_error(errno, "cannot write the summary " + path);
    files.push_back({path, std::move(descriptor)});
  }
  return files;
}

Status write_summary(const SummaryFile& file, const JobSummary& summary) {
  const bool is_page =
      absl::EndsWithIgnoreCase(file.path, ".html") || absl::EndsWithIgnoreCase(file.path, ".htm");
  return write_whole_text(file.descriptor,
                          is_page ? format_summary_page(summary) : format_summary_json(summary),
                          file.path);
}

}  // namespace mayfly
