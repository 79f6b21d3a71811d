// The replacements of the calls that remove a name of a file.

#include <fcntl.h>

#include "client/library/announced_calls.h"
#include "client/preload/interpose.h"

namespace mayfly::preload {

MAYFLY_INTERPOSE(int, unlink, const char* path) {
  const std::optional<int> result = client::try_announced_unlink(AT_FDCWD, path);
  return result ? *result : next_unlink(path);
}

MAYFLY_INTERPOSE(int, unlinkat, int directory, const char* path, int flags) {
  const std::optional<int> result =
      flags == 0 ? client::try_announced_unlink(directory, path) : std::nullopt;
  return result ? *result : next_unlinkat(directory, path, flags);
}

}  // namespace mayfly::preload
