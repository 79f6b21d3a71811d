#pragma once

#include "client/library/block_reader.h"
#include "client/library/mirror_reader.h"
#include "client/library/private_descriptor.h"
#include "client/library/read_mount_link.h"
#include "client/library/ticket_queue.h"
#include "frontend/ipc/mapping.h"

namespace mayfly::client {

class Connection;

/// One request, with its slot and its part of the buffer. Once submitted, it must be awaited.
/// It belongs to one thread.
class Call {
 public:
  Call() = default;

  /// Returns false for the result of a failed `Connection::begin_call`.
  explicit operator bool() const { return connection_ != nullptr; }

  size_t get_slot_index() const { return std::countr_zero(connection_.get_deleter().slots); }
  std::byte* get_buffer() const;
  void submit_request(const ipc::Request& request);

  /// The error is `kUseMount` if the connection has become unusable.
  ipc::Reply wait_for_reply();

  /// Returns the lent bytes of the block with `index` in a reply.
  const std::byte* get_lent_bytes(size_t index) const;

  /// Follows each reply with `is_lent`, and one with `is_partial` whose remainder is not requested.
  /// Returns whether the lent bytes have been valid until now.
  bool return_loan();

 private:
  friend class Connection;

  struct Releaser {
    ipc::SlotMask slots;
    void operator()(Connection* connection) const;
  };

  Call(Connection& connection, ipc::SlotMask slots) : connection_(&connection, Releaser{slots}) {}

  std::unique_ptr<Connection, Releaser> connection_;
};

/// A process's session with one daemon, shared by its threads.
class Connection {
 public:
  /// Constructs a connection at `storage`. Returns null if the daemon is absent, belongs to another
  /// user or version, or has no memory for the client.
  static Connection* connect_to_daemon(std::string_view socket_name, void* storage);

  /// Once false, it stays false.
  bool is_usable() const { return !is_socket_lost_ && mirror_.is_daemon_alive(); }

  const MirrorReader& get_mirror() const { return mirror_; }
  BlockReader& get_blocks() { return blocks_; }
  const ReadMountLink& get_read_mount() const { return read_mount_; }
  ipc::MappedFileTable& get_mapped_files() { return header_.mapped_files; }
  bool has_shared_pages() const { return header_.shared_page_bytes > 0; }
  size_t get_buffer_size() const { return buffer_.size(); }

  /// Reserves a slot with `buffer_size` bytes, at most `get_buffer_size()`. Fails if the connection
  /// is unusable, or if it would have to wait and `may_wait` is false. Waiting threads are served
  /// in order, and before all others. A thread that has a call must not wait.
  Call begin_call(size_t buffer_size, bool may_wait = true);

  /// Waits until a request of the caller in `slots` has completed, and returns the slots of some
  /// that have. Returns 0 if the connection has become unusable. `oldest_index` is one of `slots`.
  ipc::SlotMask wait_for_completion(ipc::SlotMask slots, size_t oldest_index);

  /// Lets the daemon reuse the pages of the returned loans without waiting for the next request.
  void announce_returned_loans() {
    if (header_.returned_slots != 0 && header_.is_polled == 0) ring_doorbell();
  }

  /// Tells the daemon's prefetcher of bytes that have been read from `get_blocks()`.
  void record_hit(FileId file, uint64_t offset, uint64_t length) {
    if (header_.access_log.append_read(file, offset, length) && header_.is_polled == 0)
      ring_doorbell();
  }

 private:
  friend class Call;

  Connection(PrivateDescriptor& socket, Duration max_clock_offset,
             std::array<ipc::Mapping, ipc::kRegionCount> regions, FileDescriptor block_region,
             ReadMountLink read_mount);

  ipc::SlotMask reserve_slots(size_t count);
  ipc::SlotMask wait_for_slots(size_t count);
  void release_slots(ipc::SlotMask slots);
  void ring_doorbell();
  ipc::SlotMask replace_states(ipc::SlotMask slots, ipc::SlotState old_state,
                               ipc::SlotState new_state);

  PrivateDescriptor& socket_;
  const std::array<ipc::Mapping, ipc::kRegionCount> regions_;
  ipc::SessionHeader& header_;
  const std::span<std::byte> buffer_;
  const MirrorReader mirror_;
  BlockReader blocks_;
  const ReadMountLink read_mount_;
  std::atomic<bool> is_socket_lost_ = false;
  std::atomic<ipc::SlotMask> reserved_slots_ = 0;
  std::atomic<uint32_t> last_serial_ = 0;
  TicketQueue slot_waiters_;
};

}  // namespace mayfly::client
