// The replacements of the calls that close, duplicate or control descriptors. To the application,
// the library's private descriptors look closed.

#include <sched.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <bit>
#include <cstdarg>

#include "client/file_size_limit.h"
#include "preload/descriptor_io.h"
#include "preload/interpose.h"
#include "preload/placeholders.h"

namespace mayfly::preload {
namespace {

using client::kUseMount;
using client::PrivateDescriptor;

bool is_known(int descriptor) {
  return is_tracked(descriptor) || PrivateDescriptor::is_private(descriptor);
}

int negate_error(int result) { return result < 0 ? -errno : result; }

/// Calls `duplicate`, which returns a duplicate of `source`, and tracks the result.
int add_duplicate(int source, auto duplicate) {
  if (PrivateDescriptor::is_private(source)) return -EBADF;
  const DescriptionRef description = find_description(source);
  if (!description) return kUseMount;
  const std::lock_guard lock(description->mutex);
  if (!is_descriptor_of(source, *description)) return kUseMount;
  const int result = negate_error(duplicate());
  if (result < 0) return result;
  if (result < kMaxDescriptorCount) exchange_description(result, description.get());
  if (result <= STDERR_FILENO) materialize_description(*description);
  if (result >= kMaxDescriptorCount && description->is_placeholder) {
    materialize_description(*description);
    replace_descriptor(source, result);
  }
  return result;
}

int duplicate_to_free_number(int source, auto duplicate) {
  return run_or_forward(
      is_known(source), [&] { return add_duplicate(source, duplicate); }, duplicate);
}

int duplicate_to_number(int source, int target, auto duplicate) {
  const auto operation = [&] {
    if (PrivateDescriptor::is_private(source) || ::fcntl(source, F_GETFD) < 0) return -EBADF;
    if (source == target) return kUseMount;
    if (!PrivateDescriptor::release_number(target)) return -EMFILE;
    release_descriptor(target);
    return add_duplicate(source, duplicate);
  };
  // Another thread may use a standard descriptor at any moment.
  if (target <= STDERR_FILENO) materialize_descriptor(source);
  return run_or_forward(is_known(source) || is_known(target), operation, duplicate);
}

/// Closes the application's descriptors in the range up to the last one that the library knows.
/// Returns the start of the rest of the range.
unsigned close_known_descriptors(unsigned first, unsigned last) {
  unsigned next = first;
  run_in_scope(first <= INT_MAX, [&] {
    int end = get_descriptor_limit();
    while (const std::optional<int> number = PrivateDescriptor::find_next(end)) end = *number + 1;
    for (; next <= last && std::cmp_less(next, end); ++next) {
      const auto descriptor = static_cast<int>(next);
      if (PrivateDescriptor::is_private(descriptor)) continue;
      release_descriptor(descriptor);
      ::close(descriptor);
    }
  });
  return next;
}

}  // namespace

MAYFLY_INTERPOSE(int, close, int descriptor) {
  const auto operation = [&] {
    if (PrivateDescriptor::is_private(descriptor)) return -EBADF;
    const int file_result = release_descriptor(descriptor);
    const int result = negate_error(next_close(descriptor));
    return file_result != 0 ? file_result : result;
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
  if (command == F_SETLK || command == F_SETLKW) prepare_record_lock(descriptor);
  const auto operation = [&] {
    if (PrivateDescriptor::is_private(descriptor)) return -EBADF;
    if (command == F_GETFD || command == F_SETFD) return kUseMount;  // A placeholder has the flag.
    return command == F_GETFL ? get_status_flags(descriptor)
                              : answer_for_placeholder(descriptor, kUseMount);
  };
  return run_or_forward(is_known(descriptor), operation, forward);
}
MAYFLY_ALIAS(fcntl64, fcntl);

MAYFLY_INTERPOSE(int, lockf, int descriptor, int command, off_t length) {
  prepare_record_lock(descriptor);
  return next_lockf(descriptor, command, length);
}
MAYFLY_ALIAS(lockf64, lockf);

MAYFLY_INTERPOSE(int, ioctl, int descriptor, unsigned long command, ...) {
  va_list arguments;
  va_start(arguments, command);
  void* const argument = va_arg(arguments, void*);
  va_end(arguments);
  if ((command == FIOCLEX || command == FIONCLEX) && is_known(descriptor)) {
    return wrap_fcntl(descriptor, F_SETFD, long{command == FIOCLEX ? FD_CLOEXEC : 0});
  }
  return run_or_forward(
      is_tracked(descriptor),
      [&] { return answer_for_placeholder(descriptor, command == TCGETS ? -ENOTTY : kUseMount); },
      [&] { return next_ioctl(descriptor, command, argument); });
}

MAYFLY_LIST_NAME(syscall, syscall);

/// Runtimes use `syscall` for whatever their oldest libc lacks, and libaio for everything.
MAYFLY_EXPORT(long, syscall, long number, ...) {
  std::array<long, 6> values;
  va_list arguments;
  va_start(arguments, number);
  for (long& value : values) value = va_arg(arguments, long);
  va_end(arguments);
  const auto get_integer = [&](size_t index) { return static_cast<int>(values[index]); };
  switch (number) {
    case SYS_close:
      return wrap_close(get_integer(0));
    case SYS_close_range:
      return wrap_close_range(get_integer(0), get_integer(1), get_integer(2));
    case SYS_dup3:
      return wrap_dup3(get_integer(0), get_integer(1), get_integer(2));
    case SYS_umask:
      return ::umask(get_integer(0));
    case SYS_unshare:
      return ::unshare(get_integer(0));
    case SYS_setns:
      return ::setns(get_integer(0), get_integer(1));
    case SYS_inotify_add_watch:
      return ::inotify_add_watch(get_integer(0), std::bit_cast<const char*>(values[1]),
                                 get_integer(2));
    case SYS_io_setup:
    case SYS_io_uring_setup:
      disable_placeholders();
      break;
    case SYS_clone:
    case SYS_clone3:
    case SYS_execve:
    case SYS_execveat:
    case SYS_sendmsg:
      prepare_inheritance();
      break;
    case SYS_futex:
    case SYS_getcpu:
    case SYS_getrandom:
    case SYS_gettid:
      break;
    default:
      // An argument that only looks like a descriptor costs time, and does no harm.
      for (const size_t index : {0, 1, 2}) materialize_descriptor(get_integer(index));
  }
  const long result =
      libc_syscall(number, values[0], values[1], values[2], values[3], values[4], values[5]);
  if (number == SYS_setrlimit || number == SYS_prlimit64) client::invalidate_file_size_limit();
  return result;
}

}  // namespace mayfly::preload
