#include "frontend/ipc/session.h"

#include <unistd.h>

#include <absl/container/inlined_vector.h>

#include "client/protocol/futex.h"
#include "fs/prefetch/prefetcher.h"

namespace mayfly::ipc {
namespace {

/// Returns 0 for a process outside this PID namespace.
pid_t get_peer_process_id(int socket) { return get_peer_credentials(socket).value_or(ucred()).pid; }

Request copy_request(const Slot& slot) {
  Request request = slot.request;
  // Keeps the compiler from reading a field from the slot again after it has been validated.
  asm volatile("" : : "r"(&request) : "memory");
  return request;
}

}  // namespace

Session::Session(Executor& executor, const Context& context, MirrorWriter& mirror,
                 RemainderSuspension& suspension, SessionBudget::Reservation reservation,
                 Mapping region, std::unique_ptr<PolledDescriptor> socket)
    : executor_(executor),
      context_(context),
      mirror_(mirror),
      reservation_(std::move(reservation)),
      region_(std::move(region)),
      header_(*reinterpret_cast<SessionHeader*>(region_.get_bytes().data())),
      socket_(std::move(socket)),
      process_{get_peer_process_id(socket_->get()), ::getsid},
      loans_(executor, suspension) {}

void Session::start_serving() {
  header_.shared_page_bytes = static_cast<uint32_t>(context_.shared_page_bytes);
  executor_.post([this] {
    context_.prefetcher.add_log(process_.id, header_.access_log);
    context_.kernel_files.add_mapped_files(process_.id, header_.mapped_files);
    publish_lease();
  });
  receive_doorbell();
}

void Session::receive_doorbell() {
  std::array<std::byte, 2 * kSlotCount> doorbells;
  const ssize_t count = ::recv(socket_->get(), doorbells.data(), doorbells.size(), MSG_DONTWAIT);
  if (count == 0 || (count < 0 && errno != EAGAIN)) {
    is_polled_ = false;
    executor_.post([this, self = shared_from_this()] { executor_.spawn(end_session(self)); });
    return;
  }
  if (!std::exchange(is_polled_, true)) {
    header_.is_polled = 1;
    IoThread::get_current()->poll_until_idle(shared_from_this());
  }
  poll_events();
  socket_->wait_readable([self = shared_from_this()] { self->receive_doorbell(); });
}

bool Session::poll_events() {
  if (!is_polled_ || (header_.submitted_slots == 0 && header_.returned_slots == 0 &&
                      !header_.access_log.is_batch_ready()))
    return false;
  header_.access_log.take_batch();
  IoThread::record_request();
  // A slot is returned before it is submitted again, so the masks are read in the opposite order.
  const SlotMask slots = header_.submitted_slots.exchange(0);
  executor_.post([this, slots, returned_slots = header_.returned_slots.exchange(0)] {
    loans_.end_loans(returned_slots);
    start_requests(slots);
  });
  return true;
}

void Session::end_polling() {
  header_.is_polled = 0;
  poll_events();
  is_polled_ = false;
}

void Session::start_requests(SlotMask slots) {
  context_.prefetcher.read_log(process_.id);
  slots &= ~busy_slots_;
  busy_slots_ |= slots;
  absl::InlinedVector<std::pair<int32_t, size_t>, kSlotCount> order;
  const uint32_t base_serial = last_serial_;
  for (; slots != 0; slots &= slots - 1) {
    const size_t index = std::countr_zero(slots);
    last_serial_ = header_.slots[index].serial;
    order.emplace_back(static_cast<int32_t>(last_serial_ - base_serial), index);
  }
  std::ranges::sort(order);
  for (const auto& [serial, index] : order) executor_.spawn(serve_slot(shared_from_this(), index));
}

std::shared_ptr<ChainedWrite> Session::link_request(const Request& request, size_t index) {
  std::shared_ptr<ChainedWrite> link;
  if (request.operation == Operation::kWrite && request.is_chained != 0) {
    const bool has_predecessor = request.predecessor > 0 && request.predecessor <= kSlotCount;
    link =
        std::make_shared<ChainedWrite>(has_predecessor ? links_[request.predecessor - 1] : nullptr);
  }
  return links_[index] = link;
}

// A client that finds the lease expired sends a request, so renewals need no notification.
void Session::publish_lease() {
  const Membership& membership = context_.membership;
  mirror_.publish_lease({membership.has_lease() ? membership.get_lease_expiry() : TimePoint()});
}

Task<> Session::serve_slot(std::shared_ptr<Session> self, size_t index) {
  Slot& slot = header_.slots[index];
  const std::span<std::byte> buffer = region_.get_bytes().subspan(sizeof(SessionHeader));
  const Request request = copy_request(slot);
  const std::shared_ptr<ChainedWrite> link = link_request(request, index);
  ReadLoan loan = loans_.take_loan(index);
  if (request.operation != Operation::kRead || request.is_chained == 0 || !loan.remainder)
    loan = {};
  Reply reply =
      co_await handle_request(context_, request, buffer.subspan(buffer.size() / kSlotCount * index),
                              link.get(), &loan)
          .bind_process(process_);
  if (link) link->finish(/*is_stored=*/false);
  reply = loans_.add_loan(index, std::move(loan), reply);
  publish_lease();
  busy_slots_ &= ~(SlotMask{1} << index);
  slot_finished_.notify_all();
  slot.reply = reply;
  if (slot.state.exchange(SlotState::kCompleted) == SlotState::kClientSleeping) {
    ++header_.wake_count;
    executor_.post_unlocked([self = std::move(self), index] {
      wake_futex_bits(self->header_.wake_count, SlotMask{1} << index);
    });
  }
}

Task<> Session::end_session(std::shared_ptr<Session> self) {
  header_.has_ended = 1;  // A client that has closed its socket may still be copying.
  loans_.close_table();
  context_.prefetcher.remove_log(process_.id, header_.access_log);
  co_await context_.kernel_files.remove_mapped_files(process_.id, header_.mapped_files);
  while (busy_slots_ != 0) co_await slot_finished_.wait();
  executor_.post_unlocked([self = std::move(self)] {});  // Unmaps outside the executor.
}

}  // namespace mayfly::ipc
