// The replacements of the calls that open a file through a call inside libc.

#include <fcntl.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>

#include "client/library/announced_calls.h"
#include "client/preload/descriptor_moves.h"
#include "client/preload/direct_opens.h"
#include "client/preload/interpose.h"
#include "frontend/fuse/mount/reopen_interface.h"

namespace mayfly::preload {
namespace {

/// Returns the flags with which `fopen` opens for `mode`. Returns nothing for a mode that appends,
/// or that has an option which `fdopen` may treat differently.
std::optional<int> parse_stream_mode(const char* mode) {
  if (mode[0] != 'r' && mode[0] != 'w') return std::nullopt;
  int flags = mode[0] == 'r' ? O_RDONLY : O_WRONLY | O_CREAT | O_TRUNC;
  for (const char option : std::string_view(mode + 1)) {
    if (std::strchr("+bext", option) == nullptr) return std::nullopt;
    if (option == '+') flags = (flags & ~O_ACCMODE) | O_RDWR;
    if (option == 'e') flags |= O_CLOEXEC;
    if (option == 'x') flags |= O_EXCL;
  }
  return flags;
}

FILE* finish_stream(FILE* stream) {
  if (stream != nullptr) finish_direct_open(::fileno(stream), O_RDONLY);
  return stream;
}

}  // namespace

MAYFLY_DEFINE_NEXT(int(const char*, int, ...), open, open, nullptr)

MAYFLY_INTERPOSE(FILE*, fopen, const char* path, const char* mode) {
  move_linked_descriptor(path);
  const std::optional<int> flags = parse_stream_mode(mode);
  if (!flags) return finish_stream(next_fopen(path, mode));
  const int direct_flags = add_direct_open_flag(AT_FDCWD, path, *flags);
  const std::optional<int> created =
      client::try_announced_create(AT_FDCWD, path, direct_flags, 0666);
  if (!created && !accepts_direct_open_flag(*flags)) return next_fopen(path, mode);
  if (!created && (direct_flags & kDirectOpenFlag) == 0)
    return finish_stream(next_fopen(path, mode));
  const int descriptor = created ? *created : next_open(path, direct_flags, 0666);
  if (descriptor < 0) return nullptr;
  FILE* const stream = ::fdopen(descriptor, mode);
  if (stream != nullptr) return stream;
  const int error = errno;
  ::close(descriptor);
  errno = error;
  return nullptr;
}
MAYFLY_ALIAS(fopen64, fopen);

MAYFLY_INTERPOSE(FILE*, freopen, const char* path, const char* mode, FILE* stream) {
  move_linked_descriptor(path);
  return finish_stream(next_freopen(path, mode, stream));
}
MAYFLY_ALIAS(freopen64, freopen);

MAYFLY_INTERPOSE(int, mkostemps, char* path, int suffix_length, int flags) {
  flags = add_direct_open_flag(AT_FDCWD, path, (flags & ~O_ACCMODE) | O_RDWR);
  const int descriptor = next_mkostemps(path, suffix_length, flags);
  finish_direct_open(descriptor, flags);
  return descriptor;
}
MAYFLY_ALIAS(mkostemps64, mkostemps);

MAYFLY_EXPORT(int, mkostemp, char* path, int flags) { return wrap_mkostemps(path, 0, flags); }
MAYFLY_ALIAS(mkostemp64, mkostemp);

MAYFLY_EXPORT(int, mkstemps, char* path, int suffix_length) {
  return wrap_mkostemps(path, suffix_length, 0);
}
MAYFLY_ALIAS(mkstemps64, mkstemps);

MAYFLY_EXPORT(int, mkstemp, char* path) { return wrap_mkostemps(path, 0, 0); }
MAYFLY_ALIAS(mkstemp64, mkstemp);

}  // namespace mayfly::preload
