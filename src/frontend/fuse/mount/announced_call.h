#pragma once

// How the client library shortens the time for which the kernel locks a directory. Header-only.

#include <sys/ioctl.h>

#include <array>
#include <climits>
#include <cstdint>

namespace mayfly {

/// The next system call of a thread, which runs no signal handler before it.
struct AnnouncedCall {
  // NOLINTNEXTLINE(performance-enum-size): it leaves no padding.
  enum class Kind : uint64_t {
    kNone,    ///< Withdraws an announcement that the system call may not have used.
    kCreate,  ///< An `open` of `name` with O_CREAT and O_EXCL, in any directory.
    kUnlink,  ///< If the announcement succeeds, it has removed the name itself.
    kProbe,   ///< As `kCreate`, but the library has added O_EXCL; see `OpenOptions::is_probe`.
  };

  Kind kind = Kind::kNone;
  uint64_t directory_inode = 0;              ///< For `kUnlink`.
  std::array<char, NAME_MAX + 1> name = {};  ///< Ends with a null character.
};

/// Takes an `AnnouncedCall`, through any directory. After an error other than EIO, it has had no
/// effect.
inline constexpr unsigned kAnnounceCallCommand = _IOW('M', 0xd2, AnnouncedCall);

}  // namespace mayfly
