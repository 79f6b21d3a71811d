// The replacements of the calls that only the kernel can serve. Each materializes the descriptors
// that it names, and is then forwarded.

#include <aio.h>
#include <dirent.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/select.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>

#include <cstdarg>
#include <cstdio>
#include <cstdlib>

#include "preload/append_mapping.h"
#include "preload/interpose.h"
#include "preload/placeholders.h"

namespace mayfly::preload {
namespace {

/// For calls that rely on the kernel's cached size, which `stat` no longer refreshes.
void materialize_with_size(int descriptor) {
  run_in_scope(is_tracked(descriptor), [descriptor] {
    const DescriptionRef description = find_description(descriptor);
    struct stat status = {};
    if (description && !description->is_placeholder) ::fstat(descriptor, &status);
  });
  materialize_descriptor(descriptor);
}

void materialize_passed_descriptors(msghdr* message) {
  if (get_descriptor_limit() == 0 || message == nullptr) return;
  for (cmsghdr* control = CMSG_FIRSTHDR(message); control;
       control = CMSG_NXTHDR(message, control)) {
    if (control->cmsg_level != SOL_SOCKET || control->cmsg_type != SCM_RIGHTS) continue;
    const auto* const descriptors = reinterpret_cast<const int*>(CMSG_DATA(control));
    const size_t length = std::min(control->cmsg_len, message->msg_controllen);
    for (size_t index = 0; CMSG_LEN((index + 1) * sizeof(int)) <= length; ++index) {
      materialize_descriptor(descriptors[index]);
    }
  }
}

void materialize_polled_descriptors(const pollfd* requests, nfds_t count) {
  if (get_descriptor_limit() == 0 || requests == nullptr) return;
  for (const pollfd& request : std::span(requests, count)) materialize_descriptor(request.fd);
}

void materialize_selected_descriptors(int limit, std::initializer_list<const fd_set*> sets) {
  for (const fd_set* set : sets) {
    if (set == nullptr) continue;
    for (int descriptor = 0; descriptor < std::min(limit, get_descriptor_limit()); ++descriptor) {
      if (FD_ISSET(descriptor, set)) materialize_descriptor(descriptor);
    }
  }
}

}  // namespace

// Data.

MAYFLY_INTERPOSE(void*, mmap, void* address, size_t length, int protection, int flags,
                 int descriptor, off_t offset) {
  materialize_with_size(descriptor);
  void* const result = next_mmap(address, length, protection, flags, descriptor, offset);
  if (result != MAP_FAILED || errno != ENODEV) return result;
  return map_append_descriptor({address, length, protection, flags, descriptor, offset});
}
MAYFLY_ALIAS(mmap64, mmap);

MAYFLY_INTERPOSE(ssize_t, sendfile, int output, int input, off_t* offset, size_t length) {
  materialize_descriptor(output);
  materialize_with_size(input);
  return next_sendfile(output, input, offset, length);
}
MAYFLY_ALIAS(sendfile64, sendfile);

MAYFLY_INTERPOSE(ssize_t, copy_file_range, int input, off_t* input_offset, int output,
                 off_t* output_offset, size_t length, unsigned flags) {
  materialize_with_size(input);
  materialize_descriptor(output);
  return next_copy_file_range(input, input_offset, output, output_offset, length, flags);
}

MAYFLY_INTERPOSE(ssize_t, splice, int input, off_t* input_offset, int output, off_t* output_offset,
                 size_t length, unsigned flags) {
  materialize_with_size(input);
  materialize_descriptor(output);
  return next_splice(input, input_offset, output, output_offset, length, flags);
}

MAYFLY_INTERPOSE(int, fallocate, int descriptor, int mode, off_t offset, off_t length) {
  materialize_descriptor(descriptor);
  return next_fallocate(descriptor, mode, offset, length);
}
MAYFLY_ALIAS(fallocate64, fallocate);

MAYFLY_INTERPOSE(int, posix_fallocate, int descriptor, off_t offset, off_t length) {
  materialize_descriptor(descriptor);
  if (const int error = std::exchange(materialization_error, 0)) return error;
  return next_posix_fallocate(descriptor, offset, length);
}
MAYFLY_ALIAS(posix_fallocate64, posix_fallocate);

MAYFLY_INTERPOSE(ssize_t, readahead, int descriptor, off_t offset, size_t length) {
  materialize_descriptor(descriptor);
  return next_readahead(descriptor, offset, length);
}

MAYFLY_INTERPOSE(int, sync_file_range, int descriptor, off_t offset, off_t length, unsigned flags) {
  materialize_descriptor(descriptor);
  return next_sync_file_range(descriptor, offset, length, flags);
}

MAYFLY_INTERPOSE(int, syncfs, int descriptor) {
  materialize_descriptor(descriptor);
  return next_syncfs(descriptor);
}

// Attributes.

MAYFLY_INTERPOSE(int, fchmod, int descriptor, mode_t mode) {
  materialize_descriptor(descriptor);
  return next_fchmod(descriptor, mode);
}

MAYFLY_INTERPOSE(int, fchown, int descriptor, uid_t user, gid_t group) {
  materialize_descriptor(descriptor);
  return next_fchown(descriptor, user, group);
}

MAYFLY_INTERPOSE(int, fchownat, int descriptor, const char* path, uid_t user, gid_t group,
                 int flags) {
  materialize_descriptor(descriptor);
  materialize_for_path(path);
  return next_fchownat(descriptor, path, user, group, flags);
}

MAYFLY_INTERPOSE(int, futimens, int descriptor, const timespec* times) {
  materialize_descriptor(descriptor);
  return next_futimens(descriptor, times);
}

MAYFLY_INTERPOSE(int, futimes, int descriptor, const timeval* times) {
  materialize_descriptor(descriptor);
  return next_futimes(descriptor, times);
}

MAYFLY_INTERPOSE(int, futimesat, int descriptor, const char* path, const timeval* times) {
  materialize_descriptor(descriptor);
  materialize_for_path(path);
  return next_futimesat(descriptor, path, times);
}

MAYFLY_INTERPOSE(int, utimensat, int descriptor, const char* path, const timespec* times,
                 int flags) {
  materialize_descriptor(descriptor);
  materialize_for_path(path);
  return next_utimensat(descriptor, path, times, flags);
}

MAYFLY_INTERPOSE(int, fstatfs, int descriptor, struct statfs* status) {
  materialize_descriptor(descriptor);
  return next_fstatfs(descriptor, status);
}
MAYFLY_ALIAS(fstatfs64, fstatfs);

MAYFLY_INTERPOSE(int, fstatvfs, int descriptor, struct statvfs* status) {
  materialize_descriptor(descriptor);
  return next_fstatvfs(descriptor, status);
}
MAYFLY_ALIAS(fstatvfs64, fstatvfs);

MAYFLY_INTERPOSE(long, fpathconf, int descriptor, int name) {
  materialize_descriptor(descriptor);
  return next_fpathconf(descriptor, name);
}

MAYFLY_INTERPOSE(ssize_t, fgetxattr, int descriptor, const char* name, void* value, size_t size) {
  materialize_descriptor(descriptor);
  return next_fgetxattr(descriptor, name, value, size);
}

MAYFLY_INTERPOSE(int, fsetxattr, int descriptor, const char* name, const void* value, size_t size,
                 int flags) {
  materialize_descriptor(descriptor);
  return next_fsetxattr(descriptor, name, value, size, flags);
}

MAYFLY_INTERPOSE(ssize_t, flistxattr, int descriptor, char* names, size_t size) {
  materialize_descriptor(descriptor);
  return next_flistxattr(descriptor, names, size);
}

MAYFLY_INTERPOSE(int, fremovexattr, int descriptor, const char* name) {
  materialize_descriptor(descriptor);
  return next_fremovexattr(descriptor, name);
}

// Paths that may lead to a descriptor.

MAYFLY_INTERPOSE(ssize_t, readlink, const char* path, char* buffer, size_t size) {
  materialize_for_path(path);
  return next_readlink(path, buffer, size);
}

MAYFLY_INTERPOSE(ssize_t, readlinkat, int directory, const char* path, char* buffer, size_t size) {
  materialize_for_path(path);
  return next_readlinkat(directory, path, buffer, size);
}

MAYFLY_INTERPOSE(ssize_t, __readlink_chk, const char* path, char* buffer, size_t size,
                 size_t capacity) {
  materialize_for_path(path);
  return next___readlink_chk(path, buffer, size, capacity);
}

MAYFLY_INTERPOSE(ssize_t, __readlinkat_chk, int directory, const char* path, char* buffer,
                 size_t size, size_t capacity) {
  materialize_for_path(path);
  return next___readlinkat_chk(directory, path, buffer, size, capacity);
}

/// The older version differs only in that it refuses a null `buffer`.
MAYFLY_INTERPOSE_ALL_VERSIONS(char*, realpath, "GLIBC_2.3", const char* path, char* buffer) {
  materialize_for_path(path);
  return next_realpath(path, buffer);
}

MAYFLY_INTERPOSE(char*, __realpath_chk, const char* path, char* buffer, size_t capacity) {
  materialize_for_path(path);
  return next___realpath_chk(path, buffer, capacity);
}

MAYFLY_INTERPOSE(char*, canonicalize_file_name, const char* path) {
  materialize_for_path(path);
  return next_canonicalize_file_name(path);
}

MAYFLY_INTERPOSE(int, linkat, int descriptor, const char* path, int new_directory,
                 const char* new_path, int flags) {
  materialize_descriptor(descriptor);
  materialize_for_path(path);
  return next_linkat(descriptor, path, new_directory, new_path, flags);
}

MAYFLY_INTERPOSE(int, chmod, const char* path, mode_t mode) {
  materialize_for_path(path);
  return next_chmod(path, mode);
}

MAYFLY_INTERPOSE(int, fchmodat, int descriptor, const char* path, mode_t mode, int flags) {
  materialize_descriptor(descriptor);
  materialize_for_path(path);
  return next_fchmodat(descriptor, path, mode, flags);
}

MAYFLY_INTERPOSE(int, utimes, const char* path, const timeval* times) {
  materialize_for_path(path);
  return next_utimes(path, times);
}

MAYFLY_INTERPOSE(int, truncate, const char* path, off_t size) {
  materialize_for_path(path);
  return next_truncate(path, size);
}
MAYFLY_ALIAS(truncate64, truncate);

MAYFLY_INTERPOSE(DIR*, opendir, const char* path) {
  materialize_for_path(path);
  return next_opendir(path);
}

// stdio and POSIX AIO, whose system calls are made inside libc.

MAYFLY_INTERPOSE(FILE*, fopen, const char* path, const char* mode) {
  materialize_for_path(path);
  return next_fopen(path, mode);
}
MAYFLY_ALIAS(fopen64, fopen);

MAYFLY_INTERPOSE(FILE*, freopen, const char* path, const char* mode, FILE* stream) {
  materialize_for_path(path);
  return next_freopen(path, mode, stream);
}
MAYFLY_ALIAS(freopen64, freopen);

MAYFLY_INTERPOSE(FILE*, fdopen, int descriptor, const char* mode) {
  materialize_descriptor(descriptor);
  return next_fdopen(descriptor, mode);
}

MAYFLY_INTERPOSE(int, vdprintf, int descriptor, const char* format, va_list arguments) {
  materialize_descriptor(descriptor);
  return next_vdprintf(descriptor, format, arguments);
}

MAYFLY_INTERPOSE(int, __vdprintf_chk, int descriptor, int level, const char* format,
                 va_list arguments) {
  materialize_descriptor(descriptor);
  return next___vdprintf_chk(descriptor, level, format, arguments);
}

MAYFLY_INTERPOSE(int, dprintf, int descriptor, const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  const int result = wrap_vdprintf(descriptor, format, arguments);
  va_end(arguments);
  return result;
}

MAYFLY_INTERPOSE(int, __dprintf_chk, int descriptor, int level, const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  const int result = wrap___vdprintf_chk(descriptor, level, format, arguments);
  va_end(arguments);
  return result;
}

MAYFLY_INTERPOSE(int, aio_read, aiocb* request) {
  materialize_descriptor(request->aio_fildes);
  return next_aio_read(request);
}
MAYFLY_ALIAS(aio_read64, aio_read);

MAYFLY_INTERPOSE(int, aio_write, aiocb* request) {
  materialize_descriptor(request->aio_fildes);
  return next_aio_write(request);
}
MAYFLY_ALIAS(aio_write64, aio_write);

MAYFLY_INTERPOSE(int, aio_fsync, int operation, aiocb* request) {
  materialize_descriptor(request->aio_fildes);
  return next_aio_fsync(operation, request);
}
MAYFLY_ALIAS(aio_fsync64, aio_fsync);

/// The older version omits the notifications of the single requests.
MAYFLY_INTERPOSE_ALL_VERSIONS(int, lio_listio, "GLIBC_2.4", int mode, aiocb* const* requests,
                              int count, sigevent* event) {
  materialize_all_descriptors();
  return next_lio_listio(mode, requests, count, event);
}
MAYFLY_ALIAS(lio_listio64, lio_listio);

// Descriptor passing and polling.

MAYFLY_INTERPOSE(ssize_t, sendmsg, int socket, msghdr* message, int flags) {
  materialize_passed_descriptors(message);
  return next_sendmsg(socket, message, flags);
}

MAYFLY_INTERPOSE(int, sendmmsg, int socket, mmsghdr* messages, unsigned count, int flags) {
  for (mmsghdr& message : std::span(messages, count)) {
    materialize_passed_descriptors(&message.msg_hdr);
  }
  return next_sendmmsg(socket, messages, count, flags);
}

MAYFLY_INTERPOSE(int, poll, pollfd* requests, nfds_t count, int timeout) {
  materialize_polled_descriptors(requests, count);
  return next_poll(requests, count, timeout);
}

MAYFLY_INTERPOSE(int, __poll_chk, pollfd* requests, nfds_t count, int timeout, size_t capacity) {
  materialize_polled_descriptors(requests, std::min(count, capacity / sizeof(pollfd)));
  return next___poll_chk(requests, count, timeout, capacity);
}

MAYFLY_INTERPOSE(int, ppoll, pollfd* requests, nfds_t count, const timespec* timeout,
                 const sigset_t* mask) {
  materialize_polled_descriptors(requests, count);
  return next_ppoll(requests, count, timeout, mask);
}

MAYFLY_INTERPOSE(int, __ppoll_chk, pollfd* requests, nfds_t count, const timespec* timeout,
                 const sigset_t* mask, size_t capacity) {
  materialize_polled_descriptors(requests, std::min(count, capacity / sizeof(pollfd)));
  return next___ppoll_chk(requests, count, timeout, mask, capacity);
}

MAYFLY_INTERPOSE(int, select, int limit, fd_set* readable, fd_set* writable, fd_set* exceptional,
                 timeval* timeout) {
  materialize_selected_descriptors(limit, {readable, writable, exceptional});
  return next_select(limit, readable, writable, exceptional, timeout);
}

MAYFLY_INTERPOSE(int, pselect, int limit, fd_set* readable, fd_set* writable, fd_set* exceptional,
                 const timespec* timeout, const sigset_t* mask) {
  materialize_selected_descriptors(limit, {readable, writable, exceptional});
  return next_pselect(limit, readable, writable, exceptional, timeout, mask);
}

MAYFLY_INTERPOSE(int, epoll_ctl, int instance, int operation, int descriptor, epoll_event* event) {
  materialize_descriptor(descriptor);
  return next_epoll_ctl(instance, operation, descriptor, event);
}

}  // namespace mayfly::preload
