#include "frontend/fuse/read_mount/name_prefetcher.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include "base/task_group.h"
#include "frontend/fuse/mount/read_names.h"

namespace mayfly {
namespace {

constexpr size_t kMaxQueueSize = 2048;

/// From Linux 6.16, the size of a READDIRPLUS follows that of the caller's buffer.
constexpr size_t kListingBytes = 16 * kKiB;

}  // namespace

void NamePrefetcher::add_file(FileId file, uint64_t version) {
  if (nodes_.is_empty() || queue_.size() == kMaxQueueSize || nodes_.has_name(file, version) ||
      !queued_files_.insert(file).second) {
    return;
  }
  queue_.push_back({file, version});
  if (!std::exchange(is_listing_, true)) executor_.spawn(run_listings());
}

Task<Result<EntryListReply>> NamePrefetcher::list_entries(size_t max_size) {
  std::vector<QueuedFile> batch;
  while (!queue_.empty()) {
    const QueuedFile next = queue_.front();
    const size_t size = get_entry_size(ipc::format_read_name(next.file, next.version).data());
    if (size > max_size) break;
    max_size -= size;
    batch.push_back(next);
    queued_files_.erase(next.file);
    queue_.pop_front();
  }
  EntryListReply reply;
  const auto add_entry = [&](size_t index) -> Task<Status> {
    const auto [file, version] = batch[index];
    if (nodes_.has_name(file, version)) co_return {};
    // After a failure, the client's open sends a LOOKUP.
    if (const Result<NodePointer> node = co_await nodes_.create_node(file, version)) {
      reply.entries.emplace_back(
          ipc::format_read_name(file, version).data(),
          EntryReply{
              .attributes = (*node)->validated, .node = (*node)->id.value, .is_permanent = true});
    }
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(batch.size(), batch.size(), add_entry));
  co_return reply;
}

Task<> NamePrefetcher::run_listings() {
  const PrivateThreads::Operation list_root = [root = root_, directory = directory_] {
    if (*directory < 0)
      *directory = static_cast<int>(::syscall(SYS_openat, root, ".", O_RDONLY | O_DIRECTORY));
    std::array<std::byte, kListingBytes> buffer;
    return ::syscall(SYS_getdents64, *directory, buffer.data(), buffer.size()) < 0 ? errno : 0;
  };
  while (!queue_.empty() && co_await threads_.run_operation(list_root) == 0) continue;
  queue_.clear();
  queued_files_.clear();
  is_listing_ = false;
}

}  // namespace mayfly
