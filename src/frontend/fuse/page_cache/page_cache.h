#pragma once

#include <array>
#include <atomic>
#include <bitset>
#include <memory>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include "frontend/fuse/page_cache/mapped_pages.h"
#include "frontend/fuse/page_cache/page_extents.h"
#include "metadata/protocol/mount_update.h"

namespace mayfly {

class Membership;

/// Keeps the kernel's size and pages of the open files up to date.
///
/// The server keeps no model of the kernel's size: it measures it, and corrects it with
/// `KernelDescriptors::load_attributes`, before it replies. The kernel ignores the attributes in
/// the other replies for an open file. Opens keep the cache. The last close drops it, but an
/// unchanged file is *retained* for a while, since the processes of a node read neighbouring parts
/// of the same files.
///
/// The updates of one file run one at a time. They wait for its READ requests and writebacks, but
/// only briefly for the kernel's inode lock. Methods run on the executor.
class PageCache {
 public:
  /// Returns whether the system call of a thread may hold the inode lock during its request.
  using LockInspector = std::function<Task<bool>(pid_t)>;
  /// Returns whether a thread is blocked in a page fault.
  using FaultInspector = std::function<Task<bool>(pid_t)>;
  /// Returns whether the process of a thread may have a writable shared mapping of a range.
  using MappingInspector = std::function<Task<bool>(pid_t, FileRange)>;

  PageCache(Executor& executor, FileSystem& file_system, KernelPages& pages,
            KernelDescriptors& descriptors, uint64_t memory_bytes,
            LockInspector may_hold_inode_lock = {}, FaultInspector is_in_page_fault = {});

  MappedPages& get_mapped_pages() { return mapped_pages_; }
  PageExtents& get_page_extents() { return page_extents_; }

  void set_mapping_inspector(MappingInspector inspector) { may_map_range_ = std::move(inspector); }

  /// Records that the kernel keeps the pages below a size that it loads. Thread-safe.
  void record_explicit_invalidation() { does_load_drop_pages_ = false; }

  /// Registers `file`, even on failure, and revalidates it. With `is_emptied`, the kernel sets the
  /// size to 0 after the reply. With `is_truncating` (O_TRUNC), that can undo later updates.
  Task<Status> add_file(KernelFile file, Attributes attributes, bool is_emptied,
                        bool is_truncating = false);
  Task<> remove_file(KernelFile file);

  /// Records a use of `file`, which proves that its open has returned. Returns whether that open
  /// may have undone an update of the kernel's size, so that `restore_size` must follow.
  bool end_truncating_open(KernelFile file);

  /// As `end_truncating_open`, but starts `restore_size` itself. It does not wait for it.
  void record_use(KernelFile file);

  /// Revalidates `file` for a request without the inode lock. The next `read` reports a failure.
  Task<> restore_size(FileId file);

  /// Starts dropping the pages of `file` if `remove_file` has removed its last handle, and has not
  /// retained it.
  void drop_closed_file(FileId file);

  bool is_file_open(FileId file) const;
  bool has_writable_handle(FileId file) const;
  bool may_be_mapped(FileId file) const {
    return mapped_pages_.get_mappable_files().contains(file);
  }

  /// Returns whether a descriptor that can read `file` is open.
  bool has_readers(FileId file) const;

  /// Reads whole pages for the kernel. It fills the rest of a short reply with zeros, and returns
  /// them as data up to its own size. So after a truncate the reply waits until that size is lower.
  Task<Result<MappedPages::PageData>> read_pages(KernelFile file, uint64_t offset, uint64_t length,
                                                 pid_t thread = 0);

  enum class Zeroing : uint8_t { kNone, kPossible, kLikely };

  /// Precedes `begin_write`. Returns whether a load of the size has zeroed a part of `bytes`.
  Zeroing find_zeroing(KernelFile file, uint64_t offset, std::span<const std::byte> bytes);

  /// Prepares for a WRITE request. Store its bytes before destroying the result. With
  /// `may_be_zeroed` they may differ from `bytes`, and `finish_write` drops their pages.
  Task<Result<MappedPages::Transfer>> begin_write(KernelFile file, uint64_t offset,
                                                  std::span<const std::byte> bytes,
                                                  bool may_be_zeroed = false);

  /// Completes a WRITE request for `range`, whose bytes the store has put at `stored_offset`. It
  /// may wait for other requests, so release the request's buffer first.
  Task<Status> finish_write(KernelFile file, FileRange range, uint64_t stored_offset);

  /// Replaces `finish_write` if the store has refused the bytes.
  Task<> abort_write(KernelFile file, FileRange range);

  /// Brings the kernel's size and pages up to date after a write that has bypassed the kernel.
  Task<Status> apply_external_write(FileRange range);

  /// Returns whether the kernel may have cached pages of `file`.
  bool has_pages(FileId file) const;

  /// Returns how often an update has reported a truncate or `fallocate` since `file` was opened.
  uint64_t get_remote_resize_count(FileId file) const;

  /// Returns whether a write to the open `file` may bypass the kernel.
  bool allows_external_write(FileId file) const;

  /// As `apply_external_write`, but awaits only `raise_size` if no page can be cached or locked.
  Task<Status> apply_external_extension(FileRange range, std::function<Task<>()> raise_size);

  /// Serves a WRITE request for dirty pages. The kernel would hand an error to its next caller,
  /// even a reader, so a failure is recorded for the file's handles instead.
  Task<> write_back_pages(KernelFile file, uint64_t offset, std::span<std::byte> bytes);

  /// Stores the bytes that transfers have put into dropped pages of `file`, and makes its mappings
  /// show them. It compares each recently written page in `range`. A failure counts as that of a
  /// writeback.
  Task<> recover_dropped_pages(FileId file, ByteRange range = {0, kMaxFileSize});

  /// Records a failed writeback if the kernel has omitted a store beyond its size from the last
  /// one. It takes the inode lock unless the caller of the request has it, so that no `write` has
  /// put bytes there.
  Task<> check_omitted_tail(FileId file, bool has_inode_lock);

  /// Returns the error of a writeback since `file` was opened, or since `take_writeback_error`.
  Status check_writebacks(KernelFile file) const;

  /// As `check_writebacks`, for a call whose result programs check, unlike that of `close`.
  Task<Status> take_writeback_error(KernelFile file);

  /// Returns whether a direct read up to `end` must revalidate the file, for `sendfile` and
  /// mappings. It needs no credit of a read.
  Task<bool> needs_revalidation_after_read(FileId file, uint64_t end);

  /// Writes back and drops the pages that overlap `range`.
  Task<Status> invalidate_range(FileRange range);

  /// Stores the changes that mappings have made in `range`. Call it before a write that bypasses
  /// the kernel.
  Task<Status> write_back_range(FileRange range);

  /// Returns once the stores into mappings of `file` are in the store. See
  /// `KernelDescriptors::write_back_pages`. Dropped pages count only in `recovered_range`.
  Task<Status> write_back_file(FileId file, ByteRange recovered_range = {0, kMaxFileSize});

  /// As `write_back_file`, for a SETATTR that is no truncate.
  Task<Status> write_back_locked_file(FileId file);

  /// Makes the next `revalidate_file` treat the open `file` as changed, whatever its version.
  void mark_outdated(FileId file);

  /// Records that a truncate or `fallocate` on this node is about to wait for page locks.
  void record_resize(FileId file);

  /// Precedes the reply to the CREATE that has opened `file`, whose size the kernel adopts.
  void record_create_reply(FileId file) { files_.at(file)->expect_lower_size(); }

  /// Precedes a reply, such as that of SETATTR, whose `attributes` the kernel cannot ignore.
  Task<> prepare_forced_reply(Attributes& attributes, bool is_truncate);

  /// Returns whether the kernel's inode must not adopt `attributes` from a reply.
  bool must_ignore_reply(const Attributes& attributes) const;

  /// Precedes the reply to a LOOKUP. The kernel refuses `link` while its own link count is 0.
  Task<> repair_link_count(Attributes attributes);

  /// Brings the kernel's size and pages up to date if the file is open and has changed. Unless
  /// `may_have_inode_lock`, the current process is not waiting for a request of the kernel.
  Task<Status> revalidate_file(Attributes attributes, bool may_have_inode_lock = true);

  /// As `revalidate_file`, but a sequence of truncates cannot starve it. The next `read` reports a
  /// failure. No request whose caller holds the inode lock may wait for it.
  Task<> revalidate_with_inode_lock(Attributes attributes);

  /// Serves `UpdateMount`.
  Task<MountState> update_mount(MountUpdate update);

  /// Serves `MountAction::kAnnounceWriter`. If another node writes `file`, this copies the bases of
  /// the mapped pages while the store still has them. It waits for no page and no writeback.
  Task<> prepare_for_remote_writer(FileId file);

  /// Updates other nodes' mounts after a pending truncate or `fallocate` has brought `file` to
  /// `size`.
  Task<Status> propagate_resize(FileId file, uint64_t size);

  /// The same after a sync. The caller of the request holds the inode lock, and no page lock.
  Task<Status> propagate_writes(FileId file);

  /// Starts dropping the pages of all open files, so that their next use sends a request.
  void drop_all_pages(bool keeps_writable_mappings);

  /// Precedes `write_back_pages`. The writebacks that `drop_all_pages` causes wait for
  /// `resume_writebacks`, up to the time at which the kernel would have started them itself, or
  /// until a request or `is_awaited` shows that a call is waiting for them.
  Task<> delay_writeback(FileId file, std::function<Task<bool>()> is_awaited);
  void resume_writebacks();

  /// Serves `MountAction::kRevalidate` for each file that `has_readers`.
  Task<> revalidate_readable_files();

  /// Enables `is_catching_up`. `membership` must outlive this object.
  void track_lease(const Membership& membership);

  /// Returns whether other nodes' syncs may have skipped this mount, because its node is or was
  /// evicted. Such a node still gets replies to its reads.
  bool is_catching_up() const;

  /// Precedes each reply that can reveal another node's progress. Returns once the kernel has the
  /// changes that were synced before the call. The caller may hold no page lock, update lock or
  /// credit, nor delay writebacks.
  Task<> catch_up();

  /// Returns whether a call that reports `attributes` may bypass the kernel, because its request
  /// would change neither the kernel's size nor its pages.
  bool is_kernel_current(const Attributes& attributes) const;

  /// Awaits `operation` for a request whose caller holds the inode lock of `file`. Use it if
  /// `operation` waits for a revalidation, which needs that lock.
  Task<Status> lend_inode_lock(FileId file, Task<Status> operation);

 private:
  /// A reply that the kernel applies when its caller next runs.
  struct ForcedReply {
    int64_t ctime_ns = 0;  ///< Identifies it in `KernelAttributes`.
    TimePoint deadline;
  };

  /// A size that both the file and the kernel have had. Only a truncate lowers the file's, and
  /// only the server changes the kernel's. So until either happens, it needs no new measurement.
  struct ConfirmedSize {
    KernelAttributes kernel;
    uint64_t truncate_count = 0;
  };

  /// The calls of `propagate_resize` in progress. They need no open file.
  struct Resizes {
    size_t count = 0;
    bool has_deferred_update = false;  ///< `serve_size_update` has returned without one.
  };

  struct InodeLockHold {
    bool is_locked = false;
    bool is_requested = false;
    size_t user_count = 0;
    size_t lender_count = 0;                       ///< Calls of `lend_inode_lock`.
    size_t borrower_count = 0;                     ///< The loads that rely on them.
    absl::btree_set<uint64_t> unprotected_sizes;   ///< Of the loads that could not wait for it.
    absl::btree_multiset<uint64_t> pending_sizes;  ///< Of all loads in progress.
    bool has_write_since_lending = false;          ///< So no lender holds the lock.
    Condition changed;

    bool is_lent() const { return lender_count > 0 && !has_write_since_lending; }
  };

  struct CachedFile {
    explicit CachedFile(const Attributes& attributes) : validated(attributes) {}

    Attributes validated;  ///< The kernel has no page older than this state of the inode.
    absl::InlinedVector<KernelFile, 1> handles;
    absl::flat_hash_map<FileHandle, int> writeback_errors;
    absl::flat_hash_set<FileHandle> truncating_handles;  ///< Their opens may not have returned.
    size_t read_write_count = 0;
    size_t read_only_count = 0;
    size_t write_back_count = 0;             ///< Calls of `write_back_file` in progress.
    size_t retry_count = 0;                  ///< Revalidations whose load the kernel has ignored.
    size_t attribute_load_count = 0;         ///< Calls of `lower_kernel_size` in progress.
    uint64_t padding_offset = kMaxFileSize;  ///< The lowest end of a short READ since an extension.
    uint64_t loaded_size = 0;                ///< The largest size in a load that may be pending.
    uint64_t written_end = 0;                ///< No `write` has raised the kernel's size beyond it.
    std::vector<ByteRange> pending_reads;    ///< The kernel keeps their pages locked.
    std::optional<ForcedReply> forced_reply;
    std::optional<ConfirmedSize> confirmed_size;
    std::optional<TimePoint> resize_time;
    std::optional<TimePoint> retention_time;  ///< Of the last close, while the file is retained.
    bool has_pages = false;
    bool has_had_reader = false;        ///< A read-only descriptor.
    bool has_unrecorded_pages = false;  ///< Pages from before the first open with O_RDWR.
    bool has_cached_write = false;      ///< In progress; its caller holds the inode lock.
    bool was_loaded = false;
    bool is_size_assumed = false;    ///< `is_quiescent` holds only for files with `has_size_check`.
    bool may_shrink = false;         ///< The kernel may lower its size at an unknown time.
    bool is_raising_size = false;    ///< In `try_raise_size`.
    bool has_overdue_reply = false;  ///< The kernel may apply a forced reply at any time.
    bool has_pinned_last_page = false;  ///< `drop_padding` has timed out before.
    bool needs_link_count = false;      ///< `repair_link_count` holds the inode lock.
    bool is_quiescent = false;          ///< `validated` has no writer, and the kernel has its size.
    bool has_concurrent_update = false;  ///< One of `truncating_handles` may undo an update.
    uint64_t remote_resize_count = 0;    ///< See `get_remote_resize_count`.
    uint64_t open_serial = 0;            ///< Identifies the last `add_file`.
    uint64_t outdated_serial = 0;        ///< Identifies the last `mark_outdated`.
    uint64_t verified_size_serial = 0;  ///< Precedes the last proof that the size is not too large.
    std::unique_ptr<CreditPool> update_mutex;
    std::shared_ptr<InodeLockHold> inode_lock;  ///< See `load_size`.

    void expect_lower_size() {
      may_shrink = true;
      confirmed_size.reset();
    }
    bool is_older_than(const Attributes& attributes) const;
    bool needs_update(const Attributes& attributes) const;
    bool needs_polling() const { return read_only_count > 0 && read_write_count == 0; }
    /// Returns whether the size that readers use may still be set to 0 without a request.
    bool may_lose_size() const {
      return !truncating_handles.empty() && read_only_count + read_write_count > 0;
    }
    bool is_updating() const { return update_mutex && update_mutex->get_acquired_amount() > 0; }
    Task<Credit> lock_updates();
  };
  using FilePointer = std::shared_ptr<CachedFile>;

  FilePointer find_file(FileId file) const;
  TimePoint& get_forced_reply_deadline(FileId file) {
    return forced_reply_deadlines_[file.value % forced_reply_deadlines_.size()];
  }
  void record_writeback_error(CachedFile& cached, const Error& error);
  Task<> invalidate_written_pages(FileRange range, Duration timeout);
  Task<> poll_read_only_files();
  Task<Status> poll_file(FileId file);

  // In kernel_link_count.cc.
  bool may_be_hard_linked(FileId file) const;
  Task<Result<uint32_t>> get_min_loaded_link_count(FileId file);
  bool needs_load(const KernelAttributes& kernel, const Attributes& attributes) const;
  Task<Status> load_link_count(FileId file);

  // In page_cache_closed_files.cc.
  void retain_file(CachedFile& cached);
  bool end_retention(CachedFile& cached, const Attributes& attributes);
  void expire_retained_files();
  Task<> forget_retained_file(FileId file);
  Task<> forget_file(FilePointer cached, uint64_t open_serial);
  void erase_file(FileId file);

  // In page_cache_extensions.cc.
  Task<> serve_size_update(FilePointer cached);
  Task<> revalidate_resized_file(FileId file, uint64_t size);

  // In page_cache_leases.cc.
  std::vector<FileId> list_readable_files() const;
  Task<> drop_pages(FilePointer cached);
  struct CatchUp;
  Task<> run_catch_up();
  Task<> update_missed_files(std::shared_ptr<CatchUp> state);
  Task<Status> update_missed_file(FileId file);
  Task<Status> drop_missed_file(FileId file);

  // In page_cache_syncs.cc.
  Task<Status> inspect_tail(FilePointer cached, MappedPages::OmittedTail tail);
  Task<Status> apply_changes(FilePointer cached, FileChanges changes);

  // In page_cache_mapped_sizes.cc.
  Task<Status> wait_for_smaller_loads(KernelFile file, uint64_t end);
  Task<Result<bool>> try_raise_size(CachedFile& cached, Attributes attributes,
                                    KernelAttributes kernel);

  // In page_cache_updates.cc.
  Task<> raise_kernel_size(FileId file, uint64_t size);
  Task<> extend_before_truncate_reply(FileId file, uint64_t size);
  Task<Result<KernelAttributes>> load_size(CachedFile& cached,
                                           KernelDescriptors::AttributesFunction fetch_attributes,
                                           bool is_for_pending_read);
  Task<Status> retry_update(FilePointer cached, Attributes attributes);
  Task<> hold_inode_lock(FileId file, std::shared_ptr<InodeLockHold> hold);
  Task<> lower_kernel_size(FilePointer cached, uint64_t max_size);
  Task<Result<bool>> try_update(CachedFile& cached, Attributes attributes);
  Task<Result<Attributes>> fetch_latest_attributes(Attributes& attributes, uint64_t kernel_size);
  Task<Result<bool>> try_update_size(CachedFile& cached, Attributes attributes,
                                     uint64_t call_serial);
  void confirm_size(CachedFile& cached, const KernelAttributes& kernel,
                    const Attributes& attributes);
  Task<Result<KernelAttributes>> recall_kernel_attributes(CachedFile& cached,
                                                          Attributes attributes);
  Task<Result<uint64_t>> drop_padding(CachedFile& cached, uint64_t kernel_size);
  Task<Status> drop_stale_pages(CachedFile& cached, FileRange range, bool is_damaged = false);
  Task<Result<KernelAttributes>> get_kernel_attributes(CachedFile& cached);

  Executor& executor_;
  FileSystem& file_system_;
  KernelPages& pages_;
  KernelDescriptors& descriptors_;
  const LockInspector may_hold_inode_lock_;
  const FaultInspector is_in_page_fault_;
  MappingInspector may_map_range_;
  MappedPages mapped_pages_;
  PageExtents page_extents_{executor_, file_system_};
  absl::flat_hash_map<FileId, FilePointer> files_;
  absl::flat_hash_map<FileId, Resizes> resizes_;
  /// Until these times a forced reply may be pending, by hash. A collision costs only a wait.
  std::array<TimePoint, 1021> forced_reply_deadlines_ = {};
  /// The files that a lookup has found with several names, by hash. A collision costs only time.
  std::bitset<65521> hard_linked_files_;
  uint64_t serial_ = 0;
  bool is_polling_ = false;
  std::atomic<bool> does_load_drop_pages_ = true;
  CreditPool closed_file_slots_;
  const size_t max_retained_count_;
  absl::btree_set<std::pair<TimePoint, FileId>> retained_files_;  ///< By `retention_time`.
  Condition retries_finished_;
  Condition size_update_changed_;
  TimePoint writeback_resume_time_;
  Condition writebacks_resumed_;
  const Membership* membership_ = nullptr;
  LeaseId caught_up_lease_;  ///< The kernel has all changes that were synced before it began.
  uint64_t started_catch_up_count_ = 0;
  uint64_t finished_catch_up_count_ = 0;
  Condition catch_up_finished_;
};

}  // namespace mayfly
