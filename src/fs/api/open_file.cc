#include "fs/api/open_file.h"

#include "fs/io/allocation.h"
#include "fs/io/damage.h"
#include "fs/io/killed_writers.h"
#include "fs/io/local_placement.h"
#include "fs/io/reads.h"
#include "fs/io/writes.h"
#include "fs/locks/lock_fence.h"
#include "fs/locks/locks.h"
#include "fs/namespace/names.h"

namespace mayfly {
namespace {

// Unlocking and unregistering have no deadline: what they abandoned would last as long as the node.

Task<Status> unlock_range(Client& client, FileRef file, FileHandle handle, FileLock lock) {
  begin_unlock(*file, lock);
  CO_RETURN_IF_ERROR(co_await retry_operation(client.node, {}, [&](RequestScope scope) {
    return request_lock(client, *file, handle, lock, LockMode::kTry, scope);
  }));
  co_return {};
}

Task<Status> unregister_at_flush(Client& client, FileRef file) {
  co_return co_await retry_operation(client.node, {}, [&](RequestScope scope) {
    return flush_and_unregister(client, *file, scope);
  });
}

Task<Status> release_handle(Client& client, FileRef file, FileHandle handle, bool is_writable) {
  Status status;
  if (is_writable) {
    status = co_await retry_operation(client.node, {}, [&](RequestScope scope) {
      return unregister_writer(client, *file, scope);
    });
  }
  for (const LockOwner owner : get_lock_owners(*file, handle)) {
    const Status unlocked =
        co_await unlock_range(client, client.cache.get_file(file->get_id()), handle, {owner});
    if (status) status = unlocked;
  }
  // An unlinked file may be freed as soon as its last handle has begun to close.
  co_return status.get_code() == ESTALE ? Status() : status;
}

}  // namespace

OpenFile::OpenFile(Client& client, FileHandle handle, FileRef file, bool is_writable,
                   CallingProcess opener)
    : client_(client),
      handle_(handle),
      file_(std::move(file)),
      is_writable_(is_writable),
      opener_(opener) {
  ++(is_writable ? file_->get_activity().writable_handle_count : file_->read_only_handle_count);
  if (is_writable) file_->activity->syncs.closes.record_open(state_, ++client_.modification_count);
}

void OpenFile::add_writable_opener(const OpenOptions& options) {
  is_opener_listed_ = is_writable_ && options.required_access != W_OK;
  if (is_opener_listed_) file_->activity->writable_openers.push_back(opener_);
}

void OpenFile::remove_writable_opener() {
  if (!std::exchange(is_opener_listed_, false)) return;
  std::vector<CallingProcess>& openers = file_->activity->writable_openers;
  openers.erase(std::ranges::find(openers, opener_.id, &CallingProcess::id));
}

Status OpenFile::check_access(CallingProcess process) const {
  RETURN_IF_ERROR(check_locks(client_, *file_, handle_));
  return check_fence(client_, process);
}

template <typename Attempt>
auto OpenFile::retry_with_locks(RetryLimits limits, Attempt attempt) {
  using AttemptTask = std::invoke_result_t<Attempt, RequestScope>;
  return retry_operation(client_.node, limits, [this, attempt](RequestScope scope) -> AttemptTask {
    const CallingProcess process = co_await CurrentProcess();
    CO_RETURN_IF_ERROR(check_access(process.is_application() ? process : opener_));
    co_return co_await attempt(scope);
  });
}

void OpenFile::mark_modified() {
  SyncTracker& syncs = file_->get_activity().syncs;
  syncs.add_unsynced_handle(handle_.value);
  syncs.closes.record_modification(state_, ++client_.modification_count);
}

void OpenFile::record_append(uint64_t offset) {
  SyncTracker& syncs = file_->get_activity().syncs;
  syncs.closes.record_append(state_, offset, file_->inode.generation,
                             syncs.has_pending_write(client_.modification_count));
}

template <typename T>
Task<T> OpenFile::run_write(Task<T> write, bool stores_data) {
  constexpr bool kIsAppend = std::is_same_v<T, Result<uint64_t>>;
  mark_modified();
  if constexpr (!kIsAppend) record_append(0);
  T result = co_await track_write(client_, *file_, std::move(write));
  mark_modified();
  ++file_->get_activity().change_count;
  has_unsynced_modifications_ |= stores_data && result.is_ok();
  if constexpr (kIsAppend) {
    // After EAGAIN, `append` starts again and has stored nothing.
    if (result.get_code() != EAGAIN) record_append(result ? *result : 0);
  } else {
    record_append(0);
  }
  co_return result;
}

template <typename T>
Task<T> OpenFile::run_as_writer(Task<T> truncate, RequestScope scope) {
  CO_RETURN_IF_ERROR(co_await register_writer(client_, *file_, {}, scope));
  co_return co_await truncate;
}

Task<Status> OpenFile::truncate_on_open(RequestScope scope) {
  CO_ASSIGN_OR_RETURN(const bool has_truncated,
                      co_await register_truncating_writer(client_, *file_, scope));
  if (has_truncated) co_return {};
  co_return co_await run_as_writer(truncate_to_zero(client_, *file_, scope), scope);
}

void OpenFile::record_creation() {
  file_->get_activity().syncs.confirm_report({.announced_serial = kCreationSerial});
  // No earlier daemon can have written a new file.
  file_->activity->syncs.closes.record_registration(++client_.modification_count, LeaseId{});
  record_modification(client_, *file_);
  mark_modified();
  record_append(0);
}

Task<Result<Attributes>> OpenFile::open(OpenOptions options, RetryLimits limits) {
  bool has_truncated = false;
  is_opening_ = true;
  ++file_->opening_handle_count;
  // The daemon's own readers report or repeat a failed read. An opener in another PID namespace has
  // no id.
  is_registered_reader_ = !is_writable_ && opener_.get_session_id != nullptr;
  if (is_registered_reader_) client_.users.add_reader(file_->get_id());
  if (is_writable_) CO_RETURN_IF_ERROR(co_await wait_for_kill_reports(*file_, limits.deadline));
  const auto attempt = [&](RequestScope scope) -> Task<Result<Attributes>> {
    if (options.truncates && !has_truncated) {
      Task<Status> truncate = is_writable_ ? run_write(truncate_on_open(scope))
                                           : truncate_to_zero(client_, *file_, scope);
      CO_RETURN_IF_ERROR(co_await truncate);
      has_truncated = true;
    }
    // EROFS would tell the caller that the file still has its data.
    if (has_truncated) scope.is_refusable = false;
    CO_RETURN_IF_ERROR(co_await (is_writable_ ? register_writer(client_, *file_, {}, scope)
                                              : hold_file(client_, *file_, scope)));
    CO_RETURN_IF_ERROR(check_regular_file(file_->inode.attributes.type));
    CO_RETURN_IF_ERROR(check_damage(*file_));
    if (is_registered_reader_) {
      CO_RETURN_IF_ERROR(co_await client_.users.register_user(*file_, scope));
    }
    const auto get_attributes =
        options.ignores_size ? get_opening_attributes : get_current_attributes;
    CO_ASSIGN_OR_RETURN(const Attributes attributes,
                        co_await get_attributes(client_, *file_, scope));
    // A node that is registered already has sent no mutation, which an ended lease id would fail.
    const CallingProcess process = co_await CurrentProcess();
    CO_RETURN_IF_ERROR(check_lease(client_, process));
    CO_RETURN_IF_ERROR(check_fence(client_, process));
    is_opening_ = false;
    --file_->opening_handle_count;
    co_return attributes;
  };
  Result<Attributes> attributes = co_await retry_unless_fenced(client_, limits, attempt);
  if (attributes && attributes->has_dead_writer()) kill_count_ = file_->inode.kill_count;
  co_return attributes;
}

Task<Result<ReadResult>> OpenFile::read(uint64_t offset, uint64_t length, RetryLimits limits) {
  Result<ReadResult> result = co_await read_for_comparison(offset, length, limits);
  if (result && result->length > 0 && needs_read_report(*file_)) {
    CO_RETURN_IF_ERROR(co_await report_damage_event(client_, file_->get_id(), DamageEvent::kRead,
                                                    limits.deadline));
  }
  co_return result;
}

Task<Result<ReadResult>> OpenFile::read_for_comparison(uint64_t offset, uint64_t length,
                                                       RetryLimits limits) {
  if (length > kMaxIoSize || offset > kMaxFileSize) co_return Error{EINVAL};
  const auto attempt = [&](RequestScope scope) -> Task<Result<ReadResult>> {
    Credit credit = co_await client_.memory.acquire_for_read(length);
    // Only staging requires a lease, and it leaves a file's next chunk to another node.
    const bool stays_in_chunk = limits.required_lease.has_value();
    Result<ReadResult> result =
        co_await read_data(client_, *file_, offset, length, scope, stays_in_chunk);
    const CallingProcess process = co_await CurrentProcess();
    CO_RETURN_IF_ERROR(check_lease(client_, process));
    CO_RETURN_IF_ERROR(check_access(process));
    if (result) result->credit = std::move(credit);
    co_return result;
  };
  co_return co_await retry_operation(client_.node, limits, attempt);
}

Task<Status> OpenFile::write(uint64_t offset, std::span<const std::byte> bytes, WriteFilter filter,
                             RetryLimits limits) {
  if (!is_writable_ || bytes.size() > kMaxIoSize) co_return Error{is_writable_ ? EINVAL : EBADF};
  if (bytes.empty()) co_return {};
  const auto credit = co_await client_.memory.acquire_for_write(bytes.size());
  // The processes of a node store adjacent records in parallel. But the call of a background write
  // has returned, so a write through another handle can be its successor.
  const bool has_caller = (co_await CurrentProcess()).get_session_id != nullptr;
  WriteEnds& ends = has_caller ? write_ends_ : file_->get_activity().ordered_write_ends;
  // Stage-in and S3 overlap the writes of files that nobody follows.
  std::optional<OrderedWrite> ordering;
  if (opener_.get_session_id != nullptr) ordering.emplace(*file_, ends, offset + bytes.size());
  const auto attempt = [&](RequestScope scope) -> Task<Status> {
    if (filter.mask != nullptr) CO_RETURN_IF_ERROR(check_writeback_fence(client_, *file_));
    co_return co_await write_data(client_, *file_, offset, bytes, filter,
                                  ordering ? &ends : nullptr, scope);
  };
  co_return co_await run_write(retry_with_locks(limits, attempt), /*stores_data=*/true);
}

Task<Result<uint64_t>> OpenFile::append(std::span<const std::byte> bytes,
                                        std::optional<ByteRange>* stored_prefix,
                                        RetryLimits limits) {
  if (!is_writable_ || bytes.size() > kMaxIoSize) co_return Error{is_writable_ ? EINVAL : EBADF};
  const auto credit = co_await client_.memory.acquire_for_write(bytes.size());
  std::optional<AppendReservation> reservation;
  // A read of a hole waits for the pending writes, and the call that has the turn may be waiting
  // for that read's page. So an append that has timed out without a range becomes a new write.
  constexpr Duration kTurnTimeout = 500ms;
  const Executor& executor = client_.node.executor;
  bool must_restart = false;
  const auto attempt = [&](RequestScope scope) -> Task<Result<uint64_t>> {
    const TimePoint restart_time = executor.get_time() + kTurnTimeout;
    Result<uint64_t> result = co_await append_data(client_, *file_, bytes, reservation, scope);
    must_restart = result.get_code() == kConflict && !reservation &&
                   executor.get_time() > restart_time && !limits.deadline.has_passed();
    if (must_restart) co_return Error{EAGAIN};
    co_return result;
  };
  Result<uint64_t> offset = Error{EAGAIN};
  do {
    must_restart = false;
    offset =
        co_await run_write(run_append(*file_, limits.deadline, retry_with_locks(limits, attempt)),
                           /*stores_data=*/true);
  } while (must_restart);
  if (offset.get_code() == ENOSPC && stored_prefix != nullptr) {
    *stored_prefix = reservation ? reservation->stored_prefix : ByteRange();
  }
  co_return offset;
}

Task<Status> OpenFile::allocate(Allocation allocation, RetryLimits limits) {
  CO_RETURN_IF_ERROR(check_allocation(allocation));
  if (!is_writable_) co_return Error{EBADF};
  CO_RETURN_IF_ERROR(co_await retry_with_locks(
      limits, [&](RequestScope scope) { return check_space(client_, *file_, allocation, scope); }));
  const auto attempt = [&](RequestScope scope) {
    return apply_allocation(client_, *file_, allocation, scope);
  };
  co_return co_await run_write(retry_with_locks(limits, attempt));
}

Task<Result<Attributes>> OpenFile::truncate(AttributeChange change, RetryLimits limits) {
  if (!is_writable_) co_return Error{EBADF};
  const auto attempt = [&](RequestScope scope) {
    return run_as_writer(change_attributes(client_, *file_, change, scope), scope);
  };
  co_return co_await run_write(retry_with_locks(limits, attempt));
}

Task<Status> OpenFile::link(LinkFile request, PathLeaseFlag was_path_leased, RetryLimits limits) {
  // If the request does not end the registration, the primary's polls of the unnamed file do.
  if (std::exchange(is_writable_, false)) {
    --file_->get_activity().writable_handle_count;
    ++file_->read_only_handle_count;
    client_.releases.finish_last_flush(file_->get_id());
    file_->activity->syncs.record_close(handle_.value);
    remove_writable_opener();
    record_handle_close(client_, *file_, state_, CloseState::kReleased);
  }
  request.file = file_->get_id();
  co_return co_await retry_unless_fenced(client_, limits, [&](RequestScope scope) {
    return run_awaited_change(client_, link_inode, request, was_path_leased, scope);
  });
}

Task<Status> OpenFile::flush(CloseState next_state, RetryLimits limits) {
  record_handle_close(client_, *file_, state_, next_state);
  if (is_writable_) file_->get_activity().syncs.record_close(handle_.value);
  const bool is_last_close = is_writable_ && next_state == CloseState::kConfirmed &&
                             file_->activity->writable_handle_count == 1 &&
                             !client_.node.membership.is_sole_survivor();
  return sync_modifications(is_last_close ? publish_last_close(limits) : publish_sync(limits),
                            limits);
}

Task<Status> OpenFile::sync(RetryLimits limits) {
  if (file_->activity && file_->activity->writable_handle_count > 0) {
    file_->activity->syncs.closes.record_sync(state_, ++client_.modification_count);
    file_->activity->syncs.record_sync();
  }
  return sync_modifications(publish_sync(limits), limits);
}

Task<Status> OpenFile::sync_modifications(Task<Status> publication, RetryLimits limits) {
  record_flush(client_, *file_, handle_, LockKind::kFlock);
  std::optional<uint32_t> kill_count;
  if (is_writable_ && std::exchange(has_unsynced_modifications_, false))
    kill_count.swap(kill_count_);
  CO_RETURN_IF_ERROR(co_await publication);
  if (kill_count) co_await clear_killed_writer(client_, *file_, *kill_count, limits);
  co_return {};
}

Task<Status> OpenFile::publish_last_close(RetryLimits limits) {
  if (!must_publish_sync(client_, *file_)) co_return {};
  const Status status = co_await wait_for_release(
      unregister_at_flush(client_, client_.cache.get_file(file_->get_id())), limits.deadline);
  co_return must_publish_sync(client_, *file_) ? status : Status();
}

Task<Status> OpenFile::publish_sync(RetryLimits limits) {
  return retry_operation(client_.node, limits, [this](RequestScope scope) -> Task<Status> {
    // Two nodes hold the data of other handles' writes, and a sole survivor measures the size.
    const auto is_needless = [this] {
      return !is_writable_ && client_.node.membership.is_sole_survivor();
    };
    if (is_needless()) co_return {};
    const Status status = co_await flush_writes(client_, *file_, scope);
    co_return is_needless() || !must_publish_sync(client_, *file_) ? Status() : status;
  });
}

Task<Status> OpenFile::wait_for_release(Task<Status> release, Deadline deadline) {
  const Status status = co_await run_detached_mutation(client_, std::move(release), deadline);
  // A reader has nothing to publish, and no lock is granted before the store is writable again.
  co_return !is_writable_ && client_.shards.is_store_read_only() ? Status() : status;
}

Task<Status> OpenFile::set_lock(FileLock lock, std::stop_token wait, RetryLimits limits) {
  if (!lock.range.is_valid()) co_return Error{EINVAL};
  if (lock.range.type == LockType::kUnlocked) {
    if (!may_hold_locks(*file_, lock.owner)) {
      // Each `close` unlocks for its process, which is not the owner of F_OFD_SETLK locks.
      record_flush(client_, *file_, handle_, LockKind::kPosix);
      co_return {};
    }
    co_return co_await wait_for_release(
        unlock_range(client_, client_.cache.get_file(file_->get_id()), handle_, lock),
        limits.deadline);
  }
  const LockMode mode = wait.stop_possible() ? LockMode::kWait : LockMode::kTry;
  const Duration timeout = limits.deadline.get_remaining_time();
  const auto attempt = [&](RequestScope scope) {
    return request_lock(client_, *file_, handle_, lock, mode, scope);
  };
  std::optional<LockQueues::Waiter> waiter;
  std::optional<LockWait> probed_wait;
  if (mode == LockMode::kWait && lock.owner.kind == LockKind::kPosix) {
    probed_wait.emplace(client_, file_->get_id(), lock);
  }
  while (!wait.stop_requested()) {
    // A lock that the owner already has may be what blocks the waiters ahead of it.
    if (mode == LockMode::kTry || has_overlapping_lock(*file_, lock)) {
      waiter.reset();
    } else {
      if (!waiter) waiter.emplace(client_.lock_queues, file_->get_id(), lock, wait);
      co_await waiter->wait_until_first();
      if (wait.stop_requested()) break;
    }
    limits.deadline = client_.shards.make_deadline(timeout);
    const Result<std::optional<FileLock>> conflict = co_await retry_with_locks(limits, attempt);
    // The timeouts of the other waiters must not run one after another.
    if (!conflict && waiter && waiter->is_first() && limits.deadline.has_passed()) {
      waiter->wake_queue();
    }
    CO_RETURN_IF_ERROR(conflict);
    if (!*conflict) {
      client_.lock_queues.wake_owner(file_->get_id(), lock.owner);
      co_return {};
    }
    if (mode == LockMode::kTry) co_return Error{EAGAIN};
    if (probed_wait) {
      if (probed_wait->is_aborted()) co_return Error{EDEADLK};
      probed_wait->poll_probe();
    }
    // As in Linux, a conversion waits without the old lock. Two of them would otherwise deadlock.
    if (lock.owner.kind == LockKind::kFlock) {
      CO_RETURN_IF_ERROR(co_await set_lock({lock.owner}, {}, limits));
    }
  }
  co_return Error{EINTR};
}

Task<Result<std::optional<FileLock>>> OpenFile::test_lock(FileLock lock, RetryLimits limits) {
  if (!lock.range.is_valid()) co_return Error{EINVAL};
  co_return co_await retry_operation(client_.node, limits, [&](RequestScope scope) {
    return request_lock(client_, *file_, handle_, lock, LockMode::kTest, scope);
  });
}

Task<Status> OpenFile::close(RetryLimits limits) {
  if (kill_count_ && has_unsynced_modifications_) {
    co_await clear_killed_writer(client_, *file_, *kill_count_, limits);
  }
  remove_writable_opener();
  if (!is_writable_) --file_->read_only_handle_count;
  if (is_opening_) --file_->opening_handle_count;
  if (is_registered_reader_) client_.users.remove_reader(file_->get_id());
  const bool has_locks = !get_lock_owners(*file_, handle_).empty();
  if (!is_writable_ && !has_locks) co_return {};
  FileActivity& activity = file_->get_activity();
  activity.syncs.record_close(handle_.value);
  if (is_writable_ && --activity.writable_handle_count == 0) {
    activity.syncs.record_sync();
    record_write_pattern(client_, *file_);
    client_.releases.finish_last_flush(file_->get_id());
    activity.creation_directory = {};
  }
  record_handle_close(client_, *file_, state_, CloseState::kReleased);
  record_close(client_, *file_, handle_);
  const bool has_visible_effect = has_locks || (!is_opening_ && must_publish_sync(client_, *file_));
  Task<Status> release = release_handle(client_, std::move(file_), handle_, is_writable_);
  if (has_visible_effect) co_return co_await wait_for_release(std::move(release), limits.deadline);
  client_.node.executor.spawn(discard_status(std::move(release)));
  co_return {};
}

}  // namespace mayfly
