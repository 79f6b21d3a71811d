#include "daemon/oom_priority.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <thread>
#include <vector>

#include "daemon/processes.h"
#include "daemon/system.h"

namespace mayfly {
namespace {

constexpr std::string_view kMaxAdjustment = "1000\n";
constexpr const char* kOwnAdjustmentPath = "/proc/self/oom_score_adj";
constexpr Duration kScanInterval = 100ms;

/// A failure is ignored: the process may have exited, and it runs as well without the adjustment.
void write_adjustment(const char* path, std::string_view value) {
  const FileDescriptor file(::open(path, O_WRONLY | O_CLOEXEC));
  std::ignore = ::write(file.get(), value.data(), value.size());
}

std::string read_file_or_empty(const std::filesystem::path& path) {
  Result<std::string> text = read_whole_file(path);
  return text ? std::move(*text) : std::string();
}

std::filesystem::path read_executable(const std::filesystem::path& process_directory) {
  std::error_code error;
  return std::filesystem::read_symlink(process_directory / "exe", error);
}

std::string read_last_allocated_pid() {
  const std::string text = read_file_or_empty("/proc/loadavg");
  return text.substr(text.rfind(' ') + 1);
}

}  // namespace

void raise_own_oom_score() { write_adjustment(kOwnAdjustmentPath, kMaxAdjustment); }

void reset_inherited_oom_score() {
  if (read_file_or_empty(kOwnAdjustmentPath) == kMaxAdjustment) {
    write_adjustment(kOwnAdjustmentPath, "0");
  }
}

WorkerScanner::WorkerScanner(std::string job_variable)
    : job_variable_(std::move(job_variable)),
      executable_(read_executable("/proc/self")),
      start_ticks_(read_start_ticks("/proc/self")) {}

void WorkerScanner::scan_processes() {
  const uint64_t index = scan_index_++;
  const bool is_full_scan = index % kScansPerPeriod == 0;
  const std::string previous_pid = std::exchange(last_allocated_pid_, read_last_allocated_pid());
  if (!is_full_scan && index >= latest_end_index_ && previous_pid == last_allocated_pid_) return;

  std::unordered_map<pid_t, uint64_t> end_indexes;
  latest_end_index_ = 0;
  for (const pid_t pid : list_processes()) {
    const auto known = end_indexes_.find(pid);
    uint64_t end_index = known == end_indexes_.end() ? index + kScansPerPeriod : known->second;
    if ((is_full_scan || index < end_index) && try_raising_oom_score(pid)) end_index = 0;
    end_indexes.emplace(pid, end_index);
    latest_end_index_ = std::max(latest_end_index_, end_index);
  }
  end_indexes_ = std::move(end_indexes);
}

bool WorkerScanner::try_raising_oom_score(pid_t pid) const {
  const std::filesystem::path directory = fmt::format("/proc/{}", pid);
  struct stat status = {};
  if (::stat(directory.c_str(), &status) != 0 || status.st_uid != ::geteuid()) return false;
  const std::filesystem::path adjustment_path = directory / "oom_score_adj";
  if (read_file_or_empty(adjustment_path) == kMaxAdjustment) return true;
  if (read_start_ticks(directory) < start_ticks_ || read_executable(directory) == executable_) {
    return false;
  }
  if (!has_variables(pid, {job_variable_})) return false;
  write_adjustment(adjustment_path.c_str(), kMaxAdjustment);
  return true;
}

void start_worker_scanner() {
  const std::string job_variable = find_job_variable();
  if (job_variable.empty()) return;
  // Detached, because a scan can wait for a worker whose file system hangs.
  std::thread([job_variable] {
    for (WorkerScanner scanner(job_variable);; std::this_thread::sleep_for(kScanInterval)) {
      scanner.scan_processes();
    }
  }).detach();
}

}  // namespace mayfly
