#pragma once

#include <cstdio>
#include <filesystem>
#include <memory>
#include <vector>

#include "staging/report/report_format.h"

namespace mayfly {

/// A real temporary directory with a report and a log, which is removed when destroyed.
class ReportFiles {
 public:
  ReportFiles();
  ~ReportFiles() { std::filesystem::remove_all(directory_); }

  std::string get_path(std::string_view name) const { return directory_ / name; }
  std::string get_report_path() const { return get_path("report.jsonl"); }
  std::vector<ReportLine> read_report() const;

  std::FILE* get_log() const { return log_.get(); }
  std::string read_log() const;

 private:
  std::filesystem::path directory_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> log_{nullptr, std::fclose};
};

std::string read_whole_file(const std::string& path);

}  // namespace mayfly
