// The replacements of the calls that the kernel serves after a preparation.

#include <sys/syscall.h>

#include <cstring>

#include "client/library/interrupted_calls.h"
#include "client/library/user_memory.h"
#include "client/preload/descriptor_moves.h"
#include "client/preload/descriptor_table.h"
#include "client/preload/interpose.h"
#include "client/preload/revalidation.h"

namespace mayfly::preload {
namespace {

/// Returns `forward(input_offset)`, which reads `input` with the size and the pages that the kernel
/// has cached.
ssize_t copy_current_data(int input, off_t* input_offset, int output, auto forward) {
  const auto copy_data = [&] {
    return use_kernel_offset(output, [&] { return forward(input_offset); });
  };
  if (!client::is_regular_store_file(input)) return copy_data();
  if (!revalidate_file(input)) return -1;
  if (input_offset != nullptr) return copy_data();
  if (!is_movable(input)) return use_kernel_offset(input, copy_data);
  // This avoids a move. The kernel too holds no lock between loading and storing the offset.
  off_t position = ::lseek(input, 0, SEEK_CUR);
  input_offset = &position;
  const ssize_t result = copy_data();
  if (result > 0) ::lseek(input, position, SEEK_SET);
  return result;
}

/// The receiver shares the descriptors that `message` passes.
void prepare_message(const msghdr* message) {
  if (get_descriptor_limit() == 0 || !client::is_memory_readable(message, sizeof(*message)) ||
      !client::is_memory_readable(message->msg_control, message->msg_controllen)) {
    return;
  }
  const auto* const bytes = static_cast<const char*>(message->msg_control);
  for (size_t offset = 0; offset + sizeof(cmsghdr) <= message->msg_controllen;) {
    cmsghdr header = {};
    std::memcpy(&header, bytes + offset, sizeof(header));
    if (header.cmsg_len < sizeof(header) || header.cmsg_len > message->msg_controllen - offset)
      return;
    const bool has_descriptors = header.cmsg_level == SOL_SOCKET && header.cmsg_type == SCM_RIGHTS;
    for (size_t position = CMSG_LEN(0);
         has_descriptors && position + sizeof(int) <= header.cmsg_len; position += sizeof(int)) {
      int descriptor = -1;
      std::memcpy(&descriptor, bytes + offset + position, sizeof(descriptor));
      add_offset_user(descriptor);
    }
    offset += CMSG_ALIGN(header.cmsg_len);
  }
}

}  // namespace

MAYFLY_INTERPOSE(int, ftruncate, int descriptor, off_t size) {
  return client::retry_interrupted_call(descriptor,
                                        [&] { return next_ftruncate(descriptor, size); });
}
MAYFLY_ALIAS(ftruncate64, ftruncate);

MAYFLY_INTERPOSE(ssize_t, sendfile, int output, int input, off_t* offset, size_t length) {
  return copy_current_data(input, offset, output, [&](off_t* position) {
    return next_sendfile(output, input, position, length);
  });
}
MAYFLY_ALIAS(sendfile64, sendfile);

MAYFLY_INTERPOSE(ssize_t, copy_file_range, int input, off_t* input_offset, int output,
                 off_t* output_offset, size_t length, unsigned flags) {
  return copy_current_data(input, input_offset, output, [&](off_t* position) {
    return next_copy_file_range(input, position, output, output_offset, length, flags);
  });
}

MAYFLY_INTERPOSE(ssize_t, splice, int input, off_t* input_offset, int output, off_t* output_offset,
                 size_t length, unsigned flags) {
  return copy_current_data(input, input_offset, output, [&](off_t* position) {
    return next_splice(input, position, output, output_offset, length, flags);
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
  prepare_message(message);
  return next_sendmsg(socket, message, flags);
}

MAYFLY_INTERPOSE(int, sendmmsg, int socket, mmsghdr* messages, unsigned count, int flags) {
  for (unsigned index = 0; index < std::min<unsigned>(count, IOV_MAX); ++index)
    prepare_message(&messages[index].msg_hdr);
  return next_sendmmsg(socket, messages, count, flags);
}

}  // namespace mayfly::preload
