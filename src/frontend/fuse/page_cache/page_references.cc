#include "frontend/fuse/page_cache/page_references.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>

namespace mayfly {
namespace {

/// The default send buffer of a socket holds this many pages.
constexpr size_t kBatchPageCount = 32;

void close_descriptor(int& descriptor) {
  if (descriptor >= 0) ::syscall(SYS_close, std::exchange(descriptor, -1));
}

}  // namespace

std::vector<PageReference> PageReferences::add_pages(int descriptor, FileRange range) {
  std::vector<PageReference> references;
  std::array<int, 2> pipe = {};
  if (::syscall(SYS_pipe2, pipe.data(), O_CLOEXEC) != 0) return references;
  while (range.begin < range.end) {
    const auto length = static_cast<long>(std::min(get_page_size(), range.end - range.begin));
    // The call advances `range.begin`.
    if (::syscall(SYS_splice, descriptor, &range.begin, pipe[1], nullptr, length, 0) != length)
      break;
    const std::optional<PageReference> reference = queue_page(pipe[0], length);
    if (!reference) break;
    references.push_back(*reference);
  }
  std::ranges::for_each(pipe, close_descriptor);
  return references;
}

std::optional<PageReference> PageReferences::queue_page(int pipe, size_t length) {
  const std::lock_guard lock(mutex_);
  if (batches_.empty() || batches_.back().sender < 0) {
    std::array<int, 2> sockets = {};
    constexpr int kType = SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC;
    if (::syscall(SYS_socketpair, AF_UNIX, kType, 0, sockets.data()) != 0) return std::nullopt;
    batches_.push_back({sockets[0], sockets[1], next_reference_});
  }
  Batch& batch = batches_.back();
  const bool is_queued = std::cmp_equal(
      ::syscall(SYS_splice, pipe, nullptr, batch.sender, nullptr, length, SPLICE_F_NONBLOCK),
      length);
  if (!is_queued || batch.offsets.size() == kBatchPageCount) close_descriptor(batch.sender);
  if (!is_queued) return std::nullopt;
  batch.offsets.push_back(batch.offsets.back() + length);
  return next_reference_++;
}

int PageReferences::read_pages(std::span<const PageReference> references,
                               std::vector<Page>& pages) {
  const std::lock_guard lock(mutex_);
  auto loaded_batch = batches_.end();
  std::vector<std::byte> stream;
  for (const PageReference reference : references) {
    const auto batch = std::ranges::upper_bound(batches_, reference, {}, &Batch::get_end);
    Page& page = pages.emplace_back();
    if (batch == batches_.end() || reference < batch->first_reference) continue;
    if (std::exchange(loaded_batch, batch) != batch) {
      stream.resize(batch->offsets.back());
      if (::syscall(SYS_recvfrom, batch->receiver, stream.data(), stream.size(), MSG_PEEK, nullptr,
                    nullptr) != std::ssize(stream)) {
        return EIO;
      }
    }
    const size_t index = reference - batch->first_reference;
    page.assign(stream.data() + batch->offsets[index], stream.data() + batch->offsets[index + 1]);
  }
  return 0;
}

void PageReferences::release_pages(PageReference end) {
  const std::lock_guard lock(mutex_);
  for (; !batches_.empty() && batches_.front().get_end() <= end; batches_.pop_front()) {
    close_descriptor(batches_.front().sender);
    close_descriptor(batches_.front().receiver);
  }
}

}  // namespace mayfly
