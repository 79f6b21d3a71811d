#include "frontend/fuse/mount/notifier.h"

#include <absl/cleanup/cleanup.h>

#include "base/kernel_version.h"
#include "frontend/fuse/mount/message.h"

namespace mayfly {
namespace {

int store_bytes(int device, FileId file, uint64_t offset, iovec bytes) {
  const fuse_notify_store_out store = {
      .nodeid = file.value, .offset = offset, .size = static_cast<uint32_t>(bytes.iov_len)};
  return send_message(device, {.error = FUSE_NOTIFY_STORE}, view_bytes(store), bytes);
}

int invalidate_range(int device, FileRange range) {
  // A negative offset selects no page.
  const int64_t offset = range.begin < range.end ? static_cast<int64_t>(range.begin) : -1;
  const fuse_notify_inval_inode_out invalidation = {range.file.value, offset,
                                                    static_cast<int64_t>(range.end - range.begin)};
  return send_message(device, {.error = FUSE_NOTIFY_INVAL_INODE}, view_bytes(invalidation));
}

int invalidate_entry(int device, uint64_t node, std::string name, uint32_t flags) {
  const fuse_notify_inval_entry_out entry = {node, static_cast<uint32_t>(name.size()), flags};
  return send_message(device, {.error = FUSE_NOTIFY_INVAL_ENTRY}, view_bytes(entry),
                      {name.data(), name.size() + 1});
}

/// FUSE has no notification for a size. But the kernel extends a file before it copies the data of
/// a STORE, so a store of the last byte from a null pointer changes only the size.
void store_size(int device, FileId file, uint64_t size) {
  store_bytes(device, file, size - 1, {nullptr, 1});
}

/// With ENOENT the kernel has already dropped the inode.
Status convert_code(int code) {
  if (code == 0 || code == ENOENT) return {};
  return make_system_error(code, "cannot update cached pages");
}

}  // namespace

Status Notifier::start_threads(int notifier_pipe) {
  return threads_.start_threads({device_, notifier_pipe}, [] { return 0; });
}

Status Notifier::start_reply_threads(int device) {
  reply_device_ = device;
  return reply_threads_.start_threads({device}, [] { return 0; });
}

Task<Status> Notifier::invalidate_pages(FileRange range, uint64_t minimum_size) {
  std::optional<KernelSizes::Change> change;
  if (minimum_size > 0) change.emplace(sizes_, range.file).announce_minimum(minimum_size);
  const Status status = co_await run_notification([device = device_, range, minimum_size] {
    // The old last page ends in zeros, which a reader would see if the size were raised first.
    const int code = invalidate_range(device, range);
    if (minimum_size > 0) store_size(device, range.file, minimum_size);
    return code;
  });
  if (change) change->confirm_minimum(minimum_size);
  co_return status;
}

Task<> Notifier::raise_size(FileId file, uint64_t size) {
  KernelSizes::Change change(sizes_, file);
  change.announce_minimum(size);
  co_await RunUnlocked([&] {
    store_size(device_, file, size);
    invalidate_range(device_, {file, size - 1, size});  // The STORE has left an empty page.
  });
  change.confirm_minimum(size);
}

Task<bool> Notifier::wait_for_directory_lock(uint64_t node, std::string name) {
  // The notification takes the lock, in recent kernels only if the name is cached. It must not drop
  // that entry, which may be of a new file. Before FUSE_EXPIRE_ONLY it therefore names none.
  constexpr uint32_t kExpireOnlyFlag = 1;
  const bool has_flag = is_kernel_at_least("6.2");
  if (!has_flag) name = "/";
  PrivateThreads::Operation notify = [device = device_, node, name, has_flag] {
    return invalidate_entry(device, node, name, has_flag ? kExpireOnlyFlag : 0);
  };
  const int code = co_await threads_.run_operation(std::move(notify));
  co_return code == 0 || !has_flag;
}

Task<std::vector<bool>> Notifier::drop_entries(uint64_t node, std::vector<std::string> names) {
  const auto was_found = std::make_shared<std::vector<bool>>();
  PrivateThreads::Operation notify = [device = device_, node, names = std::move(names), was_found] {
    for (const std::string& name : names)
      was_found->push_back(invalidate_entry(device, node, name, 0) == 0);
    return 0;
  };
  const Credit slot = co_await entry_drop_slots_.acquire(1);
  co_await threads_.run_operation(std::move(notify));
  co_return std::move(*was_found);
}

Task<bool> Notifier::has_inode(FileId file) {
  PrivateThreads::Operation notify = [device = device_, file] {
    return invalidate_range(device, {file});
  };
  co_return co_await threads_.run_operation(std::move(notify)) == 0;
}

Task<Result<Page>> Notifier::retrieve_page(FileId file, uint64_t offset) {
  const fuse_notify_retrieve_out request = {.notify_unique = ++last_retrieval_id_,
                                            .nodeid = file.value,
                                            .offset = offset,
                                            .size = static_cast<uint32_t>(get_page_size())};
  Retrieval retrieval;
  retrievals_.emplace(request.notify_unique, &retrieval);
  const absl::Cleanup erase_retrieval = [&] { retrievals_.erase(request.notify_unique); };
  int code = 0;
  co_await RunUnlocked(
      [&] { code = send_message(device_, {.error = FUSE_NOTIFY_RETRIEVE}, view_bytes(request)); });
  CO_RETURN_IF_ERROR(convert_code(code));
  while (code == 0 && !retrieval.page) co_await retrieval.completed.wait();
  co_return std::move(retrieval.page).value_or(Page());
}

Task<> Notifier::send_blocking_reply(uint64_t request_id, int code, std::vector<std::byte> bytes) {
  PrivateThreads::Operation send_reply = [device = reply_device_, request_id, code,
                                          bytes = std::move(bytes)]() mutable {
    return send_message(device, {.error = -code, .unique = request_id},
                        {bytes.data(), bytes.size()});
  };
  co_await reply_threads_.run_operation(std::move(send_reply));
}

void Notifier::invalidate_attributes(FileId file) const { invalidate_range(device_, {file}); }

bool Notifier::process_message(std::span<const std::byte> message) {
  const auto reply = parse_message<fuse_notify_retrieve_in>(message);
  if (reply.header.opcode != FUSE_NOTIFY_REPLY) return false;
  const PageView bytes = message.subspan(sizeof(reply));
  executor_.post(
      [this, id = reply.header.unique, page = Page(bytes.begin(), bytes.end())]() mutable {
        Retrieval& retrieval = *retrievals_.at(id);
        retrieval.page = std::move(page);
        retrieval.completed.notify_one();
      });
  return true;
}

Task<Status> Notifier::run_notification(PrivateThreads::Operation operation) {
  co_return convert_code(co_await threads_.run_operation(std::move(operation)));
}

}  // namespace mayfly
