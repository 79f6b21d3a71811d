#pragma once

#include "client/path_operations.h"
#include "client/transfer.h"

namespace mayfly::client {

/// Returns the length of a transfer of `segments`, which the kernel's limit may cut, or an error.
int64_t get_transfer_length(std::span<const iovec> segments);

/// An open regular file, without a file offset. The inode is kept alive by a pin, by a handle of
/// the session, or by a descriptor of the mount whose handle the file borrows.
///
/// `open`, `attach`, `set_shared_lock` and `close` must not overlap with other calls. Methods that
/// may fail with `kUseMount` say so; the caller then needs a descriptor of the mount.
class File {
 public:
  /// `flags` are those of open(2); the caller has applied the umask to `mode`. May fail with
  /// `kUseMount`.
  int open(Location location, int flags, mode_t mode);

  /// Makes this the file `id` that a descriptor of `mount` has open. Call `fetch_handle` before any
  /// I/O. Using the descriptor's handle makes I/O fail when a lock taken through it is lost.
  void attach(const ConnectedMount& mount, FileId id, int flags);
  int fetch_handle(int descriptor);

  /// After a `close` and an `attach` to `descriptor`: passes on that the process has unsynced
  /// modifications, if it has.
  void transfer_modifications(int descriptor);

  /// Publishes the writes, and releases the pin or the session's handle.
  int close();

  /// Takes or releases a shared `flock` lock, as HDF5 does around every read. Fails only with
  /// `kUseMount`, also if it would have to wait. Not for an attached file.
  int set_shared_lock(bool is_locked);

  /// Returns whether the shared lock is in the pin table, which outlasts the process for a moment.
  bool has_pinned_lock() const { return lock_pin_ != nullptr; }

  /// Gives `descriptor`, which has the same inode open, the shared lock that this file has, if any.
  int copy_shared_lock(int descriptor) const;

  /// Opens the same inode through the mount, with O_CLOEXEC. Returns the descriptor.
  int reopen_on_mount() const;

  const ConnectedMount& get_mount() const { return mount_; }
  FileId get_id() const { return id_; }

  /// Returns the access mode and the status flags.
  int get_flags() const { return flags_; }

  int get_status(struct stat& status) const;

  /// Returns the offset of SEEK_END. With O_RDWR it covers the unpublished writes of all nodes.
  int64_t get_end_offset() const;

  /// Returns whether the file is writable, and writing or closing it must raise inotify events.
  bool is_watched() const;

  /// Returns whether a write that ends at `end_offset`, if that is known, needs the kernel: for
  /// inotify events or RLIMIT_FSIZE. Ask before `write` and `append`.
  bool must_write_on_mount(std::optional<uint64_t> end_offset) const;

  /// `read` may fail with `kUseMount`.
  int64_t read(std::span<const iovec> segments, int64_t offset) const;
  int64_t write(std::span<const iovec> segments, int64_t offset);

  /// Sets `end_offset` if it writes anything. May fail with `kUseMount`.
  int64_t append(std::span<const iovec> segments, int64_t& end_offset);

  /// These may fail with `kUseMount`. `sync` is a `flush` that also covers the file's mappings.
  int truncate(int64_t size);
  int flush() { return send_flush(0); }
  int sync() { return send_flush(O_SYNC); }

  /// Returns whether others could tell if the daemon closed the file late, without a `flush`.
  bool has_visible_close() const;

 private:
  /// What the process has done to the file since its last `sync`.
  enum class Modification : uint8_t { kNone, kEmptied, kWritten };

  Connection& get_connection() const { return *mount_.connection; }
  ipc::Request make_request(ipc::Operation operation, uint64_t offset = 0,
                            uint64_t length = 0) const;
  std::optional<Attributes> find_mirrored_attributes() const;
  ipc::Reply query_attributes(ipc::Operation operation) const;
  int send_flush(int flags);
  bool try_pin(const Attributes& file);
  int64_t finish_write(const TransferResult& result);

  ConnectedMount mount_;
  FileId id_;
  FileId directory_;  ///< The parent at the time of `open`. Unknown for an attached file.
  int flags_ = 0;
  TimePoint open_time_;  ///< Of a writable file.
  std::atomic<uint64_t>* pin_ = nullptr;
  std::atomic<uint64_t>* lock_pin_ = nullptr;
  std::atomic<uint64_t> handle_ = 0;
  bool is_attached_ = false;
  bool has_shared_lock_ = false;  ///< Through the handle.
  /// Set if the handle may have locks: the node's lease id, from before they were taken.
  std::optional<LeaseId> lock_lease_;
  std::atomic<bool> has_unpublished_writes_ = false;
  std::atomic<Modification> modification_ = Modification::kNone;
  std::atomic<bool> has_synced_modifications_ = false;  ///< The daemon has announced the handle.
};

}  // namespace mayfly::client
