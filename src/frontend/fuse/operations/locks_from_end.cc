#include "frontend/fuse/operations/locks_from_end.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include "frontend/fuse/inspection/system_call.h"

namespace mayfly {
namespace {

std::optional<struct flock> read_lock_argument(pid_t thread) {
  const std::optional<SystemCall> call = find_system_call(thread, kSynchronousAttemptCount);
  if (!call || call->number != SYS_fcntl) return std::nullopt;
  struct flock lock = {};
  const AddressRange argument{call->arguments[2], sizeof(lock)};
  const size_t length =
      read_thread_memory(thread, {&argument, 1}, std::as_writable_bytes(std::span(&lock, 1)));
  return length == sizeof(lock) ? std::optional(lock) : std::nullopt;
}

}  // namespace

bool LocksFromEnd::try_ignore_size(FileId file) {
  if (!can_inspect_ || page_cache_.has_readers(file)) return false;
  has_ignored_size_ = true;
  return true;
}

Task<Status> LocksFromEnd::add_hidden_opener(FileId file) {
  can_inspect_ = false;
  if (!has_ignored_size_) co_return {};
  co_return co_await file_system_.update_mounts(file, MountAction::kAnnouncePages);
}

Task<Result<LockRange>> LocksFromEnd::correct_range(FileId file, LockRange range, pid_t thread) {
  if (!has_ignored_size_ || page_cache_.has_readers(file)) co_return range;
  const std::optional<struct flock> argument =
      co_await inspector_.try_query([thread] { return read_lock_argument(thread); });
  if (!argument) co_return co_await check_hidden_range(file, range);
  if (argument->l_whence != SEEK_END) co_return range;
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await file_system_.get_attributes(file));
  // The sum is modular, since both fields may be negative.
  const uint64_t kernel_size = range.begin - static_cast<uint64_t>(argument->l_start) -
                               static_cast<uint64_t>(std::min<off_t>(argument->l_len, 0));
  const uint64_t growth = attributes.size - std::min(attributes.size, kernel_size);
  const bool is_bounded = argument->l_len != 0;
  if ((is_bounded ? range.end - 1 : range.begin) > uint64_t{INT64_MAX} - growth)
    co_return Error{EOVERFLOW};
  range.begin += growth;
  if (is_bounded) range.end += growth;
  co_return range;
}

Task<Result<LockRange>> LocksFromEnd::check_hidden_range(FileId file, LockRange range) {
  // The whole file includes any range from its end.
  if (range.begin == 0 && range.end == LockRange().end) co_return range;
  CO_ASSIGN_OR_RETURN(const KernelAttributes kernel, co_await private_files_.get_attributes(file));
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await file_system_.get_attributes(file));
  if (attributes.size <= kernel.size) co_return range;
  // Later closes must update this mount, or each repetition could fail again.
  CO_RETURN_IF_ERROR(co_await add_hidden_opener(file));
  CO_RETURN_IF_ERROR(co_await page_cache_.revalidate_file(attributes));
  co_return Error{ENOLCK};  // The kernel would pass EINTR on as ERESTARTSYS.
}

}  // namespace mayfly
