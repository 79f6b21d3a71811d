#include "frontend/fuse/operations/file_locks.h"

#include <spdlog/spdlog.h>

#include "fs/api/posix_attributes.h"

namespace mayfly {
namespace {

constexpr FileLock kReservation = {{LockKind::kSharedMemory}, {LockType::kExclusive}};

/// The first bytes of LMDB's lock file, on whose byte 0 each process keeps its presence lock.
constexpr uint32_t kLmdbMagic = 0xBEEFC0DE;

bool contains_offset(const LockRange& range, uint64_t offset) {
  return range.begin <= offset && offset < range.end;
}

Error refuse_lock(FileId file) {
  spdlog::error(
      "a lock on inode {} fails with ENOLCK: another node uses a mapping of the file as shared "
      "memory, which works on one node at a time; for SQLite use journal_mode=delete, and for "
      "reading LMDB use MDB_NOLOCK",
      get_inode_number(file));
  return Error{ENOLCK};
}

}  // namespace

Task<Status> FileLocks::set_lock(KernelFile file, FileLock lock, std::stop_token wait) {
  const bool is_unlock = lock.range.type == LockType::kUnlocked;
  Status prepared;
  if (lock.range.type != LockType::kExclusive) {
    if (is_unlock) co_await discard_fenced_stores(file);
    prepared = co_await page_cache_.write_back_file(file.id);
    co_await page_cache_.check_omitted_tail(file.id, /*has_inode_lock=*/false);
    if (prepared) prepared = co_await page_cache_.take_writeback_error(file);
    const bool is_modified = page_cache_.get_mapped_pages().take_modification(file.id);
    if (prepared && is_modified && keeps_presence_lock(file.id, lock)) {
      prepared = co_await reserve_file(file.id);
      // SQLite would take the lock for still held. The owner's next lock is refused instead.
      if (is_unlock && prepared.get_code() == ENOLCK) prepared = {};
    }
    if (!is_unlock) CO_RETURN_IF_ERROR(prepared);
  }
  CO_RETURN_IF_ERROR(co_await apply_lock(file, lock, std::move(wait)));
  if (is_unlock) {
    const Status propagated =
        co_await file_system_.update_mounts(file.id, MountAction::kApplyChanges);
    co_return prepared ? propagated : prepared;
  }
  ever_locked_files_.insert(file.id);

  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await file_system_.get_attributes(file.id));
  if (const Status reserved = co_await reserve_lmdb_lock_file(file, lock); !reserved) {
    CO_RETURN_IF_ERROR(co_await undo_lock(file, lock));
    co_return reserved;
  }
  CO_RETURN_IF_ERROR(co_await check_reservation(file, lock, attributes));
  CO_RETURN_IF_ERROR(co_await page_cache_.revalidate_file(attributes));
  co_return co_await revalidate_shared_memory(file.id, lock.owner);
}

/// Revalidates the mapped files, other than `locked_file`, on which `owner` has a presence lock.
/// Two nodes can have such locks before either has reserved the file. The last SQLite connection
/// then locks only the database, copies what its mapped index lists, and deletes the log.
Task<Status> FileLocks::revalidate_shared_memory(FileId locked_file, LockOwner owner) {
  std::vector<FileId> files;
  for (const FileId file : page_cache_.get_mapped_pages().get_mappable_files()) {
    if (file != locked_file && find_presence_lock(file, owner) != nullptr) files.push_back(file);
  }
  for (const FileId file : files) {
    const Result<Attributes> attributes = co_await file_system_.get_attributes(file);
    if (!page_cache_.may_be_mapped(file)) continue;
    CO_RETURN_IF_ERROR(attributes);
    CO_RETURN_IF_ERROR(co_await page_cache_.revalidate_file(*attributes));
  }
  co_return {};
}

Task<Status> FileLocks::release_process_locks(KernelFile file, uint64_t owner) {
  co_await discard_fenced_stores(file);
  co_return co_await apply_lock(file, {{LockKind::kPosix, owner}}, {});
}

Task<> FileLocks::discard_fenced_stores(KernelFile file) {
  const absl::btree_set<FileId>& mappable = page_cache_.get_mapped_pages().get_mappable_files();
  if (mappable.empty() || !ever_locked_files_.contains(file.id)) co_return;
  // An empty read applies the fence of the handle and of the caller's session.
  if (co_await file_system_.read_file(file.handle, 0, 0)) co_return;
  const std::vector files(mappable.begin(), mappable.end());
  for (const FileId mapped : files) std::ignore = co_await page_cache_.write_back_file(mapped);
}

Task<> FileLocks::remove_handle(KernelFile file) {
  page_cache_.get_mapped_pages().record_shared_flock(file, /*is_held=*/false);
  if (!page_cache_.is_file_open(file.id)) ever_locked_files_.erase(file.id);
  if (!owners_.empty()) co_await release_inherited_locks(file);
  const auto locked = files_.find(file.id);
  if (locked == files_.end()) co_return;
  absl::erase_if(locked->second.presence_locks,
                 [&](const auto& row) { return row.second.handle == file.handle; });
  co_await release_unused_reservation(file.id);
}

Task<> FileLocks::release_inherited_locks(KernelFile file) {
  for (auto entry = owners_.lower_bound({file.id, 0});
       entry != owners_.end() && entry->first.first == file.id;) {
    const uint64_t owner_id = entry->first.second;
    Owner& owner = entry->second;
    ++owner.running_release_count;
    for (const LockRange& range : owner.ranges.remove_handle(file.handle)) {
      const std::optional<FileHandle> handle = owner.ranges.find_handle();
      // A failed unlock goes on in the background, or its handle has closed and ended all locks.
      if (handle)
        std::ignore =
            co_await file_system_.set_lock(*handle, {{LockKind::kPosix, owner_id}, range}, {});
    }
    --owner.running_release_count;
    ++entry;
    erase_unused_owner(file.id, owner_id);
  }
  release_finished_.notify_all();
}

Task<Status> FileLocks::send_lock(KernelFile file, FileLock lock, std::stop_token wait) {
  const std::pair key(file.id, lock.owner.id);
  const bool is_unlock = lock.range.type == LockType::kUnlocked;
  if (lock.owner.kind != LockKind::kPosix || (is_unlock && !owners_.contains(key))) {
    co_return co_await file_system_.set_lock(file.handle, lock, std::move(wait));
  }
  while (!is_unlock && owners_[key].running_release_count > 0) co_await release_finished_.wait();
  owners_[key].ranges.begin_request(file.handle, lock.range);
  const Status status = co_await file_system_.set_lock(file.handle, lock, std::move(wait));
  owners_[key].ranges.end_request(file.handle, lock.range, status.is_ok());
  erase_unused_owner(file.id, lock.owner.id);
  co_return status;
}

void FileLocks::erase_unused_owner(FileId file, uint64_t owner_id) {
  const Owner& owner = owners_.at({file, owner_id});
  if (owner.running_release_count == 0 && !owner.ranges.find_handle())
    owners_.erase({file, owner_id});
}

FileLocks::PresenceLock* FileLocks::find_presence_lock(FileId file, LockOwner owner) {
  const auto locked = files_.find(file);
  if (owner.kind != LockKind::kPosix || locked == files_.end()) return nullptr;
  const auto found = locked->second.presence_locks.find(owner.id);
  return found == locked->second.presence_locks.end() ? nullptr : &found->second;
}

/// Returns whether the owner of `lock` has a presence lock that will be shared after `lock`.
bool FileLocks::keeps_presence_lock(FileId file, const FileLock& lock) {
  const PresenceLock* presence = find_presence_lock(file, lock.owner);
  if (presence == nullptr || presence->type == LockType::kUnlocked) return false;
  return (contains_offset(lock.range, presence->offset) ? lock.range.type : presence->type) ==
         LockType::kShared;
}

Task<Status> FileLocks::apply_lock(KernelFile file, FileLock lock, std::stop_token wait) {
  // A pending request keeps the reservation: the process will not initialize the memory again.
  if (lock.owner.kind == LockKind::kPosix && lock.range.end - lock.range.begin == 1) {
    files_[file.id].presence_locks.try_emplace(lock.owner.id, PresenceLock{lock.range.begin});
  }
  const Status status = co_await send_lock(file, lock, std::move(wait));
  if (status && file.is_read_write && lock.owner.kind == LockKind::kFlock)
    page_cache_.get_mapped_pages().record_shared_flock(file, lock.is_flock(LockType::kShared));
  PresenceLock* presence = find_presence_lock(file.id, lock.owner);
  if (presence == nullptr) co_return status;
  presence->handle = file.handle;
  if (status && contains_offset(lock.range, presence->offset)) presence->type = lock.range.type;
  if (presence->type == LockType::kUnlocked) {
    files_.at(file.id).presence_locks.erase(lock.owner.id);
    co_await release_unused_reservation(file.id);
  }
  co_return status;
}

Task<Status> FileLocks::reserve_file(FileId file) {
  if (files_.at(file).reservation) co_return {};
  const Credit lock = co_await reservation_mutex_.acquire(1);
  if (!files_.contains(file) || files_.at(file).reservation) co_return {};
  CO_ASSIGN_OR_RETURN(const OpenedFile opened, co_await file_system_.open_file(file, {}));
  const Status status = co_await file_system_.set_lock(opened.handle, kReservation, {});
  if (status && files_.contains(file)) {
    files_.at(file).reservation = opened.handle;
    co_return {};
  }
  std::ignore = co_await file_system_.close_file(opened.handle);  // It has no writes to lose.
  co_return status.get_code() == EAGAIN ? Status(refuse_lock(file)) : status;
}

/// Reserves `file` if `lock`, which has been granted, is the presence lock of an LMDB process.
Task<Status> FileLocks::reserve_lmdb_lock_file(KernelFile file, FileLock lock) {
  if (!file.is_read_write || lock.range.type != LockType::kShared || lock.range.end != 1 ||
      !keeps_presence_lock(file.id, lock) || files_.at(file.id).reservation) {
    co_return {};
  }
  uint32_t magic = 0;
  {
    CO_ASSIGN_OR_RETURN(const ReadResult header,
                        co_await file_system_.read_for_comparison(file.handle, 0, sizeof(magic)));
    copy_blocks(header.blocks, 0, std::as_writable_bytes(std::span(&magic, 1)));
  }
  if (magic != kLmdbMagic || !keeps_presence_lock(file.id, lock)) co_return {};
  co_return co_await reserve_file(file.id);
}

Task<Status> FileLocks::undo_lock(KernelFile file, FileLock lock) {
  lock.range.type = LockType::kUnlocked;
  return apply_lock(file, lock, {});
}

/// Releases `lock` again if its owner has a presence lock and another node has the reservation.
Task<Status> FileLocks::check_reservation(KernelFile file, FileLock lock, Attributes attributes) {
  const bool has_remote_writer =
      file.is_writable ? attributes.has_several_writers : attributes.has_writer;
  if (!has_remote_writer || !keeps_presence_lock(file.id, lock) || files_.at(file.id).reservation) {
    co_return {};
  }
  const auto conflict = co_await file_system_.test_lock(file.handle, kReservation);
  if (conflict && !*conflict) co_return {};
  CO_RETURN_IF_ERROR(co_await undo_lock(file, lock));
  co_return conflict ? refuse_lock(file.id) : conflict.get_error();
}

Task<> FileLocks::release_unused_reservation(FileId file) {
  if (!files_.at(file).presence_locks.empty()) co_return;
  const std::optional<FileHandle> reservation = files_.extract(file).mapped().reservation;
  if (!reservation) co_return;
  // The next reservation has the same owner, so it must follow this release.
  const Credit lock = co_await reservation_mutex_.acquire(1);
  if (const Status status = co_await file_system_.close_file(*reservation); !status) {
    spdlog::warn("cannot release the reservation of inode {}: {}", file,
                 status.get_error().to_string());
  }
}

}  // namespace mayfly
