// The replacements of the calls that the kernel serves after a preparation.

#include <sys/syscall.h>

#include "client/library/interrupted_calls.h"
#include "client/preload/descriptor_table.h"
#include "client/preload/interpose.h"
#include "client/preload/revalidation.h"

namespace mayfly::preload {
namespace {

/// Returns `forward()`, which reads `input` with the size and the pages that the kernel has cached.
ssize_t copy_current_data(int input, int output, auto forward) {
  const auto copy_data = [&] { return use_kernel_offset(output, forward); };
  if (!client::is_regular_store_file(input)) return copy_data();
  if (!revalidate_file(input)) return -1;
  return use_kernel_offset(input, copy_data);
}

/// Only a Unix socket can pass descriptors.
void prepare_message(int socket) {
  bool is_local = false;
  run_in_scope(get_descriptor_limit() > 0, [&] {
    int domain = AF_UNSPEC;
    socklen_t size = sizeof(domain);
    is_local =
        ::getsockopt(socket, SOL_SOCKET, SO_DOMAIN, &domain, &size) == 0 && domain == AF_UNIX;
  });
  if (is_local) prepare_inheritance();
}

}  // namespace

MAYFLY_INTERPOSE(int, ftruncate, int descriptor, off_t size) {
  return client::retry_interrupted_call(descriptor,
                                        [&] { return next_ftruncate(descriptor, size); });
}
MAYFLY_ALIAS(ftruncate64, ftruncate);

MAYFLY_INTERPOSE(ssize_t, sendfile, int output, int input, off_t* offset, size_t length) {
  return copy_current_data(input, output,
                           [&] { return next_sendfile(output, input, offset, length); });
}
MAYFLY_ALIAS(sendfile64, sendfile);

MAYFLY_INTERPOSE(ssize_t, copy_file_range, int input, off_t* input_offset, int output,
                 off_t* output_offset, size_t length, unsigned flags) {
  return copy_current_data(input, output, [&] {
    return next_copy_file_range(input, input_offset, output, output_offset, length, flags);
  });
}

MAYFLY_INTERPOSE(ssize_t, splice, int input, off_t* input_offset, int output, off_t* output_offset,
                 size_t length, unsigned flags) {
  return copy_current_data(input, output, [&] {
    return next_splice(input, input_offset, output, output_offset, length, flags);
  });
}

/// Of libaio, which returns a negated errno value. `dlsym` does not find the copy of a plug-in.
MAYFLY_INTERPOSE(int, io_submit, void* context, long count, iocb** requests) {
  if (!revalidate_for_reads(count, requests)) return -errno;
  if (next_io_submit.is_defined()) return next_io_submit(context, count, requests);
  const int saved_errno = errno;
  const long result = libc_syscall(SYS_io_submit, context, count, requests);
  return result < 0 ? -std::exchange(errno, saved_errno) : static_cast<int>(result);
}

MAYFLY_INTERPOSE(ssize_t, sendmsg, int socket, const msghdr* message, int flags) {
  prepare_message(socket);
  return next_sendmsg(socket, message, flags);
}

MAYFLY_INTERPOSE(int, sendmmsg, int socket, mmsghdr* messages, unsigned count, int flags) {
  prepare_message(socket);
  return next_sendmmsg(socket, messages, count, flags);
}

}  // namespace mayfly::preload
