#pragma once

#include "client/mirror_reader.h"
#include "client/private_descriptor.h"
#include "client/ticket_queue.h"
#include "fs/block_table.h"
#include "ipc/mapping.h"

namespace mayfly::client {

class Connection;

/// One request, with its slot and its part of the buffer. Once submitted, it must be awaited or
/// detached. It belongs to one thread.
class Call {
 public:
  Call() = default;

  /// Returns false for the result of a failed `Connection::begin_call`.
  explicit operator bool() const { return connection_ != nullptr; }

  std::byte* get_buffer() const;
  void submit_request(const ipc::Request& request);

  /// The error is ENOTCONN if the daemon has exited.
  ipc::Reply wait_for_reply();

  /// Leaves a request without a buffer to complete unobserved.
  void detach_request();

 private:
  friend class Connection;

  struct Releaser {
    ipc::SlotMask slots;
    void operator()(Connection* connection) const;
  };

  Call(Connection& connection, ipc::SlotMask slots) : connection_(&connection, Releaser{slots}) {}

  size_t get_slot_index() const { return std::countr_zero(connection_.get_deleter().slots); }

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

  /// Returns the daemon's ids, which decide about access.
  FileOwner get_owner() const { return owner_; }

  /// Returns the same ids in this process's user namespace, as `stat` reports them.
  FileOwner get_visible_owner() const { return visible_owner_; }

  /// Lets the daemon count the end of the session as a close of its files.
  void announce_exit() { header_.is_exiting = 1; }

  const MirrorReader& get_mirror() const { return mirror_; }
  const BlockTable& get_blocks() const { return blocks_; }
  size_t get_buffer_size() const { return buffer_.size(); }

  /// Reserves a slot with `buffer_size` bytes, at most `get_buffer_size()`. Fails if the connection
  /// is unusable, or if it would have to wait and `may_wait` is false. Waiting threads are served
  /// in order, and before all others. A thread that has a call must not wait.
  Call begin_call(size_t buffer_size, bool may_wait = true);

  /// Sends `request` with `paths` as its path arguments, and waits for the reply.
  ipc::Reply send_request(ipc::Request request, std::initializer_list<StorePath> paths = {});

  /// Keeps the inode of `file` from being freed until the caller sets the result to 0. Returns null
  /// unless the mirror has the file and the pin table has room.
  std::atomic<uint64_t>* pin_file(FileId file) { return add_pin(file, file); }

  /// As `pin_file`, but takes a shared `flock` lock on the pinned `file`.
  std::atomic<uint64_t>* lock_file(FileId file) { return add_pin(file, ipc::make_lock_pin(file)); }

 private:
  friend class Call;

  Connection(PrivateDescriptor& socket, FileOwner owner, FileOwner visible_owner,
             std::array<ipc::Mapping, ipc::kRegionCount> regions);

  std::atomic<uint64_t>* add_pin(FileId file, FileId pinned_id);
  ipc::SlotMask reserve_slots(size_t count);
  ipc::SlotMask try_reserve_slots(size_t count);
  ipc::SlotMask wait_for_slots(size_t count);
  void release_slots(ipc::SlotMask slots);
  bool reclaim_detached_slots();
  void ring_doorbell();
  bool wait_for_completion(ipc::Slot& slot) const;

  PrivateDescriptor& socket_;
  const FileOwner owner_;
  const FileOwner visible_owner_;
  const std::array<ipc::Mapping, ipc::kRegionCount> regions_;
  ipc::SessionHeader& header_;
  const std::span<std::byte> buffer_;
  const MirrorReader mirror_;
  const BlockTable blocks_;
  std::atomic<bool> is_socket_lost_ = false;
  std::atomic<ipc::SlotMask> reserved_slots_ = 0;
  std::atomic<ipc::SlotMask> detached_slots_ = 0;
  TicketQueue slot_waiters_;
};

}  // namespace mayfly::client
