#include "fuse/reading_threads.h"

#include <algorithm>
#include <csignal>
#include <fstream>

#include <fmt/format.h>

#include "base/condition.h"

namespace mayfly {
namespace {

/// The kernel needs less than a microsecond from the pages to the size.
constexpr Duration kMinCpuTime = 500us;

/// Until then, a READ restarts the observation of its thread. Page faults, which also send READs,
/// need never end.
constexpr Duration kMaxLoadingTime = 1s;

/// Replaces the observation of a thread that /proc does not show.
constexpr Duration kUnknownThreadDelay = 20ms;

constexpr Duration kGracePeriodTimeout = 300s;
constexpr Duration kMinPollInterval = 50us;
constexpr Duration kMaxPollInterval = 10ms;

/// The exited ones among so many threads of a file are removed, at most once in each interval.
constexpr size_t kMinPrunedThreadCount = 1024;
constexpr Duration kPruneInterval = 10s;

Duration get_poll_interval(Duration elapsed) {
  return std::clamp(elapsed / 4, kMinPollInterval, kMaxPollInterval);
}

}  // namespace

// The stat file would take a lock that `execve` holds while it sends a FLUSH.
ThreadProgress read_thread_progress(pid_t thread) {
  using enum ThreadProgress::State;
  if (thread == 0) return {};
  std::ifstream status(fmt::format("/proc/{0}/task/{0}/status", thread));
  std::string line;
  while (status && !line.starts_with("State:")) std::getline(status, line);
  if (!status) return {::kill(thread, 0) != 0 && errno == ESRCH ? kExited : kUnknown};
  int64_t cpu_time_ns = 0;
  int64_t queue_time_ns = 0;
  int64_t timeslice_count = 0;
  std::ifstream(fmt::format("/proc/{0}/task/{0}/schedstat", thread)) >> cpu_time_ns >>
      queue_time_ns >> timeslice_count;
  if (timeslice_count == 0) return {};  // The kernel does not collect these statistics.
  return {line.starts_with("State:\tR") ? kRunnable : kSleeping,
          std::chrono::nanoseconds(cpu_time_ns)};
}

struct ReadingThreads::WatchedThread {
  pid_t thread = 0;
  Read read;
  ThreadProgress progress;
  std::optional<ThreadProgress> previous_progress;
  /// The first value that the scheduler has updated during the observation.
  std::optional<Duration> start_cpu_time;
};

void ReadingThreads::add_thread(FileId file, pid_t thread) {
  remove_thread(thread);
  if (thread != 0) reads_[thread] = {file, ++serial_};
  absl::flat_hash_set<pid_t>& threads = files_[file].threads;
  threads.insert(thread);
  if (threads.size() >= kMinPrunedThreadCount && executor_.get_time() >= next_prune_time_) {
    next_prune_time_ = executor_.get_time() + kPruneInterval;
    executor_.spawn(remove_exited_threads(file));
  }
}

void ReadingThreads::remove_thread(pid_t thread) {
  if (const auto read = reads_.extract(thread)) files_.at(read.mapped().file).threads.erase(thread);
}

void ReadingThreads::remove_file(FileId file) {
  if (const auto removed = files_.extract(file)) {
    for (const pid_t thread : removed.mapped().threads) reads_.erase(thread);
  }
}

bool ReadingThreads::has_threads(FileId file) const {
  const auto found = files_.find(file);
  return found != files_.end() && !found->second.threads.empty();
}

ReplyToken ReadingThreads::track_reply(FileId file, pid_t thread) {
  if (const auto read = reads_.find(thread); read != reads_.end() && read->second.file == file) {
    ++read->second.request_count;
  }
  std::vector<std::weak_ptr<void>>& replies = files_[file].replies;
  std::erase_if(replies, std::mem_fn(&std::weak_ptr<void>::expired));
  ReplyToken token = std::make_shared<char>();
  replies.emplace_back(token);
  return token;
}

Task<Status> ReadingThreads::wait_for_grace_period(FileId file,
                                                   std::function<bool()> should_cancel) {
  const TimePoint start_time = executor_.get_time();
  std::vector<WatchedThread> threads = list_threads(file);
  for (size_t round = 0; !threads.empty(); ++round) {
    const Duration elapsed = executor_.get_time() - start_time;
    if (elapsed > kGracePeriodTimeout) {
      co_return make_error(EIO, "thread {} makes no progress in its read of inode {}",
                           threads.front().thread, file);
    }
    if (round > 0) CO_RETURN_IF_ERROR(co_await wait_for_replies(file, should_cancel));
    if (round > 1) co_await sleep_for(get_poll_interval(elapsed));
    co_await sample_threads(threads);
    std::vector<WatchedThread> remaining;
    for (WatchedThread& watched : threads) {
      if (is_reading(watched) && !check_progress(watched, elapsed)) remaining.push_back(watched);
    }
    threads = std::move(remaining);
  }
  co_return {};
}

std::vector<ReadingThreads::WatchedThread> ReadingThreads::list_threads(FileId file) const {
  std::vector<WatchedThread> threads;
  if (!has_threads(file)) return threads;
  for (const pid_t thread : files_.at(file).threads) {
    threads.push_back({thread, thread == 0 ? Read() : reads_.at(thread)});
  }
  return threads;
}

bool ReadingThreads::is_reading(const WatchedThread& watched) const {
  const auto read = reads_.find(watched.thread);
  return watched.thread == 0 ||
         (read != reads_.end() && read->second.serial == watched.read.serial);
}

/// Processes a new sample of `watched`, and returns whether its grace period has ended.
bool ReadingThreads::check_progress(WatchedThread& watched, Duration elapsed) const {
  const ThreadProgress progress = watched.progress;
  if (progress.state == ThreadProgress::State::kUnknown) return elapsed >= kUnknownThreadDelay;
  const Read& read = reads_.at(watched.thread);
  if (read.request_count != watched.read.request_count && elapsed < kMaxLoadingTime) {
    watched = {watched.thread, read};
  }
  const std::optional<ThreadProgress> previous = std::exchange(watched.previous_progress, progress);
  if (!previous) return false;
  if (progress == *previous) return progress.state == ThreadProgress::State::kSleeping;
  if (!watched.start_cpu_time && progress.cpu_time != previous->cpu_time) {
    watched.start_cpu_time = progress.cpu_time;
  }
  return watched.start_cpu_time && progress.cpu_time - *watched.start_cpu_time >= kMinCpuTime;
}

/// Sets the progress of `threads`, and removes those that have exited from their files.
Task<> ReadingThreads::sample_threads(std::vector<WatchedThread>& threads) {
  co_await RunUnlocked([&] {
    for (WatchedThread& watched : threads) watched.progress = read_progress_(watched.thread);
  });
  for (const WatchedThread& watched : threads) {
    if (watched.progress.state == ThreadProgress::State::kExited && is_reading(watched)) {
      remove_thread(watched.thread);
    }
  }
}

/// Waits for those that are pending now.
Task<Status> ReadingThreads::wait_for_replies(FileId file,
                                              const std::function<bool()>& should_cancel) {
  const TimePoint start_time = executor_.get_time();
  const auto found = files_.find(file);
  if (found == files_.end()) co_return {};
  const std::vector<std::weak_ptr<void>> replies = found->second.replies;
  for (const std::weak_ptr<void>& reply : replies) {
    while (!reply.expired()) {
      if (should_cancel && should_cancel()) co_return Error{ECANCELED};
      co_await sleep_for(get_poll_interval(executor_.get_time() - start_time));
    }
  }
  co_return {};
}

Task<> ReadingThreads::remove_exited_threads(FileId file) {
  std::vector<WatchedThread> threads = list_threads(file);
  co_await sample_threads(threads);
}

}  // namespace mayfly
