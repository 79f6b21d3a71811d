#pragma once

// The protocol between a client process and its node's daemon. Header-only.
//
// The client connects to an abstract socket, and receives `Hello` with the descriptors of the
// shared regions. Afterwards the socket carries only doorbell bytes, and its end tells the daemon
// that the client has exited.
//
// Nothing delays the exit of a process whose request is in progress. So a request that changes the
// store is bound to a descriptor of the mount, whose FLUSH ends it before the process is reaped.

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <climits>
#include <optional>
#include <string_view>

#include "base/ids.h"
#include "base/units.h"
#include "frontend/fuse/mount/mapped_file_table.h"
#include "fs/prefetch/access_log.h"

namespace mayfly::ipc {

/// Increase it with every change of a shared layout. A client of another version uses the mount.
inline constexpr uint32_t kProtocolVersion = 10;

/// The error code of a request that the client must repeat on the mount.
inline constexpr int kUseMount = EREMOTE;

/// The error codes of a `kWrite` that has had no effect, because of its `flags` or its `handle`.
inline constexpr int kRepeatWithEpoch = ERESTART;
inline constexpr int kRepeatWithHandle = ENOTUNIQ;

/// `name` is the source field of the mount in /proc/self/mountinfo.
inline sockaddr_un make_socket_address(std::string_view name) {
  sockaddr_un address = {.sun_family = AF_UNIX};
  std::copy_n(name.begin(), std::min(name.size(), sizeof(address.sun_path) - 1),
              address.sun_path + 1);
  return address;
}

/// Returns the ids of the other end, as the caller's namespaces map them.
inline std::optional<ucred> get_peer_credentials(int socket) {
  ucred peer = {};
  socklen_t size = sizeof(peer);
  if (::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) return std::nullopt;
  return peer;
}

/// Any user can bind or connect to an abstract socket, so both ends check.
inline bool is_peer_same_user(int socket) {
  const std::optional<ucred> peer = get_peer_credentials(socket);
  return peer && peer->uid == ::geteuid();
}

/// Returns the inode number of this process's time namespace, or 0 if it is unknown.
inline uint64_t get_time_namespace() {
  struct statx status = {};
  const long result = ::syscall(SYS_statx, AT_FDCWD, "/proc/self/ns/time", 0, STATX_INO, &status);
  return result == 0 ? status.stx_ino : 0;
}

struct Hello {
  uint32_t version = kProtocolVersion;
  TimePoint time;  ///< On the daemon's CLOCK_BOOTTIME, which a time namespace may shift.
  uint64_t time_namespace = 0;
};

/// The indexes of the descriptors that accompany `Hello`. Only the session region is writable.
enum RegionIndex : uint8_t { kSessionRegion, kMirrorRegion, kBlockRegion, kRegionCount };

/// The indexes of the further descriptors of a daemon that has a read mount.
inline constexpr size_t kReadRootIndex = kRegionCount;
inline constexpr size_t kIdDirectoryIndex = kRegionCount + 1;
inline constexpr size_t kMaxHelloDescriptorCount = kRegionCount + 2;

/// The argument of `sendmsg` and `recvmsg` for `Hello`.
struct HelloMessage {
  HelloMessage() = default;
  HelloMessage(const HelloMessage&) = delete;
  HelloMessage& operator=(const HelloMessage&) = delete;

  Hello hello;
  iovec segment = {&hello, sizeof(hello)};
  alignas(cmsghdr)
      std::array<std::byte, CMSG_SPACE(kMaxHelloDescriptorCount * sizeof(int))> control = {};
  msghdr header = {.msg_iov = &segment,
                   .msg_iovlen = 1,
                   .msg_control = control.data(),
                   .msg_controllen = control.size()};
};

enum class Operation : uint8_t {
  /// Reads `length` bytes at `offset` of `file`, which `handle` has open, into the buffer. For a
  /// descriptor of the read mount, `handle` is 0. Unless `flags` is 0, it is the size of the
  /// buffer, which may be less than `length`, and the reply may have `is_lent` or `is_partial`.
  kRead,
  /// Writes `length` bytes of the buffer. `handle` may be 0, and `flags` is the handle's epoch: see
  /// `ClientWrite`. `Reply::length` is the handle, or the epoch after `kRepeatWithEpoch`.
  kWrite,
  /// Walks the path in the first `length` bytes of the buffer from `file`, and replaces it with an
  /// `AttributeEntry`. `flags` is a `ResolvePurpose`.
  kResolvePath,
};

/// Every bit pattern is a value of this type, since the daemon copies it from a client's memory.
struct Request {
  Operation operation = Operation::kRead;
  /// Set for each piece of a long `kWrite`, and for a `kRead` that follows `Reply::is_partial`.
  uint8_t is_chained = 0;
  /// 0, or 1 + the slot of the preceding piece. If that fails, this one fails without an effect.
  uint8_t predecessor = 0;
  uint32_t flags = 0;  ///< Their meaning depends on `operation`.
  FileId file;
  uint64_t handle = 0;  ///< That of a descriptor of the mount.
  uint64_t offset = 0;
  uint64_t length = 0;
};

struct Reply {
  int32_t error = 0;
  /// The bytes of a `kRead` are in the block region. The buffer has their `uint32_t` offset there,
  /// one for each block of the file that they touch. The client then sets `returned_slots`.
  bool is_lent = false;
  /// The buffer has only the first bytes of a `kRead`. The client then requests the remainder in
  /// the same slot, or sets `returned_slots`.
  bool is_partial = false;
  uint64_t length = 0;
};

enum class SlotState : uint8_t { kSubmitted, kClientSleeping, kCompleted };

inline constexpr size_t kCacheLineSize = 64;

struct alignas(kCacheLineSize) Slot {
  std::atomic<SlotState> state;
  uint32_t serial;  ///< Increases with each submission. The daemon starts requests in this order.
  Request request;
  Reply reply;
};

using SlotMask = uint32_t;
inline constexpr size_t kSlotCount = sizeof(SlotMask) * CHAR_BIT;

/// Spreads file ids, which differ in their highest and their lowest bits, over table indexes.
constexpr uint64_t hash_file_id(FileId file) {
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  return (file.value ^ (file.value >> 32)) * kGoldenRatio >> 32;
}

/// The start of the session region. The rest is the buffer, of which each slot owns an equal part.
/// A large request also takes the parts of the following slots.
struct alignas(4 * kKiB) SessionHeader {
  /// The client that makes it non-zero sends a doorbell byte, unless it then finds `is_polled` set.
  std::atomic<SlotMask> submitted_slots;
  std::atomic<uint8_t> is_polled;
  std::atomic<uint8_t>
      has_ended;  ///< The daemon sets it before it reuses the pages that it has lent.
  std::atomic<SlotMask> returned_slots;  ///< Of the replies with `is_lent` that have been copied.
  uint32_t shared_page_bytes;            ///< The offset of the `BlockTable` in the block region.
  /// Counts the completions of slots with `kClientSleeping`. Threads sleep on it with a `SlotMask`.
  std::atomic<uint32_t> wake_count;
  std::array<Slot, kSlotCount> slots;
  AccessLog access_log;
  MappedFileTable mapped_files;
};

static_assert(sizeof(SessionHeader) == 4 * kKiB);

/// Buffer sizes are powers of two within these limits.
inline constexpr uint64_t kMinBufferSize = 32 * kKiB;
inline constexpr uint64_t kMaxBufferSize = 2 * kMiB;

}  // namespace mayfly::ipc
