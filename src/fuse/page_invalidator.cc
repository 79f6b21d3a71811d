#include "fuse/page_invalidator.h"

#include <linux/fuse.h>
#include <sched.h>
#include <sys/uio.h>

#include <array>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/condition.h"
#include "fuse/descriptor_table.h"

namespace mayfly {
namespace {

struct Invalidation {
  FileRange range;
  uint64_t minimum_size = 0;
  absl::AnyInvocable<void(Status)> on_completion;  ///< Runs on the executor.
};

/// Returns an errno value or 0. libfuse's own functions need the session, which may be destroyed
/// while this one blocks.
template <typename Arguments>
int send_notification(int device, fuse_notify_code code, Arguments arguments, iovec data = {}) {
  fuse_out_header header = {.error = code};
  header.len = sizeof(header) + sizeof(arguments) + data.iov_len;
  const std::array<iovec, 3> parts = {
      {{&header, sizeof(header)}, {&arguments, sizeof(arguments)}, data}};
  return ::writev(device, parts.data(), parts.size()) < 0 ? errno : 0;
}

/// FUSE has no notification for a size. But the kernel extends a file before it copies the data of
/// a STORE, so a store of the last byte from a null pointer changes the size and nothing else.
void extend_file(int device, FileId file, uint64_t size) {
  const fuse_notify_store_out store = {.nodeid = file.value, .offset = size - 1, .size = 1};
  send_notification(device, FUSE_NOTIFY_STORE, store, {nullptr, store.size});
}

Status send_invalidation(int device, const FileRange& range, uint64_t minimum_size) {
  if (minimum_size > 0) extend_file(device, range.file, minimum_size);
  const fuse_notify_inval_inode_out invalidation = {range.file.value,
                                                    static_cast<int64_t>(range.begin),
                                                    static_cast<int64_t>(range.end - range.begin)};
  const int code = send_notification(device, FUSE_NOTIFY_INVAL_INODE, invalidation);
  if (code == 0 || code == ENOENT) return {};  // With ENOENT the kernel has dropped the inode.
  return make_system_error(code, "cannot invalidate cached pages");
}

}  // namespace

class PageInvalidator::Worker : public std::enable_shared_from_this<Worker> {
 public:
  Worker(Executor& executor, int device) : device_(device), executor_(&executor) {}

  void enqueue_invalidation(Invalidation invalidation) {
    const std::lock_guard lock(queue_mutex_);
    queue_.push_back(std::move(invalidation));
    queue_changed_.notify_one();
    if (!std::exchange(has_thread_, true)) {
      std::thread(&Worker::run_thread, shared_from_this()).detach();
    }
  }

  void stop_thread() {
    {
      const std::lock_guard lock(executor_mutex_);
      executor_ = nullptr;
    }
    const std::lock_guard lock(queue_mutex_);
    is_stopped_ = true;
    queue_changed_.notify_one();
  }

 private:
  void run_thread() {
    if (::unshare(CLONE_FILES) == 0) close_other_descriptors({device_});
    while (std::optional<Invalidation> invalidation = wait_for_invalidation()) {
      const Status status =
          send_invalidation(device_, invalidation->range, invalidation->minimum_size);
      post_completion([status, on_completion = std::move(invalidation->on_completion)]() mutable {
        on_completion(status);
      });
    }
  }

  std::optional<Invalidation> wait_for_invalidation() {
    std::unique_lock lock(queue_mutex_);
    queue_changed_.wait(lock, [this] { return is_stopped_ || !queue_.empty(); });
    if (is_stopped_) return std::nullopt;
    Invalidation invalidation = std::move(queue_.front());
    queue_.pop_front();
    return invalidation;
  }

  void post_completion(Callback callback) {
    const std::lock_guard lock(executor_mutex_);
    if (executor_) executor_->post(std::move(callback));
  }

  const int device_;

  std::mutex executor_mutex_;
  Executor* executor_;  ///< Null once stopped.

  std::mutex queue_mutex_;  ///< Guards the members below.
  std::condition_variable queue_changed_;
  std::deque<Invalidation> queue_;  ///< Each element has a waiting task.
  bool has_thread_ = false;
  bool is_stopped_ = false;
};

PageInvalidator::PageInvalidator(Executor& executor, int device)
    : worker_(std::make_shared<Worker>(executor, device)) {}

PageInvalidator::~PageInvalidator() { worker_->stop_thread(); }

Task<Status> PageInvalidator::invalidate_pages(FileRange range, uint64_t minimum_size) {
  Status status;
  Condition completed;
  worker_->enqueue_invalidation({range, minimum_size, [&](Status result) {
                                   status = std::move(result);
                                   completed.notify_one();
                                 }});
  co_await completed.wait();
  co_return status;
}

}  // namespace mayfly
