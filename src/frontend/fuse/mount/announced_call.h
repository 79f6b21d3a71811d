#pragma once

// How the client library shortens the time for which the kernel locks a directory. Header-only.

#include <fcntl.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <cstdint>
#include <string_view>

namespace mayfly {

/// The next system call of a thread, which runs no signal handler before it.
struct AnnouncedCall {
  // NOLINTNEXTLINE(performance-enum-size): it leaves no padding.
  enum class Kind : uint64_t {
    kNone,    ///< Withdraws an announcement that the system call may not have used.
    kCreate,  ///< An `open` of `name` with O_CREAT and O_EXCL, in any directory.
    kUnlink,  ///< If the announcement succeeds, it has removed the name itself.
    kProbe,   ///< As `kCreate`, but the library has added O_EXCL; see `OpenOptions::is_probe`.
    kTruncatingProbe,  ///< As `kProbe`, with O_TRUNC, which Linux clears beside O_EXCL.
  };

  Kind kind = Kind::kNone;
  uint64_t directory_inode = 0;              ///< For `kUnlink`.
  std::array<char, NAME_MAX + 1> name = {};  ///< Ends with a null character.
};

/// Takes an `AnnouncedCall`, through any directory. After an error other than EIO, it has had no
/// effect.
inline constexpr unsigned kAnnounceCallCommand = _IOW('M', 0xd2, AnnouncedCall);

/// Opens a directory for such commands. That needs no other node, and allows no listing.
inline constexpr int kCommandDirectoryFlags = O_DIRECTORY | O_APPEND | O_ASYNC;

/// The error of an announced create that has passed the kernel's checks, but that would keep other
/// threads waiting for the directory's lock. It has had no effect. The caller then sends
/// `kCreateAheadCommand`, and opens the name with O_CREAT, without O_EXCL and O_TRUNC.
inline constexpr int kCreateDeferred = EINPROGRESS;

/// Takes the inode number of the deferred create's directory, and creates the file. The thread's
/// next open of the name gets this file, whatever has happened to the name since.
inline constexpr unsigned kCreateAheadCommand = _IOW('M', 0xd3, uint64_t);

/// No entry has so long a name. Its unlink fails with `kUnlinkAllowed` in every directory, unless
/// the kernel or a security module refuses it.
inline constexpr std::array<char, NAME_MAX + 2> kUnlinkProbeName = [] {
  std::array<char, NAME_MAX + 2> name = {};
  std::fill(name.begin(), name.end() - 1, '_');
  std::ranges::copy(std::string_view(".mayfly-unlink-probe"), name.begin());
  return name;
}();
inline constexpr int kUnlinkAllowed = EALREADY;

}  // namespace mayfly
