#include "client/connection.h"

#include <poll.h>

#include <algorithm>

#include "client/call_scope.h"
#include "client/spin_wait.h"
#include "ipc/futex.h"

namespace mayfly::client {
namespace {

using ipc::SlotMask;
using ipc::SlotState;

/// How often a waiting thread checks for signals and for the daemon's exit.
constexpr std::chrono::milliseconds kCheckInterval = 50ms;

/// Returns the descriptors of the regions, which are invalid if the daemon has refused.
std::array<FileDescriptor, ipc::kRegionCount> receive_hello(int socket,
                                                            ipc::HelloMessage& message) {
  pollfd readable = {socket, POLLIN};
  while (::poll(&readable, 1, kCheckInterval.count()) == 0) CallScope::deliver_unhandled_signals();
  std::array<FileDescriptor, ipc::kRegionCount> descriptors;
  if (::recvmsg(socket, &message.header, MSG_CMSG_CLOEXEC) <= 0) return descriptors;
  if (const cmsghdr* control = CMSG_FIRSTHDR(&message.header)) {
    const size_t count = (control->cmsg_len - CMSG_LEN(0)) / sizeof(int);
    for (size_t index = 0; index < std::min(count, descriptors.size()); ++index) {
      descriptors[index].reset(reinterpret_cast<const int*>(CMSG_DATA(control))[index]);
    }
  }
  return descriptors;
}

}  // namespace

std::byte* Call::get_buffer() const {
  return &connection_->buffer_[connection_->buffer_.size() / ipc::kSlotCount * get_slot_index()];
}

void Call::submit_request(const ipc::Request& request) {
  ipc::SessionHeader& header = connection_->header_;
  ipc::Slot& slot = header.slots[get_slot_index()];
  slot.request = request;
  slot.state.store(SlotState::kSubmitted, std::memory_order_relaxed);
  if (header.submitted_slots.fetch_or(SlotMask{1} << get_slot_index()) == 0 &&
      header.is_polled == 0) {
    connection_->ring_doorbell();
  }
}

ipc::Reply Call::wait_for_reply() {
  ipc::Slot& slot = connection_->header_.slots[get_slot_index()];
  return connection_->wait_for_completion(slot) ? slot.reply : ipc::Reply{ENOTCONN};
}

void Call::detach_request() {
  const SlotMask slots = connection_.get_deleter().slots;
  Connection& connection = *connection_.release();
  connection.detached_slots_ |= slots;
  if (!connection.slot_waiters_.is_empty()) connection.reclaim_detached_slots();
}

void Call::Releaser::operator()(Connection* connection) const { connection->release_slots(slots); }

Connection* Connection::connect_to_daemon(std::string_view socket_name, void* storage) {
  FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const sockaddr_un address = ipc::make_socket_address(socket_name);
  if (::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
      !ipc::is_peer_same_user(socket.get())) {
    return nullptr;
  }
  ipc::HelloMessage message;
  const auto descriptors = receive_hello(socket.get(), message);
  if (message.hello.version != ipc::kProtocolVersion) return nullptr;
  std::array<ipc::Mapping, ipc::kRegionCount> regions;
  for (size_t index = 0; index < regions.size(); ++index) {
    const int protection = PROT_READ | (index == ipc::kSessionRegion ? PROT_WRITE : 0);
    regions[index] = ipc::Mapping(descriptors[index].get(), protection);
    if (!regions[index]) return nullptr;
  }
  const FileOwner visible_owner = ipc::get_peer_ids(socket.get()).value_or(message.hello.owner);
  PrivateDescriptor* const kept = PrivateDescriptor::create(std::move(socket));
  if (kept == nullptr) return nullptr;
  return new (storage) Connection(*kept, message.hello.owner, visible_owner, std::move(regions));
}

Connection::Connection(PrivateDescriptor& socket, FileOwner owner, FileOwner visible_owner,
                       std::array<ipc::Mapping, ipc::kRegionCount> regions)
    : socket_(socket),
      owner_(owner),
      visible_owner_(visible_owner),
      regions_(std::move(regions)),
      header_(
          *reinterpret_cast<ipc::SessionHeader*>(regions_[ipc::kSessionRegion].get_bytes().data())),
      buffer_(regions_[ipc::kSessionRegion].get_bytes().subspan(sizeof(ipc::SessionHeader))),
      mirror_(regions_[ipc::kMirrorRegion].get_bytes(), owner.user),
      blocks_(regions_[ipc::kBlockRegion].get_bytes()) {}

Call Connection::begin_call(size_t buffer_size, bool may_wait) {
  const size_t count =
      std::max<size_t>(divide_rounding_up(buffer_size, buffer_.size() / ipc::kSlotCount), 1);
  SlotMask slots = slot_waiters_.is_empty() ? try_reserve_slots(count) : 0;
  if (slots == 0 && may_wait) slots = wait_for_slots(count);
  // The daemon may still read the buffer of a call that gave up when the socket was lost.
  return slots != 0 && is_usable() ? Call(*this, slots) : Call();
}

ipc::Reply Connection::send_request(ipc::Request request, std::initializer_list<StorePath> paths) {
  size_t buffer_size = 0;
  for (const StorePath& path : paths) buffer_size += path.path.size();
  Call call = begin_call(buffer_size);
  if (!call) return {ENOTCONN};
  char* text = reinterpret_cast<char*>(call.get_buffer());
  for (auto argument = request.paths.begin(); const StorePath& path : paths) {
    *argument++ = {path.directory, static_cast<uint32_t>(path.path.size())};
    text = std::ranges::copy(path.path, text).out;
  }
  call.submit_request(request);
  return call.wait_for_reply();
}

std::atomic<uint64_t>* Connection::add_pin(FileId file, FileId pinned_id) {
  for (std::atomic<uint64_t>& pin : header_.pins.get_set(pinned_id)) {
    uint64_t expected = 0;
    if (!pin.compare_exchange_strong(expected, pinned_id.value)) continue;
    std::atomic_thread_fence(std::memory_order_seq_cst);  // See `ipc::MirrorWriter`.
    if (mirror_.find_attributes(file)) return &pin;
    pin = 0;
    break;
  }
  return nullptr;
}

/// Takes the lowest `count` adjacent free slots, which keeps the buffer's working set small.
SlotMask Connection::reserve_slots(size_t count) {
  const SlotMask lowest_slots = ~SlotMask{0} >> (ipc::kSlotCount - count);
  SlotMask reserved = reserved_slots_;
  for (size_t first = 0; first + count <= ipc::kSlotCount; ++first) {
    const SlotMask slots = lowest_slots << first;
    while ((reserved & slots) == 0) {
      if (reserved_slots_.compare_exchange_weak(reserved, reserved | slots)) return slots;
    }
  }
  return 0;
}

SlotMask Connection::try_reserve_slots(size_t count) {
  const SlotMask slots = reserve_slots(count);
  return slots == 0 && reclaim_detached_slots() ? reserve_slots(count) : slots;
}

/// Returns 0 if the connection has become unusable.
SlotMask Connection::wait_for_slots(size_t count) {
  const uint32_t ticket = slot_waiters_.take_ticket();
  while (!slot_waiters_.wait_until_first(ticket, kCheckInterval)) {
    CallScope::deliver_unhandled_signals();
  }
  SlotMask slots = 0;
  while (is_usable()) {
    const SlotMask reserved = reserved_slots_;
    slots = try_reserve_slots(count);
    if (slots != 0) break;
    if (!ipc::wait_on_futex(reserved_slots_, reserved, kCheckInterval)) {
      CallScope::deliver_unhandled_signals();
    }
  }
  slot_waiters_.remove_first();
  return slots;
}

void Connection::release_slots(SlotMask slots) {
  reserved_slots_ &= ~slots;
  if (!slot_waiters_.is_empty()) ipc::wake_futex_waiters(reserved_slots_);
}

bool Connection::reclaim_detached_slots() {
  const SlotMask slots = detached_slots_.exchange(0);
  if (slots == 0) return false;
  for (SlotMask pending = slots; pending != 0; pending &= pending - 1) {
    wait_for_completion(header_.slots[std::countr_zero(pending)]);
  }
  release_slots(slots);
  return true;
}

void Connection::ring_doorbell() {
  // EAGAIN means that earlier bytes are still unread, which rings the doorbell as well.
  const bool has_rung = socket_.use_number(
      [](int socket) { return ::send(socket, "", 1, MSG_NOSIGNAL) == 1 || errno == EAGAIN; });
  if (!has_rung) is_socket_lost_ = true;
}

bool Connection::wait_for_completion(ipc::Slot& slot) const {
  spin_until_completed(slot.state);
  SlotState expected = SlotState::kSubmitted;
  slot.state.compare_exchange_strong(expected, SlotState::kClientSleeping);
  while (slot.state != SlotState::kCompleted) {
    if (!is_usable()) return false;
    if (!ipc::wait_on_futex(slot.state, SlotState::kClientSleeping, kCheckInterval)) {
      CallScope::deliver_unhandled_signals();
    }
  }
  return true;
}

}  // namespace mayfly::client
