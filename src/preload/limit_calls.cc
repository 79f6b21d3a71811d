// The replacements of the calls that can change RLIMIT_FSIZE.

#include <sys/resource.h>

#include "client/file_size_limit.h"
#include "preload/interpose.h"

namespace mayfly::preload {

MAYFLY_INTERPOSE(int, setrlimit, int resource, const rlimit* limit) {
  const int result = next_setrlimit(resource, limit);
  client::invalidate_file_size_limit();
  return result;
}
MAYFLY_ALIAS(setrlimit64, setrlimit);

MAYFLY_INTERPOSE(int, prlimit, pid_t process, int resource, const rlimit* limit,
                 rlimit* old_limit) {
  const int result = next_prlimit(process, resource, limit, old_limit);
  client::invalidate_file_size_limit();
  return result;
}
MAYFLY_ALIAS(prlimit64, prlimit);

MAYFLY_INTERPOSE(long, ulimit, int command, long limit) {
  const long result = next_ulimit(command, limit);
  client::invalidate_file_size_limit();
  return result;
}

}  // namespace mayfly::preload
