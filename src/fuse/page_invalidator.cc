#include "fuse/page_invalidator.h"

#include <linux/fuse.h>
#include <sched.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/condition.h"
#include "fuse/descriptor_table.h"

namespace mayfly {
namespace {

struct Invalidation {
  fuse_notify_inval_inode_out range;
  absl::AnyInvocable<void(Status)> on_completion;  ///< Runs on the executor.
};

/// libfuse's own function needs the session, which may be destroyed while this one blocks.
Status send_invalidation(int device, const fuse_notify_inval_inode_out& range) {
  const struct {
    fuse_out_header header;
    fuse_notify_inval_inode_out range;
  } message = {{.len = sizeof(message), .error = FUSE_NOTIFY_INVAL_INODE}, range};
  // ENOENT means that the kernel has already dropped the inode.
  if (::write(device, &message, sizeof(message)) >= 0 || errno == ENOENT) return {};
  return make_system_error(errno, "cannot invalidate cached pages");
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
      const Status status = send_invalidation(device_, invalidation->range);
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

Task<Status> PageInvalidator::invalidate_pages(FileId file, uint64_t offset, uint64_t length) {
  Status status;
  Condition completed;
  worker_->enqueue_invalidation(
      {{file.value, static_cast<int64_t>(offset), static_cast<int64_t>(length)},
       [&](Status result) {
         status = std::move(result);
         completed.notify_one();
       }});
  co_await completed.wait();
  co_return status;
}

}  // namespace mayfly
