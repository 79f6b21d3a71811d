#include "frontend/fuse/inspection/creating_call.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include "frontend/fuse/inspection/system_call.h"

namespace mayfly {

bool is_creating_entry(pid_t thread, std::string_view name, FileType type) {
  const std::optional<SystemCall> call = find_system_call(thread, kSynchronousAttemptCount);
  // A worker of io_uring has no stack, and shows the call of the thread that has created it.
  if (!call || call->stack_pointer == 0) return false;
  if (call->number == SYS_mkdir || call->number == SYS_mkdirat || call->number == SYS_creat)
    return true;
  if (call->number == SYS_open || call->number == SYS_openat) {
    const uint64_t flags = call->arguments.at(call->number == SYS_open ? 1 : 2);
    return (flags & O_CREAT) != 0 && (flags & (O_TRUNC | O_EXCL)) != 0;
  }
  // With two equal names, the lookup may be that of the source. A file is then restored, which the
  // rename replaces at worst. `mv` would move its source into a restored directory.
  const std::optional<RenameCall> rename = find_rename_call(thread);
  return rename && rename->target_name == name &&
         (rename->source_name != name || type == FileType::kDirectory);
}

}  // namespace mayfly
