#include "frontend/fuse/operations/file_operations.h"

#include <fcntl.h>

#include "base/kernel_version.h"
#include "frontend/fuse/mount/read_names.h"
#include "frontend/fuse/mount/reopen_interface.h"
#include "frontend/fuse/operations/allocation_mode.h"
#include "frontend/fuse/operations/read_destination.h"
#include "fs/api/client.h"
#include "fs/api/posix_attributes.h"

namespace mayfly {
namespace {

bool has_open_flags(int flags, int expected_flags) {
  return (flags & (O_ACCMODE | O_TRUNC | expected_flags)) == expected_flags;
}

}  // namespace

Task<Result<Attributes>> FileOperations::get_attributes(Caller caller, FileId file) {
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await resolver_.get_attributes(caller, file));
  CO_RETURN_IF_ERROR(co_await page_cache_.revalidate_file(attributes));
  co_return attributes;
}

Task<Result<Attributes>> FileOperations::get_open_file_attributes(Caller caller,
                                                                  fuse_file_info info) {
  const KernelFile file = files_.at(info.fh);
  if (file.is_writable && !file.is_read_write) return get_attributes(caller, file.id);
  return revalidate_for_reading(file, /*may_have_inode_lock=*/true);
}

Task<> FileOperations::revalidate_after_read(FileHandle handle, uint64_t end) {
  const auto found = files_.find(handle.value);
  if (found == files_.end()) co_return;
  const KernelFile file = found->second;
  if (!co_await page_cache_.needs_revalidation_after_read(file.id, end)) co_return;
  std::ignore = co_await revalidate_for_reading(file, /*may_have_inode_lock=*/false);
}

Task<Result<Attributes>> FileOperations::revalidate_for_reading(KernelFile file,
                                                                bool may_have_inode_lock) {
  // Parallel HDF5 reads what another rank has written with only a barrier in between.
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await file_system_.measure_attributes(file.id));
  if (file.is_read_write && attributes.has_several_writers && page_cache_.is_file_open(file.id))
    page_cache_.mark_outdated(file.id);
  CO_RETURN_IF_ERROR(co_await page_cache_.revalidate_file(attributes, may_have_inode_lock));
  co_return attributes;
}

Task<Result<CreateReply>> FileOperations::create_file(Caller caller, FileId directory,
                                                      std::string name, mode_t mode, int flags) {
  EntryName entry{directory, std::move(name)};
  const auto* const created = resolver_.get_announced_calls().find_created_file(caller.thread);
  const Result<OpenedFile> opened =
      co_await (created != nullptr && created->name == entry
                    ? take_created_file(caller)
                    : create_or_defer(caller, std::move(entry), mode, flags));
  // A symlink has appeared since the kernel's lookup. The repeated lookup follows it.
  if (opened.get_code() == EEXIST && (flags & O_EXCL) == 0)
    co_return Error{resolver_.is_last_attempt(caller) ? EAGAIN : ESTALE};
  CO_RETURN_IF_ERROR(opened);
  Attributes attributes = opened->attributes;
  if (page_cache_.is_file_open(attributes.id)) {
    co_await page_cache_.prepare_forced_reply(attributes, /*is_truncate=*/false);
  }
  CO_ASSIGN_OR_RETURN(const OpenReply reply,
                      co_await register_file(caller, *opened, flags, attributes.size == 0));
  page_cache_.record_create_reply(attributes.id);
  co_return CreateReply{{attributes}, reply};
}

Task<Result<OpenReply>> FileOperations::open_file(Caller caller, FileId file, int flags) {
  AnnouncedCalls& announced = resolver_.get_announced_calls();
  if (const auto* const created = announced.find_created_file(caller.thread);
      created != nullptr && created->file->attributes.id == file) {
    CO_ASSIGN_OR_RETURN(const OpenedFile opened, co_await take_created_file(caller));
    co_return co_await register_file(caller, opened, flags, opened.attributes.size == 0);
  }
  if (std::optional<EntryName> name = announced.take_early_lookup(caller.thread);
      name && !resolver_.is_retrying(caller)) {
    co_await announced.wait_for_early_changes(caller.thread, *std::move(name));
    co_return Error{ESTALE};  // The repeated lookup finds the creator's entry.
  }
  // A descriptor of the read mount keeps its access after a `chmod`.
  const bool has_access = (has_open_flags(flags, ipc::kMappingOpenFlags) ||
                           has_open_flags(flags, ipc::kMoveOpenFlags)) &&
                          is_open_on_read_mount_(file);
  OpenOptions options = make_open_options(flags);
  options.required_access = has_access ? 0 : get_required_access(flags);
  CO_RETURN_IF_ERROR(co_await resolver_.check_access(caller, file, options.required_access));
  // The kernel uses its size for reading, and for the descriptor's offset after an append.
  options.ignores_size =
      (flags & (O_ACCMODE | O_APPEND)) == O_WRONLY && !page_cache_.has_readers(file);
  // The kernel holds writebacks back only for a SETATTR. One that has checked the old size would
  // extend the file again.
  MappedPages::Transfer lock;
  if (options.truncates) lock = co_await page_cache_.get_mapped_pages().lock_transfers(file);
  CO_ASSIGN_OR_RETURN(const OpenedFile opened, co_await file_system_.open_file(file, options));
  lock.credit = {};
  co_return co_await register_file(caller, opened, flags, options.truncates);
}

Task<Result<ReadReply>> FileOperations::read_pages(fuse_file_info info, pid_t thread,
                                                   uint64_t offset, uint64_t length) {
  CO_ASSIGN_OR_RETURN(MappedPages::PageData data,
                      co_await page_cache_.read_pages(get_file(info), offset, length, thread));
  std::shared_ptr<void> transfer = std::move(data.transfer);
  co_return ReadReply{offset, static_cast<ReadResult&&>(data), std::move(transfer)};
}

Task<Result<size_t>> FileOperations::write_file(fuse_file_info info, WriteAttempt& attempt,
                                                FuseChannel::Payload payload) {
  const pid_t thread = attempt.thread;
  const uint64_t offset = attempt.offset;
  KernelFile file = files_.at(info.fh);
  // Only a write from a process's own buffer names a lock owner, as with O_DIRECT.
  file.is_direct |= info.lock_owner != 0;
  const size_t size = payload.bytes.size();
  const FileRange range = {file.id, offset, offset + size};
  // This may wait for writebacks, which need `resident_overflow_`. Linux 6.6 does it itself.
  if (file.is_direct && !file.is_append && !info.writepage && !uses_direct_reads_ &&
      page_cache_.get_mapped_pages().has_pages(range)) {
    CO_RETURN_IF_ERROR(co_await page_cache_.invalidate_range(range));
    co_await page_cache_.get_mapped_pages().wait_for_transfers(file.id);
  }
  if (payload.is_in_file) {
    // A stalled writeback holds further memory, which only the credit bounds.
    co_await FuseChannel::admit_payload(payload, resident_overflow_, /*may_yield=*/!info.writepage);
  }
  if (info.writepage) {
    const ThreadState mapper_state = co_await writers_.take_killed_mapper(file.id);
    if (is_killed(mapper_state)) co_await mark_killed_writer(file, mapper_state);
    writers_.record_writeback(file.id, file.handle);
    const auto is_awaited = [&] { return writers_.is_writeback_awaited(file.id); };
    co_await page_cache_.delay_writeback(file.id, std::cref(is_awaited));
    co_await page_cache_.write_back_pages(file, offset, payload.bytes);
    co_return size;
  }
  page_cache_.record_use(file);
  const auto mode = append_modes_.find({info.fh, thread});
  const Result<WriteCalls::StoredRange> stored = co_await write_calls_->store_request(
      {file, offset, payload.bytes, info.flags,
       mode == append_modes_.end() ? AppendMode::kDefault : mode->second},
      attempt, /*allows_direct_short_count=*/uses_direct_reads_);
  payload = {};
  const size_t count = stored ? std::min(size, stored->length) : 0;
  if (!stored || count < size) co_await page_cache_.abort_write(file, range);
  CO_RETURN_IF_ERROR(stored);
  co_await writers_.record_write(file.handle, thread);
  CO_RETURN_IF_ERROR(
      co_await page_cache_.finish_write(file, {file.id, offset, offset + count}, stored->offset));
  // The kernel sends no FSYNC after a direct write with O_SYNC or O_DSYNC.
  if ((info.flags & O_DSYNC) == 0) co_return count;
  CO_RETURN_IF_ERROR(co_await sync_handle(info));
  if (file.is_direct) CO_RETURN_IF_ERROR(co_await page_cache_.propagate_writes(file.id));
  co_return count;
}

Task<Status> FileOperations::allocate_range(fuse_file_info info, pid_t thread, int mode,
                                            uint64_t offset, uint64_t length) {
  const KernelFile file = files_.at(info.fh);
  CO_ASSIGN_OR_RETURN(const Allocation allocation, decode_allocation(mode, offset, length));
  if (allocation.erases_data) co_await page_cache_.recover_dropped_pages(file.id);
  CO_RETURN_IF_ERROR(co_await file_system_.allocate_range(file.handle, allocation));
  if (allocation.erases_data) {
    page_cache_.get_mapped_pages().get_written_pages().record_truncation(
        {file.id, offset, offset + length});
  }
  if (allocation.keeps_size && !allocation.erases_data) co_return {};
  if (write_calls_ != nullptr) write_calls_->end_call(file.id);
  co_await writers_.record_write(file.handle, thread);
  uint64_t end = offset + length;
  if (!allocation.keeps_size) {
    CO_RETURN_IF_ERROR(co_await page_cache_.propagate_resize(file.id, end));
  }
  page_cache_.record_resize(file.id);
  if (allocation.keeps_size) {
    CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await file_system_.get_attributes(file.id));
    CO_RETURN_IF_ERROR(co_await page_cache_.invalidate_range({file.id, offset, end}));
    end = std::min(end, attributes.size);
  }
  // The kernel would otherwise zero parts of pages itself, which a writeback would take for stores.
  const uint64_t begin = allocation.erases_data ? std::min(offset, end) : end;
  co_return co_await page_cache_.apply_external_write({file.id, begin, end});
}

Task<Result<IoctlReply>> FileOperations::set_append_mode(Caller caller, fuse_file_info info,
                                                         AppendMode mode) {
  if (!get_file(info).is_writable) co_return Error{EBADF};
  if ((mode == AppendMode::kAppend && !get_file(info).is_direct) || caller.thread == 0)
    co_return Error{EOPNOTSUPP};
  if (mode != AppendMode::kDefault) {
    append_modes_[{info.fh, caller.thread}] = mode;
  } else {
    append_modes_.erase({info.fh, caller.thread});
  }
  co_return IoctlReply();
}

Task<Status> FileOperations::sync_file(fuse_file_info info) {
  co_await page_cache_.recover_dropped_pages(get_file(info).id);
  co_await page_cache_.check_omitted_tail(get_file(info).id, /*has_inode_lock=*/true);
  CO_RETURN_IF_ERROR(co_await sync_handle(info));
  co_return co_await page_cache_.propagate_writes(get_file(info).id);
}

Task<Status> FileOperations::sync_handle(fuse_file_info info) {
  CO_RETURN_IF_ERROR(co_await page_cache_.take_writeback_error(get_file(info)));
  writers_.record_sync(get_file(info).id);
  co_return co_await file_system_.sync_file({info.fh});
}

// The mark outlasts a timeout, and any other failure means that the file is gone.
Task<> FileOperations::mark_killed_writer(KernelFile file, ThreadState state, bool is_synced) {
  std::ignore = co_await file_system_.set_attributes(
      file.id, {.marks_killed_writer = !is_synced,
                .marks_killed_synced_writer = is_synced,
                .was_writer_terminated = state == ThreadState::kTerminated});
}

Task<Status> FileOperations::flush_file(fuse_file_info info, pid_t thread) {
  using enum WriterProcesses::FlushCause;
  if (get_file(info).is_for_mapping || std::exchange(files_.at(info.fh).is_moving, false))
    co_return {};
  if (page_cache_.end_truncating_open(get_file(info)))
    co_await page_cache_.restore_size(get_file(info).id);
  if (get_file(info).is_read_write) {
    co_await page_cache_.recover_dropped_pages(get_file(info).id);
    co_await page_cache_.check_omitted_tail(get_file(info).id, /*has_inode_lock=*/false);
  }
  const auto [cause, state] = co_await writers_.classify_flush({info.fh}, thread);
  if (is_killed(state))
    co_await mark_killed_writer(get_file(info), state, cause == kKilledSyncedWriter);
  Status synced;
  if (cause == kLastClose) synced = co_await file_system_.flush_last_descriptor({info.fh});
  if (cause == kClose || cause == kKilledWriter)
    synced = co_await file_system_.flush_file({info.fh});
  CO_RETURN_IF_ERROR(co_await locks_.release_process_locks(get_file(info), info.lock_owner));
  // A writeback does not name the process that has stored.
  const bool may_have_written = cause != kNonWriter || writers_.has_writeback({info.fh});
  if (synced && may_have_written && get_file(info).is_writable)
    synced = co_await file_system_.update_mounts(get_file(info).id, MountAction::kApplyChanges);
  if (!synced || !get_file(info).is_read_write) co_return synced;
  // The close of a duplicate, as in a child, must not take the error from the writer.
  co_return page_cache_.check_writebacks(get_file(info));
}

Task<Status> FileOperations::release_file(fuse_file_info info) {
  const KernelFile file = files_.extract(info.fh).mapped();
  if (write_calls_ != nullptr) write_calls_->remove_handle(file);
  co_await page_cache_.remove_file(file);
  // Stores may have followed the last FLUSH. No call waits for a RELEASE.
  if (writers_.has_writeback(file.handle)) {
    (co_await CurrentExecutor())
        .spawn(discard_status(file_system_.update_mounts(file.id, MountAction::kApplyChanges)));
  }
  append_modes_.erase(append_modes_.lower_bound({info.fh, 0}),
                      append_modes_.lower_bound({info.fh + 1, 0}));
  const ThreadState mapper_state = co_await writers_.settle_mappers(file.handle);
  const ThreadState holder_state =
      std::max(mapper_state, writers_.remove_handle(file.id, file.handle));
  if (is_killed(holder_state)) co_await mark_killed_writer(file, holder_state);
  co_await locks_.discard_fenced_stores(file);
  const Status closed = co_await file_system_.close_file(file.handle);
  co_await locks_.remove_handle(file);
  page_cache_.drop_closed_file(file.id);
  co_return closed;
}

Task<Status> FileOperations::set_lock(fuse_file_info info, FileLock lock, bool should_wait,
                                      pid_t thread, std::stop_token interruption) {
  if (!should_wait) interruption = {};
  CO_ASSIGN_OR_RETURN(lock.range, co_await correct_lock_range(get_file(info).id, lock, thread));
  while (true) {
    const Status status = co_await locks_.set_lock(get_file(info), lock, interruption);
    // Linux detects no deadlocks of OFD locks, since another thread of the owner may unlock.
    if (status.get_code() != EDEADLK || !is_waiting_for_ofd_lock(thread)) co_return status;
  }
}

Task<Result<std::optional<FileLock>>> FileOperations::test_lock(Caller caller, FileHandle handle,
                                                                FileLock lock) {
  const FileId file = files_.at(handle.value).id;
  CO_ASSIGN_OR_RETURN(lock.range, co_await correct_lock_range(file, lock, caller.thread));
  co_return co_await file_system_.test_lock(handle, lock);
}

Task<Result<LockRange>> FileOperations::correct_lock_range(FileId file, FileLock lock,
                                                           pid_t thread) {
  if (locks_from_end_ == nullptr || lock.owner.kind != LockKind::kPosix) co_return lock.range;
  co_return co_await locks_from_end_->correct_range(file, lock.range, thread);
}

bool FileOperations::has_handle(FileId file, FileHandle handle) const {
  const auto found = files_.find(handle.value);
  return found != files_.end() && found->second.id == file;
}

bool FileOperations::needs_cached_descriptor(KernelFile file) const {
  const bool is_readable = !file.is_writable || file.is_read_write;
  return is_readable && file.is_direct && !file.is_for_mapping &&
         (!uses_direct_reads_ || may_be_mapped(file.id));
}

Task<Result<IoctlReply>> FileOperations::write_back_mappings(uint64_t inode_number) {
  co_await page_cache_.update_mount({decode_inode_number(inode_number), MountAction::kWriteBack});
  co_return IoctlReply();
}

/// A process may have closed the file, stored into its mapping and exited.
Task<Status> FileOperations::collect_unmapped_stores(KernelFile file, int flags) {
  CO_RETURN_IF_ERROR(co_await file_system_.update_mounts(file.id, MountAction::kWriteBack));
  if ((flags & O_ACCMODE) == O_WRONLY || (flags & O_TRUNC) != 0) co_return {};
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await file_system_.measure_attributes(file.id));
  co_return co_await page_cache_.revalidate_file(attributes);
}

Task<Result<OpenReply>> FileOperations::register_file(Caller caller, OpenedFile opened, int flags,
                                                      bool has_emptied_file) {
  const int access_mode = flags & O_ACCMODE;
  const bool is_append = access_mode != O_RDONLY && (flags & O_APPEND) != 0;
  // The page cache would split an append at page boundaries.
  const bool has_direct_writes = is_append || access_mode == O_WRONLY;
  const bool is_requested_direct =
      (flags & kDirectOpenFlag) != 0 && accepts_direct_open_flag(flags);
  const KernelFile file = {
      .id = opened.attributes.id,
      .handle = opened.handle,
      .is_writable = access_mode != O_RDONLY,
      .is_read_write = access_mode == O_RDWR,
      .is_append = is_append,
      .is_direct = uses_direct_reads_ || has_direct_writes || is_requested_direct,
      .is_for_mapping = has_open_flags(flags, ipc::kMappingOpenFlags),
      .has_size_check = has_open_flags(flags, ipc::kMappingOpenFlags | ipc::kClientChecksSizeFlag),
      .is_moving = has_open_flags(flags, ipc::kMoveOpenFlags) &&
                   is_open_on_read_mount_(opened.attributes.id)};
  files_.emplace(file.handle.value, file);
  const bool is_empty =
      (flags & O_TRUNC) != 0 || (has_emptied_file && !page_cache_.is_file_open(file.id));
  const bool is_first_read_write =
      file.is_read_write && !page_cache_.get_mapped_pages().contains_file(file.id);
  Status added =
      co_await page_cache_.add_file(file, opened.attributes, is_empty, (flags & O_TRUNC) != 0);
  if (added && file.is_writable && caller.thread == 0 && locks_from_end_ != nullptr)
    added = co_await locks_from_end_->add_hidden_opener(file.id);
  const bool may_have_remote_writer =
      file.is_writable ? opened.attributes.has_several_writers : opened.attributes.has_writer;
  if (added && may_have_remote_writer && does_munmap_queue_writebacks()) {
    added = co_await collect_unmapped_stores(file, flags);
  } else if (added && may_have_remote_writer && is_first_read_write) {
    added = co_await file_system_.update_mounts(file.id, MountAction::kAnnounceWriter);
  }
  if (write_calls_ != nullptr) write_calls_->add_handle(file, opened.attributes.size, is_empty);
  if (added && file.is_writable)
    co_await writers_.add_handle(file, caller.thread, is_requested_direct);
  if (has_emptied_file) writers_.record_emptying(file.handle);
  // The kernel refuses to map a direct descriptor, or drops all pages first.
  if (added && file.is_for_mapping)
    co_return OpenReply{.handle = file.handle.value, .skips_flush = true};
  if (added) co_return OpenReply{file.handle.value, file.is_direct, (flags & O_TRUNC) != 0};
  std::ignore = co_await release_file({.fh = file.handle.value});  // It has no writes to lose.
  co_return added.get_error();
}

}  // namespace mayfly
