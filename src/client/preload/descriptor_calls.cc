// The replacements of the calls that close, duplicate or control descriptors. To the application,
// the library's private descriptors look closed.

#include <fcntl.h>
#include <sched.h>
#include <sys/syscall.h>

#include <bit>
#include <cstdarg>
#include <cstdio>

#include "client/library/mount_monitor.h"
#include "client/preload/descriptor_moves.h"
#include "client/preload/descriptor_table.h"
#include "client/preload/direct_opens.h"
#include "client/preload/interpose.h"
#include "client/preload/mapping_calls.h"
#include "client/preload/mapping_reports.h"
#include "client/preload/read_mount_opens.h"
#include "client/preload/revalidation.h"
#include "client/preload/status_calls.h"
#include "client/preload/watch_calls.h"

namespace mayfly::preload {
namespace {

using client::kUseMount;
using client::PrivateDescriptor;

bool is_known(int descriptor) {
  return is_tracked(descriptor) || PrivateDescriptor::is_private(descriptor);
}

/// Returns `forward()`, unless `descriptor` is private.
int forward_unless_private(int descriptor, auto forward) {
  return run_or_forward(PrivateDescriptor::is_private(descriptor), [] { return -EBADF; }, forward);
}

int duplicate_to_free_number(int source, auto duplicate) {
  return run_or_forward(
      is_movable(source), [&] { return duplicate_movable_descriptor(source, duplicate); },
      [&] {
        add_offset_user(source);
        return forward_unless_private(source, duplicate);
      });
}

int duplicate_to_number(int source, int target, auto duplicate) {
  if (source == target) return forward_unless_private(source, duplicate);
  const auto prepare_target = [&] {
    if (PrivateDescriptor::is_private(source) || ::fcntl(source, F_GETFD) < 0) return -EBADF;
    if (!PrivateDescriptor::release_number(target)) return -EMFILE;
    release_descriptor(target);
    return is_movable(source) && is_trackable(target)
               ? duplicate_movable_descriptor(source, duplicate)
               : kUseMount;
  };
  return run_or_forward(is_known(source) || is_known(target), prepare_target, [&] {
    add_offset_user(source);
    return duplicate();
  });
}

/// Closes the application's descriptors in the range up to the last one that the library knows.
/// Returns the start of the rest of the range.
unsigned close_known_descriptors(unsigned first, unsigned last) {
  unsigned next = first;
  if (first <= INT_MAX && client::CallScope::is_available()) {
    const int saved_errno = errno;
    int end = get_descriptor_limit();
    while (const std::optional<int> number = PrivateDescriptor::find_next(end)) end = *number + 1;
    for (; next <= last && std::cmp_less(next, end); ++next) {
      ::close(static_cast<int>(next));
    }
    errno = saved_errno;
  }
  return next;
}

/// Precedes the system call `number`, which the kernel serves.
void prepare_descriptors(long number, const long* arguments) {
  switch (number) {
    case SYS_fchmod:
    case SYS_fchown:
    case SYS_fdatasync:
    case SYS_fsync:
    case SYS_pread64:
    case SYS_preadv:
    case SYS_utimensat:
      move_descriptor(static_cast<int>(arguments[0]));
      break;
    case SYS_copy_file_range:
    case SYS_splice:
    case SYS_sendfile:
      add_offset_user(static_cast<int>(arguments[number == SYS_sendfile ? 1 : 2]));
      [[fallthrough]];
    case SYS_dup:
    case SYS_lseek:
    case SYS_preadv2:
    case SYS_read:
    case SYS_readv:
    case SYS_pwritev2:
    case SYS_write:
    case SYS_writev:
      add_offset_user(static_cast<int>(arguments[0]));
      break;
    default:
      break;
  }
}

}  // namespace

MAYFLY_INTERPOSE(int, close, int descriptor) {
  const auto operation = [&] {
    if (PrivateDescriptor::is_private(descriptor)) return -EBADF;
    release_descriptor(descriptor);
    return kUseMount;
  };
  return run_or_forward(is_known(descriptor), operation, [&] { return next_close(descriptor); });
}

MAYFLY_INTERPOSE(int, close_range, unsigned first, unsigned last, int flags) {
  const auto forward = [flags](unsigned begin, unsigned end) {
    return next_close_range.is_defined() ? next_close_range(begin, end, flags)
                                         : call_kernel(SYS_close_range, begin, end, flags);
  };
  if (first <= last && (flags & ~CLOSE_RANGE_UNSHARE) == 0) {
    if (flags != 0 && forward(UINT_MAX, UINT_MAX) != 0) return -1;
    first = close_known_descriptors(first, last);
    if (first > last) return 0;
  }
  return forward(first, last);
}

MAYFLY_INTERPOSE(void, closefrom, int first) {
  first = static_cast<int>(close_known_descriptors(std::max(first, 0), INT_MAX));
  if (next_closefrom.is_defined()) return next_closefrom(first);
  if (call_kernel(SYS_close_range, first, UINT_MAX, 0) == 0) return;
  for (const int limit = ::getdtablesize(); first < limit; ++first) next_close(first);
}

MAYFLY_INTERPOSE(int, dup, int source) {
  return duplicate_to_free_number(source, [&] { return next_dup(source); });
}

MAYFLY_INTERPOSE(int, dup2, int source, int target) {
  return duplicate_to_number(source, target, [&] { return next_dup2(source, target); });
}

MAYFLY_INTERPOSE(int, dup3, int source, int target, int flags) {
  const auto duplicate = [&] { return next_dup3(source, target, flags); };
  return (flags & ~O_CLOEXEC) != 0 ? duplicate() : duplicate_to_number(source, target, duplicate);
}

MAYFLY_INTERPOSE(int, fcntl, int descriptor, int command, ...) {
  va_list arguments;
  va_start(arguments, command);
  void* const argument = va_arg(arguments, void*);
  va_end(arguments);
  const auto forward = [&] { return next_fcntl(descriptor, command, argument); };
  if (command == F_DUPFD || command == F_DUPFD_CLOEXEC) {
    return duplicate_to_free_number(descriptor, forward);
  }
  if (!revalidate_for_lock(descriptor, command, argument)) return -1;
  // A move would lose these settings, and no writer's open breaks a lease on the read mount.
  if (command == F_SETLEASE || command == F_SETOWN || command == F_SETOWN_EX || command == F_SETSIG)
    move_descriptor(descriptor);
  const int result = forward_unless_private(descriptor, forward);
  return command == F_GETFL ? hide_direct_open_flag(descriptor, result) : result;
}
MAYFLY_ALIAS(fcntl64, fcntl);

/// A stream reads and closes its descriptor through calls inside libc.
MAYFLY_INTERPOSE(FILE*, fdopen, int descriptor, const char* mode) {
  expect_move(descriptor);
  move_or_pin_descriptor(descriptor);
  run_in_scope(is_tracked(descriptor), [&] { release_descriptor(descriptor); });
  return next_fdopen(descriptor, mode);
}

/// Runtimes use `syscall` for whatever their oldest libc lacks.
MAYFLY_EXPORT(long, syscall, long number, ...) {
  std::array<long, 6> values;
  va_list arguments;
  va_start(arguments, number);
  for (long& value : values) value = va_arg(arguments, long);
  va_end(arguments);
  const auto get_integer = [&](size_t index) { return static_cast<int>(values[index]); };
  const auto forward = [&] {
    return libc_syscall(number, values[0], values[1], values[2], values[3], values[4], values[5]);
  };
  switch (number) {
    case SYS_close:
      return wrap_close(get_integer(0));
    case SYS_close_range:
      return wrap_close_range(get_integer(0), get_integer(1), get_integer(2));
#ifdef SYS_dup2
    case SYS_dup2:
      return wrap_dup2(get_integer(0), get_integer(1));
    case SYS_fork:
#endif
    case SYS_clone:
    case SYS_clone3:
    case SYS_sendmsg:
    case SYS_sendmmsg:
      prepare_inheritance();
      break;
    case SYS_execve:
    case SYS_execveat:
      prepare_inheritance();
      return run_with_end_report(forward);
    case SYS_exit_group:
      prepare_exit();
      break;
    case SYS_statx:
      // The library's own calls, which need the device of a read mount, all have this flag.
      if ((get_integer(2) & AT_STATX_DONT_SYNC) != 0) break;
      return correct_statx_result(forward(), std::bit_cast<struct statx*>(values[4]));
    case SYS_dup3:
      return wrap_dup3(get_integer(0), get_integer(1), get_integer(2));
    case SYS_mmap:
      return map_with_system_call({std::bit_cast<void*>(values[0]), static_cast<size_t>(values[1]),
                                   get_integer(2), get_integer(3), get_integer(4), values[5]});
    case SYS_munmap:
      return run_unmapping(std::bit_cast<void*>(values[0]), values[1], forward);
    case SYS_mprotect:
      return finish_protection_change(forward(), std::bit_cast<void*>(values[0]), values[1],
                                      get_integer(2));
    case SYS_io_submit:
      if (!revalidate_for_reads(get_integer(1), std::bit_cast<iocb**>(values[2]))) return -1;
      break;
    case SYS_setns:
    case SYS_unshare:
      client::report_namespace_change();
      break;
    case SYS_flock:
      if (!prepare_flock(get_integer(0))) return -1;
      break;
    case SYS_fcntl:
      if (!revalidate_for_lock(get_integer(0), get_integer(1), std::bit_cast<void*>(values[2])))
        return -1;
      add_offset_user(get_integer(0));
      break;
    case SYS_inotify_add_watch:
      announce_watch(AT_FDCWD, std::bit_cast<const char*>(values[1]));
      break;
    default:
      prepare_descriptors(number, values.data());
      break;
  }
  return forward();
}

}  // namespace mayfly::preload
