#include "frontend/fuse/operations/append_turns.h"

#include "base/kernel_version.h"

namespace mayfly {
namespace {

/// Returns whether a request of `length` bytes may be followed by another of an atomic call.
bool may_continue_call(KernelFile file, size_t length) {
  // A direct request ends early only if it is full of pages, which may hold one byte each.
  static const size_t min_direct_length = is_kernel_at_least("4.20") ? 256 : 32;
  return length < kMaxIoSize && (!file.is_direct || length >= min_direct_length);
}

}  // namespace

bool AppendTurns::has_turn(FileId file) const { return calls_.contains(file); }

Task<Result<uint64_t>> AppendTurns::append_bytes(KernelFile file, std::span<const std::byte> bytes,
                                                 std::optional<ByteRange>* stored_prefix,
                                                 bool may_use_reserve) {
  const bool may_continue = may_continue_call(file, bytes.size());
  if ((may_continue || may_use_reserve) && !has_turn(file.id)) {
    Executor& executor = co_await CurrentExecutor();
    const auto call = std::make_shared<AppendCall>();
    call->request_end = [this, &executor, id = file.id, weak_call = std::weak_ptr(call)] {
      executor.spawn(wait_for_call_end(id, weak_call));
    };
    file_system_.set_append_call(file.handle, call);
    calls_[file.id] = call;
  }
  if (const auto call = calls_.find(file.id); call != calls_.end()) {
    call->second->may_continue = may_continue;
    call->second->may_use_reserve = may_use_reserve;
  }
  Result<uint64_t> offset = Error{EIO};
  const auto append = [&]() -> Task<Status> {
    offset = co_await file_system_.append_file(file.handle, bytes, stored_prefix);
    co_return {};
  };
  // The node that has the turn may be waiting for an update of this kernel's size.
  std::ignore =
      co_await (file.is_direct ? page_cache_.lend_inode_lock(file.id, append()) : append());
  if (!may_continue) end_call(file.id);
  co_return offset;
}

void AppendTurns::request_call_end(FileId file) {
  const auto call = calls_.find(file);
  if (call != calls_.end() && call->second->request_end)
    std::exchange(call->second->request_end, nullptr)();
}

void AppendTurns::end_call(FileId file) {
  if (const auto call = calls_.extract(file)) call.mapped()->mark_ended();
}

Task<> AppendTurns::wait_for_call_end(FileId file, std::weak_ptr<AppendCall> call) {
  const auto end_if_current = [&]() -> Task<Status> {
    if (has_turn(file) && calls_.at(file) == call.lock()) end_call(file);
    co_return {};
  };
  // It fails only if the file or the mount is gone.
  if (!co_await descriptors_.run_with_inode_lock(file, std::cref(end_if_current)))
    std::ignore = co_await end_if_current();
  if (!page_cache_.is_file_open(file)) descriptors_.close_file(file);
}

}  // namespace mayfly
