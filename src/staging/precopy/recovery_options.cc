#include "staging/precopy/recovery_options.h"

#include <atomic>
#include <mutex>
#include <thread>

namespace mayfly::staging {

void print_recovery_line(const RecoveryOptions& options, std::string_view text) {
  std::fputs(fmt::format("recover: {}\n", text).c_str(), options.output);
}

Status run_archive_step(Archive& archive, const ArchiveStep& step, const RecoveryOptions& options) {
  std::atomic<size_t> next_index = 0;
  std::mutex mutex;
  Status first_error;
  const auto run_operations = [&] {
    for (size_t index = next_index++; index < step.operation_count; index = next_index++) {
      Status status = step.run_operation(archive, index);
      if (status) continue;
      next_index = step.operation_count;
      const std::lock_guard lock(mutex);
      if (first_error) first_error = std::move(status);
    }
  };
  {
    std::vector<std::jthread> threads;
    while (threads.size() + 1 < std::min(options.thread_count, step.operation_count)) {
      try {
        threads.emplace_back(run_operations);
      } catch (const std::system_error&) {
        break;  // RLIMIT_NPROC is reached.
      }
    }
    run_operations();
  }
  return first_error;
}

}  // namespace mayfly::staging
