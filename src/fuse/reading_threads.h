#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/executor.h"
#include "base/ids.h"
#include "base/result.h"

namespace mayfly {

/// What /proc shows of a thread.
struct ThreadProgress {
  enum class State : uint8_t { kUnknown, kExited, kRunnable, kSleeping };

  State state = State::kUnknown;
  Duration cpu_time{};  ///< As of the scheduler's last update.

  friend bool operator==(const ThreadProgress&, const ThreadProgress&) = default;
};

/// Takes no lock that a FUSE request can hold. Call it outside the executor.
ThreadProgress read_thread_progress(pid_t thread);

/// Exists until a reply has been sent. Any thread may destroy it.
using ReplyToken = std::shared_ptr<void>;

/// The threads that may be in a `read` through the page cache.
///
/// The kernel announces each such `read` with a GETATTR, and does not report its end. So a thread
/// counts until its next request other than a READ. Methods run on the executor.
class ReadingThreads {
 public:
  using ProgressFunction = std::function<ThreadProgress(pid_t)>;

  ReadingThreads(Executor& executor, ProgressFunction read_progress)
      : executor_(executor), read_progress_(std::move(read_progress)) {}

  /// `thread` is 0 for all threads outside the daemon's PID namespace.
  void add_thread(FileId file, pid_t thread);
  void remove_thread(pid_t thread);
  void remove_file(FileId file);

  bool has_threads(FileId file) const;

  /// Records a GETATTR or READ of `thread`, for whose reply any reader of `file` may be sleeping.
  ReplyToken track_reply(FileId file, pid_t thread);

  /// Returns once each present thread of `file` has made another request, has used more CPU time
  /// than a `read` needs from its pages to the size, or sleeps for something else than a reply. A
  /// descheduled thread delays it. Fails with EIO if one gets no CPU for minutes, and with
  /// ECANCELED once `should_cancel`, if given, returns true.
  Task<Status> wait_for_grace_period(FileId file, std::function<bool()> should_cancel = {});

 private:
  struct Read {
    FileId file;
    uint64_t serial = 0;
    uint64_t request_count = 0;
  };
  struct FileReaders {
    absl::flat_hash_set<pid_t> threads;
    std::vector<std::weak_ptr<void>> replies;
  };
  struct WatchedThread;

  std::vector<WatchedThread> list_threads(FileId file) const;
  bool is_reading(const WatchedThread& watched) const;
  bool check_progress(WatchedThread& watched, Duration elapsed) const;
  Task<> sample_threads(std::vector<WatchedThread>& threads);
  Task<Status> wait_for_replies(FileId file, const std::function<bool()>& should_cancel);
  Task<> remove_exited_threads(FileId file);

  Executor& executor_;
  const ProgressFunction read_progress_;
  absl::flat_hash_map<pid_t, Read> reads_;  ///< Without thread 0.
  absl::flat_hash_map<FileId, FileReaders> files_;
  uint64_t serial_ = 0;
  TimePoint next_prune_time_;
};

}  // namespace mayfly
