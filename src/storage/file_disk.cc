#include "storage/file_disk.h"

#include <fcntl.h>
#include <sys/uio.h>

#include <condition_variable>
#include <csignal>
#include <cstdlib>
#include <mutex>
#include <system_error>
#include <thread>
#include <vector>

#include <spdlog/spdlog.h>

#include "storage/striped_disk.h"

namespace mayfly {
namespace {

constexpr uint64_t kGrowthBytes = 256 * kMiB;

using TransferFunction = ssize_t (*)(int, const iovec*, int, off_t);

/// Calls `function`, which is `preadv` or `pwritev`, until it has transferred all of `segments`.
/// Returns the offset after the last byte.
Result<off_t> transfer_all(TransferFunction function, int descriptor, off_t offset,
                           std::span<std::span<std::byte>> segments) {
  while (!segments.empty()) {
    std::vector<iovec> vectors;
    for (const auto segment : segments.first(std::min<size_t>(segments.size(), UIO_MAXIOV))) {
      vectors.push_back({segment.data(), segment.size()});
    }
    ssize_t size = function(descriptor, vectors.data(), static_cast<int>(vectors.size()), offset);
    if (size < 0 && errno == EINTR) continue;
    if (size < 0) return Error{errno};
    if (size == 0) return make_error(EIO, "the file ends before offset {}", offset);
    offset += size;
    while (!segments.empty() && size >= std::ssize(segments.front())) {
      size -= std::ssize(segments.front());
      segments = segments.subspan(1);
    }
    if (size > 0) segments.front() = segments.front().subspan(size);
  }
  return offset;
}

/// Cached pages would count against the job's memory.
Status evict_from_page_cache(int descriptor, off_t offset, off_t length) {
  constexpr unsigned kWriteAndWait =
      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  if (sync_file_range(descriptor, offset, length, kWriteAndWait) != 0) return Error{errno};
  posix_fadvise(descriptor, offset, length, POSIX_FADV_DONTNEED);
  return {};
}

class FileDisk final : public Disk {
 public:
  FileDisk(Executor& executor, FileDescriptor file, uint64_t max_bytes)
      : executor_(executor),
        file_(std::move(file)),
        is_direct_((fcntl(file_.get(), F_GETFL) & O_DIRECT) != 0),
        max_bytes_(max_bytes) {
    // Applications may later use up the limit on processes.
    const std::lock_guard lock(mutex_);
    start_worker();
  }

  ~FileDisk() override {
    {
      const std::lock_guard lock(mutex_);
      is_stopping_ = true;
    }
    operation_queued_.notify_all();
    for (std::thread& thread : threads_) thread.join();
  }

  Task<Status> read(uint64_t offset, Segments segments) override {
    co_return co_await Operation(*this, queue_, preadv, offset, segments);
  }

  Task<Status> write(uint64_t offset, Segments segments) override {
    co_return co_await Operation(*this, queue_, pwritev, offset, segments);
  }

  Task<Status> read_with_priority(uint64_t offset, Segments segments) override {
    co_return co_await Operation(*this, priority_queue_, preadv, offset, segments);
  }

 private:
  /// An awaiter. If its task is destroyed, it waits until the kernel no longer uses the segments.
  struct Operation : ListHook, std::suspend_always {
    Operation(FileDisk& disk, IntrusiveList<Operation>& queue, TransferFunction function,
              uint64_t offset, Segments& segments)
        : disk(disk),
          queue(queue),
          function(function),
          offset(static_cast<off_t>(offset)),
          segments(segments) {}

    ~Operation() {
      std::unique_lock lock(disk.mutex_);
      unlink();
      disk.operation_finished_.wait(lock, [this] { return !is_running; });
    }

    void await_suspend(std::coroutine_handle<> awaiter) {
      handle = awaiter;
      disk.enqueue_operation(*this);
    }
    Status await_resume() { return std::move(status); }

    FileDisk& disk;
    IntrusiveList<Operation>& queue;
    TransferFunction function;
    off_t offset;
    Segments& segments;
    std::coroutine_handle<> handle;
    Status status;
    bool is_running = false;
  };

  void enqueue_operation(Operation& operation) {
    {
      const std::lock_guard lock(mutex_);
      operation.queue.push_back(operation);
    }
    executor_.post_unlocked([this] { wake_worker(); });
  }

  bool has_queued_operation() const { return !queue_.empty() || !priority_queue_.empty(); }

  void wake_worker() {
    std::unique_lock lock(mutex_);
    if (!has_queued_operation()) return;
    if (idle_thread_count_ > 0) {
      --idle_thread_count_;
      ++wakeup_count_;
      lock.unlock();
      operation_queued_.notify_one();
    } else if (threads_.size() < kDiskQueueDepth) {
      start_worker();
    }
  }

  void start_worker() {
    try {
      threads_.emplace_back([this] { run_worker(); });
    } catch (const std::system_error& error) {
      // The operation waits for another thread. If none ever starts, the disk counts as hung.
      if (threads_.empty()) spdlog::error("cannot start a disk thread: {}", error.what());
    }
  }

  void run_worker() {
    pthread_setname_np(pthread_self(), "mayfly-disk");
    // A write beyond RLIMIT_FSIZE must fail with EFBIG instead of ending the process.
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGXFSZ);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);

    while (Operation* operation = wait_for_operation()) {
      const std::coroutine_handle<> handle = operation->handle;
      operation->status = execute_operation(*operation);
      {
        const std::lock_guard lock(mutex_);
        operation->is_running = false;
      }
      operation_finished_.notify_all();
      executor_.post([handle] { handle.resume(); });
    }
  }

  /// Returns null when the disk is being destroyed.
  Operation* wait_for_operation() {
    std::unique_lock lock(mutex_);
    while (!has_queued_operation()) {
      ++idle_thread_count_;
      operation_queued_.wait(lock, [this] { return wakeup_count_ > 0 || is_stopping_; });
      if (is_stopping_) return nullptr;
      --wakeup_count_;
    }
    Operation& operation = (priority_queue_.empty() ? queue_ : priority_queue_).front();
    operation.queue.pop_front();
    operation.is_running = true;
    return &operation;
  }

  /// A direct write that extends a file holds the inode's lock until it completes, which would
  /// limit the queue depth to one. After a failure here, the write reports its own error.
  void preallocate_beyond(uint64_t offset) {
    const std::lock_guard lock(growth_mutex_);
    if (std::min(offset + kGrowthBytes / 8, max_bytes_) <= allocated_bytes_) return;
    const uint64_t begin =
        std::exchange(allocated_bytes_, std::min(offset + kGrowthBytes, max_bytes_));
    fallocate(file_.get(), 0, static_cast<off_t>(begin),
              static_cast<off_t>(allocated_bytes_ - begin));
  }

  Status execute_operation(const Operation& operation) {
    if (is_direct_ && operation.function == pwritev) preallocate_beyond(operation.offset);
    // The kernel reports a writeback error to only one caller, which must be the failed write.
    std::unique_lock lock(page_cache_mutex_, std::defer_lock);
    if (!is_direct_) lock.lock();
    ASSIGN_OR_RETURN(const off_t end, transfer_all(operation.function, file_.get(),
                                                   operation.offset, operation.segments));
    if (is_direct_) return {};
    return evict_from_page_cache(file_.get(), operation.offset, end - operation.offset);
  }

  Executor& executor_;
  const FileDescriptor file_;
  const bool is_direct_;
  const uint64_t max_bytes_;
  std::mutex page_cache_mutex_;
  std::mutex growth_mutex_;  ///< Guards `allocated_bytes_`.
  uint64_t allocated_bytes_ = 0;

  std::mutex mutex_;  ///< Guards the members below, and each operation's `is_running`.
  std::condition_variable operation_queued_;
  std::condition_variable operation_finished_;
  IntrusiveList<Operation> queue_;
  IntrusiveList<Operation> priority_queue_;
  std::vector<std::thread> threads_;
  size_t idle_thread_count_ = 0;  ///< Waiting threads for which no wake-up is pending.
  size_t wakeup_count_ = 0;
  bool is_stopping_ = false;
};

/// Returns an invalid descriptor and sets errno on failure.
FileDescriptor create_unnamed_file(const std::filesystem::path& directory) {
  FileDescriptor file(open(directory.c_str(), O_TMPFILE | O_EXCL | O_RDWR | O_CLOEXEC, 0600));
  if (file || errno != EOPNOTSUPP) return file;
  std::string path = directory / ".mayfly-XXXXXX";
  file.reset(mkostemp(path.data(), O_CLOEXEC));
  if (file && unlink(path.c_str()) != 0) file.reset();
  return file;
}

StripeLayout make_layout(std::span<const DiskFile> files) {
  std::vector<uint64_t> sizes;
  for (const DiskFile& file : files) sizes.push_back(file.free_bytes);
  return StripeLayout(sizes);
}

}  // namespace

Result<FileDescriptor> open_disk_file(const std::filesystem::path& directory) {
  FileDescriptor file = create_unnamed_file(directory);
  if (!file) {
    const int code = errno;
    return make_system_error(
        code, fmt::format("cannot create a file in the disk directory '{}'", directory.string()));
  }
  // Passing O_DIRECT to open would fail the whole call on a file system that lacks it.
  if (fcntl(file.get(), F_SETFL, O_DIRECT) != 0) posix_fadvise(file.get(), 0, 0, POSIX_FADV_RANDOM);
  return file;
}

std::unique_ptr<Disk> create_file_disk(Executor& executor, FileDescriptor file,
                                       uint64_t max_bytes) {
  return std::make_unique<FileDisk>(executor, std::move(file), max_bytes);
}

uint64_t get_striped_capacity(std::span<const DiskFile> files) {
  return make_layout(files).get_capacity();
}

std::unique_ptr<Disk> create_striped_file_disk(Executor& executor, std::vector<DiskFile> files,
                                               uint64_t max_bytes) {
  StripeLayout layout = make_layout(files);
  std::vector<std::unique_ptr<Disk>> disks;
  for (DiskFile& file : files) {
    const uint64_t share = layout.get_share(disks.size(), max_bytes);
    disks.push_back(create_file_disk(executor, std::move(file.descriptor), share));
  }
  return create_striped_disk(std::move(disks), std::move(layout));
}

}  // namespace mayfly
