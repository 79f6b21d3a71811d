#include "fuse/page_invalidator.h"

#include <linux/fuse.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <array>
#include <future>
#include <thread>

#include "fuse/descriptor_table.h"

namespace mayfly {
namespace {

// The thread makes raw system calls: ThreadSanitizer's wrappers assume one descriptor table.

struct Invalidation {
  FileRange range;
  uint64_t minimum_size = 0;
};

/// Returns an errno value or 0. libfuse's own functions need the session, which may be destroyed
/// while this one blocks.
template <typename Arguments>
int send_notification(int device, fuse_notify_code code, Arguments arguments, iovec data = {}) {
  fuse_out_header header = {.error = code};
  header.len = sizeof(header) + sizeof(arguments) + data.iov_len;
  const std::array<iovec, 3> parts = {
      {{&header, sizeof(header)}, {&arguments, sizeof(arguments)}, data}};
  return ::syscall(SYS_writev, device, parts.data(), parts.size()) < 0 ? errno : 0;
}

/// FUSE has no notification for a size. But the kernel extends a file before it copies the data of
/// a STORE, so a store of the last byte from a null pointer changes the size and nothing else.
void extend_file(int device, FileId file, uint64_t size) {
  const fuse_notify_store_out store = {.nodeid = file.value, .offset = size - 1, .size = 1};
  send_notification(device, FUSE_NOTIFY_STORE, store, {nullptr, store.size});
}

int invalidate_range(int device, FileRange range) {
  // A negative offset selects no page.
  const int64_t offset = range.begin < range.end ? static_cast<int64_t>(range.begin) : -1;
  const fuse_notify_inval_inode_out invalidation = {range.file.value, offset,
                                                    static_cast<int64_t>(range.end - range.begin)};
  return send_notification(device, FUSE_NOTIFY_INVAL_INODE, invalidation);
}

/// Answers each `Invalidation` on `socket` with an errno value, until the other end closes.
void serve_invalidations(int device, int socket) {
  Invalidation request;
  while (TEMP_FAILURE_RETRY(::syscall(SYS_read, socket, &request, sizeof(request))) > 0) {
    if (request.minimum_size > 0) extend_file(device, request.range.file, request.minimum_size);
    const int code = invalidate_range(device, request.range);
    ::syscall(SYS_sendto, socket, &code, sizeof(code), MSG_NOSIGNAL, nullptr, 0);
  }
}

}  // namespace

Status PageInvalidator::start_thread(int device) {
  constexpr std::string_view kContext = "cannot start the page invalidation thread";
  std::array<int, 2> ends = {};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return make_system_error(errno, kContext);
  }
  device_ = device;
  socket_.reset(ends[0]);
  const FileDescriptor thread_socket(ends[1]);

  std::promise<int> unshared;
  std::future<int> unshare_code = unshared.get_future();
  std::thread([device, socket = thread_socket.get(), unshared = std::move(unshared)]() mutable {
    const int code = ::unshare(CLONE_FILES) == 0 ? 0 : errno;
    if (code == 0) close_other_descriptors({device, socket});
    unshared.set_value(code);
    if (code == 0) serve_invalidations(device, socket);
  }).detach();
  if (const int code = unshare_code.get()) return make_system_error(code, kContext);

  ASSIGN_OR_RETURN(watch_, DescriptorWatch::create(executor_.get_thread(0), socket_.get(),
                                                   [this] { return receive_result(); }));
  return {};
}

Task<Status> PageInvalidator::invalidate_pages(FileRange range, uint64_t minimum_size) {
  const Credit credit = co_await capacity_.acquire(1);
  const Invalidation request = {range, minimum_size};
  PendingInvalidation pending;
  if (::send(socket_.get(), &request, sizeof(request), MSG_NOSIGNAL) < 0) {
    pending.code = errno;
  } else {
    pending_.push_back(&pending);
    co_await pending.completed.wait();
  }
  // With ENOENT the kernel has already dropped the inode.
  if (pending.code == 0 || pending.code == ENOENT) co_return {};
  co_return make_system_error(pending.code, "cannot invalidate cached pages");
}

void PageInvalidator::invalidate_attributes(FileId file) const {
  invalidate_range(device_, {file});
}

bool PageInvalidator::receive_result() {
  int code = 0;
  const ssize_t size = ::recv(socket_.get(), &code, sizeof(code), MSG_DONTWAIT);
  if (size <= 0) return size < 0;
  executor_.post([this, code] {
    pending_.front()->code = code;
    pending_.front()->completed.notify_one();
    pending_.pop_front();
  });
  return true;
}

}  // namespace mayfly
