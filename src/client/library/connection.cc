#include "client/library/connection.h"

#include <poll.h>

#include <algorithm>
#include <cstring>

#include "client/library/call_scope.h"
#include "client/library/clock.h"
#include "client/library/spin_wait.h"
#include "client/protocol/futex.h"

namespace mayfly::client {
namespace {

using ipc::SlotMask;
using ipc::SlotState;
using HelloDescriptors = std::array<FileDescriptor, ipc::kMaxHelloDescriptorCount>;

/// How often a waiting thread checks for signals and for the daemon's exit.
constexpr std::chrono::milliseconds kCheckInterval = 50ms;
/// Until then only the oldest request wakes its thread, which saves wake-ups on a fast network.
constexpr Duration kReorderingDelay = 10ms;

/// The descriptors are invalid if the daemon has refused.
HelloDescriptors receive_hello(int socket, ipc::HelloMessage& message) {
  pollfd readable = {socket, POLLIN};
  while (::poll(&readable, 1, kCheckInterval.count()) == 0) CallScope::deliver_unhandled_signals();
  HelloDescriptors descriptors;
  if (::recvmsg(socket, &message.header, MSG_CMSG_CLOEXEC) <= 0) return descriptors;
  if (const cmsghdr* control = CMSG_FIRSTHDR(&message.header)) {
    const size_t count = (control->cmsg_len - CMSG_LEN(0)) / sizeof(int);
    for (size_t index = 0; index < std::min(count, descriptors.size()); ++index) {
      descriptors[index].reset(reinterpret_cast<const int*>(CMSG_DATA(control))[index]);
    }
  }
  return descriptors;
}

/// The measured bound includes the wait for `hello`, by which each lease would seem shorter.
Duration get_max_clock_offset(const ipc::Hello& hello, TimePoint start_time) {
  const Duration bound = hello.time - start_time;
  const bool shares_clock =
      bound > 1ms && hello.time_namespace != 0 && hello.time_namespace == ipc::get_time_namespace();
  return shares_clock ? 0s : bound;
}

}  // namespace

std::byte* Call::get_buffer() const {
  return &connection_->buffer_[connection_->buffer_.size() / ipc::kSlotCount * get_slot_index()];
}

void Call::submit_request(const ipc::Request& request) {
  ipc::SessionHeader& header = connection_->header_;
  ipc::Slot& slot = header.slots[get_slot_index()];
  slot.request = request;
  slot.serial = ++connection_->last_serial_;
  slot.state.store(SlotState::kSubmitted, std::memory_order_relaxed);
  if (header.submitted_slots.fetch_or(SlotMask{1} << get_slot_index()) == 0 &&
      header.is_polled == 0) {
    connection_->ring_doorbell();
  }
}

ipc::Reply Call::wait_for_reply() {
  const size_t index = get_slot_index();
  const bool has_completed = connection_->wait_for_completion(SlotMask{1} << index, index) != 0;
  return has_completed ? connection_->header_.slots[index].reply : ipc::Reply{ipc::kUseMount};
}

const std::byte* Call::get_lent_bytes(size_t index) const {
  uint32_t offset = 0;
  std::memcpy(&offset, get_buffer() + index * sizeof(offset), sizeof(offset));
  return &connection_->regions_[ipc::kBlockRegion].get_bytes()[offset];
}

bool Call::return_loan() {
  std::atomic_thread_fence(std::memory_order_acquire);
  connection_->header_.returned_slots |= SlotMask{1} << get_slot_index();
  return connection_->header_.has_ended == 0;
}

void Call::Releaser::operator()(Connection* connection) const { connection->release_slots(slots); }

Connection* Connection::connect_to_daemon(std::string_view socket_name, void* storage) {
  const TimePoint start_time = get_time();
  FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const sockaddr_un address = ipc::make_socket_address(socket_name);
  if (::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
      !ipc::is_peer_same_user(socket.get())) {
    return nullptr;
  }
  ipc::HelloMessage message;
  HelloDescriptors descriptors = receive_hello(socket.get(), message);
  if (message.hello.version != ipc::kProtocolVersion) return nullptr;
  std::array<ipc::Mapping, ipc::kRegionCount> regions;
  for (size_t index = 0; index < regions.size(); ++index) {
    const int protection = PROT_READ | (index == ipc::kSessionRegion ? PROT_WRITE : 0);
    regions[index] = ipc::Mapping(descriptors[index].get(), protection);
    if (!regions[index]) return nullptr;
  }
  PrivateDescriptor* const kept = PrivateDescriptor::create(std::move(socket));
  if (kept == nullptr) return nullptr;
  return new (storage) Connection(*kept, get_max_clock_offset(message.hello, start_time),
                                  std::move(regions), std::move(descriptors[ipc::kBlockRegion]),
                                  {std::move(descriptors[ipc::kReadRootIndex]),
                                   std::move(descriptors[ipc::kIdDirectoryIndex])});
}

Connection::Connection(PrivateDescriptor& socket, Duration max_clock_offset,
                       std::array<ipc::Mapping, ipc::kRegionCount> regions,
                       FileDescriptor block_region, ReadMountLink read_mount)
    : socket_(socket),
      regions_(std::move(regions)),
      header_(
          *reinterpret_cast<ipc::SessionHeader*>(regions_[ipc::kSessionRegion].get_bytes().data())),
      buffer_(regions_[ipc::kSessionRegion].get_bytes().subspan(sizeof(ipc::SessionHeader))),
      mirror_(regions_[ipc::kMirrorRegion].get_bytes(), max_clock_offset),
      blocks_(regions_[ipc::kBlockRegion].get_bytes(), header_.shared_page_bytes,
              std::move(block_region)),
      read_mount_(read_mount) {}

Call Connection::begin_call(size_t buffer_size, bool may_wait) {
  const size_t count =
      std::max<size_t>(divide_rounding_up(buffer_size, buffer_.size() / ipc::kSlotCount), 1);
  SlotMask slots = slot_waiters_.is_empty() ? reserve_slots(count) : 0;
  if (slots == 0 && may_wait) slots = wait_for_slots(count);
  // The daemon may still read the buffer of a call that gave up when the socket was lost.
  return slots != 0 && is_usable() ? Call(*this, slots) : Call();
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

/// Returns 0 if the connection has become unusable.
SlotMask Connection::wait_for_slots(size_t count) {
  const uint32_t ticket = slot_waiters_.take_ticket();
  while (!slot_waiters_.wait_until_first(ticket, kCheckInterval)) {
    CallScope::deliver_unhandled_signals();
  }
  SlotMask slots = 0;
  while (is_usable()) {
    const SlotMask reserved = reserved_slots_;
    slots = reserve_slots(count);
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

void Connection::ring_doorbell() {
  // EAGAIN means that earlier bytes are still unread, which rings the doorbell as well.
  const bool has_rung = socket_.use_number(
      [](int socket) { return ::send(socket, "", 1, MSG_NOSIGNAL) == 1 || errno == EAGAIN; });
  if (!has_rung) is_socket_lost_ = true;
}

/// Returns those of `slots` that have completed.
SlotMask Connection::replace_states(SlotMask slots, SlotState old_state, SlotState new_state) {
  SlotMask completed_slots = 0;
  for (; slots != 0; slots &= slots - 1) {
    const int index = std::countr_zero(slots);
    SlotState state = old_state;
    header_.slots[index].state.compare_exchange_strong(state, new_state);
    if (state == SlotState::kCompleted) completed_slots |= SlotMask{1} << index;
  }
  return completed_slots;
}

SlotMask Connection::wait_for_completion(SlotMask slots, size_t oldest_index) {
  spin_until_completed(header_.slots[oldest_index].state);
  for (SlotMask rest = slots; rest != 0; rest &= rest - 1) {
    const int index = std::countr_zero(rest);
    if (header_.slots[index].state == SlotState::kCompleted) return SlotMask{1} << index;
  }
  for (SlotMask awaited_slots = SlotMask{1} << oldest_index;;) {
    const uint32_t wake_count = header_.wake_count;
    // The remaining requests need no wake-up while the caller is awake.
    if (replace_states(awaited_slots, SlotState::kSubmitted, SlotState::kClientSleeping) != 0)
      return replace_states(awaited_slots, SlotState::kClientSleeping, SlotState::kSubmitted);
    if (!is_usable()) return 0;
    const Duration timeout = awaited_slots == slots ? kCheckInterval : kReorderingDelay;
    if (!ipc::wait_on_futex_bits(header_.wake_count, wake_count, awaited_slots, timeout)) {
      if (std::exchange(awaited_slots, slots) != slots) announce_returned_loans();
      CallScope::deliver_unhandled_signals();
      // The daemon ends the session if the application has closed the socket.
      if (socket_.use_number([](int socket) { return socket < 0; })) is_socket_lost_ = true;
    }
  }
}

}  // namespace mayfly::client
