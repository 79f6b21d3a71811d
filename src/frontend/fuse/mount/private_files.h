#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>

#include <absl/container/flat_hash_map.h>

#include "base/condition.h"
#include "frontend/fuse/mount/notifier.h"
#include "frontend/fuse/page_cache/kernel_cache.h"
#include "frontend/fuse/page_cache/page_references.h"

namespace mayfly {

/// Opens files through the daemon's own mount, and answers the requests that this causes.
///
/// The files are the entries, named by file id, of a directory that only these threads can look up,
/// so that no application holds its lock. The threads do not have the device: before Linux 5.16
/// their exit sends a FLUSH for each descriptor, which only the end of the connection answers.
///
/// Destroy it after the executor has stopped.
class PrivateFiles final : public KernelDescriptors {
 public:
  PrivateFiles(ThreadedExecutor& executor, int device, Notifier& notifier)
      : executor_(executor), device_(device), notifier_(notifier), threads_(executor) {}

  /// Opens the private directory. The mount at `mount_directory` must be serving requests.
  Status start_threads(const std::filesystem::path& mount_directory);

  /// Returns the `st_dev` of the mount, after `start_threads`.
  dev_t get_mount_device() const { return mount_device_; }

  /// Handles `message` and returns true if one of the threads caused it. Thread-safe.
  bool process_message(std::span<const std::byte> message);

  Task<Result<std::vector<FileRange>>> drop_unused_pages(std::vector<FileRange> ranges) override;
  Task<Result<std::vector<FileRange>>> find_clean_ranges(FileId file) override;
  Task<Status> write_back_pages(FileId file) override;
  Task<Status> start_writeback(FileId file) override;
  Task<Status> run_with_inode_lock(FileId file, std::function<Task<Status>()> operation) override;
  Task<Result<KernelAttributes>> get_attributes(FileId file) override;
  Task<Result<KernelAttributes>> load_attributes(FileId file, AttributesFunction fetch_attributes,
                                                 bool is_for_pending_read) override;
  Task<std::vector<PageReference>> reference_pages(FileRange range) override;
  Task<Result<std::vector<Page>>> read_referenced_pages(
      std::span<const PageReference> references) override;
  void release_pages(PageReference end) override;
  void close_file(FileId file) override;

 private:
  /// The functions that answer the next LOOKUP or GETATTR of a thread. The threads may outlive this
  /// object.
  struct AttributeLoads {
    std::mutex mutex;
    absl::flat_hash_map<pid_t, AttributesFunction> functions;

    /// Returns the result of `operation`, whose request `fetch_attributes` answers.
    int run_operation(AttributesFunction fetch_attributes,
                      const PrivateThreads::Operation& operation);
  };

  Task<Status> run_with_descriptor(FileId file, std::function<int(int descriptor)> operation);
  Task<> close_descriptor(int descriptor);
  Task<> check_append_return(int descriptor, KernelSize& size);
  bool answer_request(std::span<const std::byte> message) const;
  bool forward_lookup(std::span<const std::byte> message);
  Task<> answer_lookup(uint64_t request_id, AttributesFunction fetch_attributes);
  void refuse_read(uint64_t request_id, FileRange range);

  ThreadedExecutor& executor_;
  const int device_;
  Notifier& notifier_;
  PrivateThreads threads_;
  /// In the descriptor table of `threads_`, as are `idle_descriptors_`. Until it is open,
  /// operations fail with ENOTCONN. They cannot wait: their caller may hold a lock that its lookup
  /// needs.
  std::atomic<int> directory_ = -1;
  dev_t mount_device_ = 0;
  absl::flat_hash_map<FileId, int> idle_descriptors_;
  absl::flat_hash_map<FileId, std::vector<FileRange>> refused_reads_;  ///< Of running probes.
  Condition probe_finished_;
  /// `fsync` and `close` wait for the inode lock, whose holder may need one of the other threads.
  CreditPool inode_lock_slots_{PrivateThreads::kMaxThreadCount / 4};
  /// For calls that wait for READ requests, which need another thread for `get_attributes`.
  CreditPool page_lock_slots_{PrivateThreads::kMaxThreadCount / 2};
  CreditPool pending_read_slots_{PrivateThreads::kMaxThreadCount / 8};
  const std::shared_ptr<AttributeLoads> attribute_loads_ = std::make_shared<AttributeLoads>();
  const std::shared_ptr<PageReferences> page_references_ = std::make_shared<PageReferences>();
  PageReference released_end_ = 0;
};

}  // namespace mayfly
