#pragma once

// TCP sockets. All are non-blocking and close-on-exec, with Nagle's algorithm disabled.

#include <sys/uio.h>

#include <cstdint>
#include <optional>
#include <span>

#include "base/file_descriptor.h"
#include "base/units.h"
#include "runtime/tcp/address.h"

namespace mayfly {

/// Returns a socket that listens on `address`. Port 0 selects a free port.
Result<FileDescriptor> bind_listener(const Address& address);

/// Makes `listener`, which may be inherited, non-blocking and close-on-exec.
Status adopt_listener(int listener);

/// Returns the numeric address to which `socket` is bound.
Result<Address> get_local_address(int socket);

/// Starts to connect to the numeric `address`. A later failure is reported by `receive_bytes`.
Result<FileDescriptor> start_connecting(const Address& address);

/// Returns the next connection of `listener`, or no descriptor if none is pending. An error means
/// that descriptors or memory are exhausted, so an immediate retry would fail too.
Result<FileDescriptor> accept_connection(int listener);

/// Return the number of bytes transferred, which is 0 if the socket is not ready. The end of the
/// stream is ECONNRESET. `segments` must hold at least one byte.
Result<size_t> send_bytes(int socket, std::span<const iovec> segments);
Result<size_t> receive_bytes(int socket, std::span<const iovec> segments);

/// Returns how many of the sent bytes the peer's kernel has not acknowledged.
uint64_t count_unacknowledged_bytes(int socket);

/// Returns the number of retransmitted segments times the current segment size. From Linux 4.19 on,
/// it omits those that the peer has received twice: a stalled machine causes them without any loss.
uint64_t count_retransmitted_bytes(int socket);

struct ReceiveState {
  uint32_t out_of_order_count = 0;  ///< Of packets. Always 0 before Linux 5.4.
  Duration min_round_trip{};
  uint64_t segment_bytes = 0;
};

ReceiveState get_receive_state(int socket);

/// Limits the window that `socket` advertises, or removes the limit. The kernel replaces the limit
/// when it enlarges the receive buffer.
void limit_receive_window(int socket, std::optional<uint64_t> limit_bytes);

enum class DeliveryState : uint8_t {
  kComplete,  ///< The peer's kernel has acknowledged every byte.
  kPending,
  /// It owes an answer, and has sent none for an interval. A kernel answers even while its process
  /// is paused or does not read.
  kUnanswered,
};

DeliveryState get_delivery_state(int socket, Duration interval);

/// Raises the process's descriptor limit to its hard limit. Returns EMFILE, naming both numbers,
/// if that is below `required_count`.
Status raise_descriptor_limit(uint64_t required_count);

}  // namespace mayfly
