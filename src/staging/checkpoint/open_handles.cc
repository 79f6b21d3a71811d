#include "staging/checkpoint/open_handles.h"

#include "base/planted_bug.h"
#include "metadata/files/mount_updates.h"

namespace mayfly::staging {
namespace {

/// The kernel queues the RELEASE before the last `close` returns, and does not wait for it.
constexpr Duration kReleaseTimeout = 1s;
/// Is below the leader's timeout for `ConfirmLock`.
constexpr Duration kWritebackTimeout = 2s;
constexpr Duration kMinPollDelay = 100us;
constexpr Duration kMaxPollDelay = 20ms;

}  // namespace

OpenHandles::Handle* OpenHandles::find_handle(FileHandle handle) {
  const auto found = handles_.find(handle);
  return found == handles_.end() ? nullptr : &found->second;
}

void OpenHandles::begin_write(FileHandle handle, bool is_writeback) {
  Handle* const found = find_handle(handle);
  if (found == nullptr) return;
  found->release_deadline = TimePoint::min();
  if (is_buffered(is_writeback)) ++found->buffered_write_count;
}

void OpenHandles::end_write(FileHandle handle, bool is_writeback, bool has_stored_data) {
  Handle* const found = find_handle(handle);
  if (found == nullptr) return;
  if (is_buffered(is_writeback)) --found->buffered_write_count;
  if (found->state != State::kWritten)
    found->state = has_stored_data ? State::kWritten : State::kUnwritten;
}

void OpenHandles::record_flush(FileHandle handle) {
  Handle* const found = find_handle(handle);
  if (found == nullptr) return;
  found->release_deadline = environment_.executor.get_time() + kReleaseTimeout;
  if (found->state == State::kWritten && is_bug_planted("cut_trusts_close_of_duplicate"))
    found->state = State::kClosed;
}

void OpenHandles::record_last_close(FileHandle handle) {
  if (Handle* const found = find_handle(handle)) found->state = State::kClosed;
}

void OpenHandles::record_sync(FileHandle handle) {
  if (Handle* const found = find_handle(handle)) found->state = State::kSynced;
}

void OpenHandles::record_file_sync(FileId file) {
  for (auto& [id, handle] : handles_) {
    if (handle.file == file && handle.state == State::kWritten) handle.state = State::kSynced;
  }
}

bool OpenHandles::has_unsynced_writes(FileId file) const {
  return std::ranges::any_of(handles_, [&](const auto& item) {
    return item.second.file == file && item.second.state == State::kWritten;
  });
}

Task<> OpenHandles::write_back_mappings(FileId file, bool may_be_inode_locked,
                                        std::shared_ptr<FileSet> pending_files) {
  const UpdateMount request{{.file = file, .may_be_inode_locked = may_be_inode_locked},
                            environment_.membership.get_lease_id()};
  const CallOptions options{.deadline = environment_.executor.get_time() + kWritebackTimeout};
  Endpoint& endpoint = environment_.endpoint;
  if (co_await endpoint.call(endpoint.get_self(), request, options)) pending_files->erase(file);
}

// The writeback of a changed page is delayed too, so it shows as a buffered write.
Task<std::vector<FileId>> OpenHandles::find_unclosed_files(std::function<bool(FileId)> is_selected,
                                                           FileSet marker_files) {
  Executor& executor = environment_.executor;
  const TimePoint deadline = executor.get_time() + kWritebackTimeout;
  FileSet checked_files;
  const auto pending_files = std::make_shared<FileSet>();
  for (Duration delay = kMinPollDelay;; delay = std::min(2 * delay, kMaxPollDelay)) {
    std::set<FileId> unclosed_files;
    std::set<FileId> undecided_files;
    for (const auto& [id, handle] : handles_) {
      const FileId file = handle.file;
      if (!is_selected(file)) continue;
      const bool is_marker = marker_files.contains(file);
      if (handle.buffered_write_count > 0 && !is_bug_planted("cut_ignores_buffered_writes")) {
        unclosed_files.insert(file);
      } else if (handle.state == State::kSynced) {
        if (checked_files.insert(file).second) {
          pending_files->insert(file);
          executor.spawn(write_back_mappings(file, is_marker, pending_files));
        }
        if (pending_files->contains(file)) undecided_files.insert(file);
      } else if (handle.state == State::kWritten ||
                 (handle.state == State::kUnwritten && !is_marker)) {
        const bool awaits_release = executor.get_time() < handle.release_deadline;
        (awaits_release ? undecided_files : unclosed_files).insert(file);
      }
    }
    if (std::ranges::includes(unclosed_files, undecided_files) || executor.get_time() >= deadline) {
      unclosed_files.merge(undecided_files);
      co_return std::vector(unclosed_files.begin(), unclosed_files.end());
    }
    co_await sleep_for(delay);
  }
}

}  // namespace mayfly::staging
