#include "staging/report_files.h"

#include <fstream>

namespace mayfly {

ReportFiles::ReportFiles() {
  std::string path = std::filesystem::temp_directory_path() / "staging-test-XXXXXX";
  MAYFLY_CHECK(::mkdtemp(path.data()) != nullptr);
  directory_ = path;
  log_.reset(std::fopen(get_path("log").c_str(), "w"));
}

std::vector<ReportLine> ReportFiles::read_report() const {
  std::vector<ReportLine> lines;
  std::ifstream input(get_report_path());
  for (std::string text; std::getline(input, text);) lines.push_back(*parse_report_line(text));
  return lines;
}

std::string ReportFiles::read_log() const {
  std::fflush(log_.get());
  return read_whole_file(get_path("log"));
}

std::string read_whole_file(const std::string& path) {
  std::ifstream input(path);
  return {std::istreambuf_iterator<char>(input), {}};
}

}  // namespace mayfly
