#include "daemon/background_log.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <condition_variable>
#include <future>
#include <mutex>
#include <thread>

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/sink.h>
#include <spdlog/spdlog.h>

#include "daemon/system.h"
#include "frontend/fuse/inspection/descriptor_table.h"

namespace mayfly {
namespace {

constexpr size_t kMaxBacklogBytes = 256 * kKiB;
/// A caller waits this long for an idle writer, so that the last line before an exit is kept.
constexpr Duration kWriteTimeout = 200ms;
/// After a longer wait than this, no caller waits for `kSlowLogInterval`.
constexpr Duration kSlowWriteTime = 50ms;
constexpr Duration kSlowLogInterval = 5s;

/// The system call is raw because ThreadSanitizer's wrapper assumes one table for all threads.
void write_to_standard_error(std::string_view text) {
  while (!text.empty()) {
    const long size = ::syscall(SYS_write, STDERR_FILENO, text.data(), text.size());
    if (size <= 0) return;
    text.remove_prefix(size);
  }
}

class BackgroundSink final : public spdlog::sinks::sink {
 public:
  void log(const spdlog::details::log_msg& message) override {
    std::unique_lock lock(mutex_);
    if (backlog_.size() >= kMaxBacklogBytes) {
      ++dropped_line_count_;
      return;
    }
    spdlog::memory_buf_t line;
    formatter_.format(message, line);
    backlog_.append(line.data(), line.size());
    if (std::exchange(is_writing_, true)) return;
    changed_.notify_all();
    const TimePoint start_time = get_steady_time();
    if (start_time < next_wait_time_) return;
    changed_.wait_for(lock, kWriteTimeout, [this] { return !is_writing_; });
    if (get_steady_time() - start_time > kSlowWriteTime) {
      next_wait_time_ = start_time + kSlowLogInterval;
    }
  }

  void flush() override {}
  void set_pattern(const std::string&) override {}
  void set_formatter(std::unique_ptr<spdlog::formatter>) override {}

  [[noreturn]] void write_lines() {
    std::unique_lock lock(mutex_);
    while (true) {
      changed_.wait(lock, [this] { return is_writing_; });
      std::string text = std::exchange(backlog_, {});
      if (const size_t count = std::exchange(dropped_line_count_, 0)) {
        text += fmt::format("mayfly: {} lines were dropped while the log was blocked\n", count);
      }
      lock.unlock();
      write_to_standard_error(text);
      lock.lock();
      is_writing_ = !backlog_.empty();
      changed_.notify_all();
    }
  }

 private:
  std::mutex mutex_;  ///< Guards the whole object.
  std::condition_variable changed_;
  spdlog::pattern_formatter formatter_;
  std::string backlog_;
  size_t dropped_line_count_ = 0;
  TimePoint next_wait_time_;
  bool is_writing_ = false;
};

}  // namespace

void start_background_log() {
  const auto sink = std::make_shared<BackgroundSink>();
  std::promise<void> started;
  const std::future<void> start = started.get_future();
  std::thread([sink, started = std::move(started)]() mutable {
    // A write that SIGKILL cannot interrupt must not keep the process's sockets and mount open.
    if (::unshare(CLONE_FILES) == 0) close_other_descriptors({STDERR_FILENO});
    started.set_value();
    sink->write_lines();
  }).detach();
  start.wait();
  spdlog::default_logger()->sinks() = {sink};
}

}  // namespace mayfly
