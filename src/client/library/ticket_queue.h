#pragma once

#include <array>

#include "client/protocol/futex.h"

namespace mayfly::client {

/// A first-in, first-out queue of waiting threads. A thread takes a ticket, waits until it is the
/// first, and then removes itself.
class TicketQueue {
 public:
  bool is_empty() const { return first_ticket_ == next_ticket_; }

  uint32_t take_ticket() { return next_ticket_++; }

  /// Returns false after `timeout`. The thread then keeps its position, and must wait again.
  bool wait_until_first(uint32_t ticket, Duration timeout) {
    const std::atomic<uint32_t>& futex = get_futex(ticket);
    for (uint32_t value = futex; first_ticket_ != ticket; value = futex) {
      if (!ipc::wait_on_futex(futex, value, timeout)) return false;
    }
    return true;
  }

  void remove_first() {
    const uint32_t ticket = ++first_ticket_;
    if (ticket == next_ticket_) return;
    get_futex(ticket) = ticket;
    ipc::wake_futex_waiters(get_futex(ticket));
  }

 private:
  std::atomic<uint32_t>& get_futex(uint32_t ticket) { return futexes_[ticket % futexes_.size()]; }

  std::atomic<uint32_t> first_ticket_ = 0;
  std::atomic<uint32_t> next_ticket_ = 0;
  /// There are many, so that `remove_first` wakes few threads besides the next.
  std::array<std::atomic<uint32_t>, 64> futexes_ = {};
};

}  // namespace mayfly::client
