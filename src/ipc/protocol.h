#pragma once

// The protocol between a client process and its node's daemon. Header-only.
//
// The client connects to an abstract socket, and receives `Hello` with the descriptors of the
// shared regions. Afterwards the socket carries only doorbell bytes, and its end tells the daemon
// that the client has exited.

#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <climits>
#include <optional>
#include <string_view>

#include "fs/posix_attributes.h"

namespace mayfly::ipc {

/// Increase it with every change of a shared layout. A client of another version uses the mount.
inline constexpr uint32_t kProtocolVersion = 5;

/// The error code of a request that had no effect, and that the client must repeat on the mount.
inline constexpr int kUseMount = EREMOTE;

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

inline std::optional<FileOwner> get_peer_ids(int socket) {
  const std::optional<ucred> peer = get_peer_credentials(socket);
  return peer ? std::optional(FileOwner{peer->uid, peer->gid}) : std::nullopt;
}

/// Any user can bind or connect to an abstract socket, so both ends check.
inline bool is_peer_same_user(int socket) {
  const std::optional<FileOwner> peer = get_peer_ids(socket);
  return peer && peer->user == ::geteuid();
}

struct Hello {
  uint32_t version = kProtocolVersion;
  FileOwner owner;
};

/// The indexes of the descriptors that accompany `Hello`. Only the session region is writable.
enum RegionIndex : uint8_t { kSessionRegion, kMirrorRegion, kBlockRegion, kRegionCount };

/// The argument of `sendmsg` and `recvmsg` for `Hello`.
struct HelloMessage {
  HelloMessage() = default;
  HelloMessage(const HelloMessage&) = delete;
  HelloMessage& operator=(const HelloMessage&) = delete;

  Hello hello;
  iovec segment = {&hello, sizeof(hello)};
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(kRegionCount * sizeof(int))> control = {};
  msghdr header = {.msg_iov = &segment,
                   .msg_iovlen = 1,
                   .msg_control = control.data(),
                   .msg_controllen = control.size()};
};

/// Each comment lists the fields of the request and, after the arrow, those of the reply.
enum class Operation : uint8_t {
  kLookUp,         ///< paths[0], flags (O_NOFOLLOW) -> attributes
  kOpen,           ///< paths[0], flags (of open(2)), mode -> attributes, value (handle), directory
  kOpenForPin,     ///< As kOpen, but the handle is 0 if the client can pin the file instead
  kMakeDirectory,  ///< paths[0], mode
  kRemoveDirectory,  ///< paths[0]
  kUnlink,           ///< paths[0]
  kRename,           ///< paths, flags (RENAME_NOREPLACE)
  kGetAttributes,    ///< file -> attributes
  kMeasureSize,      ///< file -> attributes, as from `FileSystem::measure_attributes`
  kRead,             ///< file, handle (0 if pinned), offset, length -> value (the length)
  kWrite,            ///< file, handle, offset, length -> has_unpublished_writes
  kAppend,           ///< file, handle, length -> has_unpublished_writes, value (the offset)
  kTruncate,         ///< file, handle, length
  kFlush,            ///< file, handle, flags (O_SYNC for `fsync`)
  kSetSharedLock,    ///< file, handle, flags (LOCK_SH or LOCK_UN); does not wait
  kAdoptChanges,     ///< file, handle (of the mount), flags (O_TRUNC if the file was only emptied)
  kClose,            ///< file, handle
  kAddWatch,         ///< file, handle (a key of the client's choice); see watch_table.h
  kRemoveWatch,      ///< handle (the key)
  kKeepWatches,      ///< The client's current watches outlast it
};

/// A path relative to `directory`. The texts of a request's paths lie in its buffer, in order.
struct PathArgument {
  FileId directory;
  uint32_t length = 0;
};

/// Every bit pattern is a value of this type, since the daemon copies it from a client's memory.
struct Request {
  Operation operation = Operation::kLookUp;
  uint16_t mode = 0;
  int32_t flags = 0;
  std::array<PathArgument, 2> paths;
  FileId file;
  uint64_t handle = 0;  ///< From kOpen, or that of a descriptor of the mount.
  uint64_t offset = 0;
  uint64_t length = 0;
};

struct Reply {
  int32_t error = 0;
  bool has_unpublished_writes = false;  ///< If false, kClose has no effect that others could see.
  uint64_t value = 0;
  Attributes attributes;
  FileId directory;  ///< The parent of an opened file, or `FileId()` if the path was empty.
};

// NOLINTNEXTLINE(performance-enum-size): a futex has 32 bits.
enum class SlotState : uint32_t { kSubmitted, kClientSleeping, kCompleted };

inline constexpr size_t kCacheLineSize = 64;

struct alignas(kCacheLineSize) Slot {
  std::atomic<SlotState> state;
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

/// Returns the value in a `PinTable` that is a shared `flock` lock on `file`. No file has that id.
constexpr FileId make_lock_pin(FileId file) { return {file.value | uint64_t{1} << 63}; }

/// The ids of the files that a client has open without a handle; 0 marks a free element.
class PinTable {
 public:
  using Set = std::array<std::atomic<uint64_t>, kCacheLineSize / sizeof(uint64_t)>;

  Set& get_set(FileId file) { return sets_[hash_file_id(file) % sets_.size()]; }
  const auto& get_sets() const { return sets_; }

 private:
  alignas(kCacheLineSize) std::array<Set, 31> sets_;
};

/// The start of the session region. The rest is the buffer, of which each slot owns an equal part.
/// A large request also takes the parts of the following slots.
struct alignas(4 * kKiB) SessionHeader {
  /// The client that makes it non-zero sends a doorbell byte, unless it then finds `is_polled` set.
  std::atomic<SlotMask> submitted_slots;
  std::atomic<uint8_t> is_polled;
  /// The client has called `exit` or `_exit`. It is no `bool`, since a client can store any byte.
  std::atomic<uint8_t> is_exiting;
  std::array<Slot, kSlotCount> slots;
  PinTable pins;
};

static_assert(sizeof(SessionHeader) == 8 * kKiB);

/// Buffer sizes are powers of two within these limits.
inline constexpr uint64_t kMinBufferSize = 32 * kKiB;
inline constexpr uint64_t kMaxBufferSize = 2 * kMiB;

}  // namespace mayfly::ipc
