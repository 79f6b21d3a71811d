#include "fuse/writer_processes.h"

#include "base/executor.h"

namespace mayfly {

WriterProcesses::Handle* WriterProcesses::find_handle(FileHandle handle) {
  const auto found = handles_.find(handle);
  return found == handles_.end() ? nullptr : &found->second;
}

Task<> WriterProcesses::add_handle(FileId file, FileHandle handle, pid_t thread) {
  const pid_t opener = co_await probe_.get_process_id(thread);
  handles_[handle] = {.opener = opener};
  file_handles_.emplace(file, handle);
}

void WriterProcesses::record_emptying(FileHandle handle) {
  record_write_of_opener(handle);
  if (Handle* const found = find_handle(handle)) found->is_unwritten = true;
}

ThreadState WriterProcesses::remove_handle(FileId file, FileHandle handle) {
  mappers_.erase({file, handle});
  file_handles_.erase({file, handle});
  const auto removed = handles_.extract(handle);
  return removed && removed.mapped().is_unwritten ? removed.mapped().holder_state
                                                  : ThreadState::kUnknown;
}

void WriterProcesses::add_writer(FileHandle handle, pid_t process) {
  if (Handle* const found = find_handle(handle)) {
    found->writers[process == 0 ? found->opener : process] = {};
    found->is_unwritten = false;
  }
}

Task<> WriterProcesses::record_write(FileHandle handle, pid_t thread) {
  add_writer(handle, co_await probe_.get_process_id(thread));
}

void WriterProcesses::record_write_of_opener(FileHandle handle) { add_writer(handle, 0); }

void WriterProcesses::record_sync(FileId file) {
  for (auto item = file_handles_.lower_bound({file, FileHandle()});
       item != file_handles_.end() && item->first == file; ++item) {
    Handle& handle = handles_.at(item->second);
    for (auto& [process, writer] : handle.writers) writer.is_synced = true;
    handle.is_unwritten = false;
  }
}

auto WriterProcesses::classify_flush(FileHandle handle, pid_t thread) -> Task<Flush> {
  Handle* found = find_handle(handle);
  if (found == nullptr || found->writers.empty()) co_return {};
  const ThreadState state = co_await probe_.get_state(thread);
  const pid_t process = co_await probe_.get_process_id(thread);
  if (state == ThreadState::kUnknown) co_return {};
  found = find_handle(handle);  // The kernel releases a handle only after its flushes.
  const auto writer = found->writers.find(process);
  if (writer == found->writers.end()) {
    found->holder_state = std::max(found->holder_state, state);
    const bool has_open_writer =
        std::ranges::any_of(found->writers, [](const auto& item) { return item.second.is_open; });
    co_return {has_open_writer ? FlushCause::kNonWriter : FlushCause::kClose};
  }
  const bool is_synced = writer->second.is_synced;
  writer->second.is_open = false;
  if (state != ThreadState::kRunning) found->writers.erase(writer);
  const bool is_first_close =
      !std::exchange(found->was_closed, true) && process == found->opener && !found->is_unwritten;
  if (!is_killed(state))
    co_return {is_first_close ? FlushCause::kFirstCloseOfOpener : FlushCause::kClose};
  co_return {is_synced ? FlushCause::kKilledSyncedWriter : FlushCause::kKilledWriter, state};
}

void WriterProcesses::record_mappable_flush(FileId file, FileHandle handle) {
  if (const Handle* const found = find_handle(handle)) mappers_[{file, handle}] = found->opener;
}

Task<ThreadState> WriterProcesses::take_killed_mapper(FileId file) {
  std::vector<std::pair<FileHandle, pid_t>> candidates;
  for (auto mapper = mappers_.lower_bound({file, FileHandle()});
       mapper != mappers_.end() && mapper->first.first == file; ++mapper) {
    candidates.emplace_back(mapper->first.second, mapper->second);
  }
  ThreadState worst_state = ThreadState::kUnknown;
  if (candidates.empty()) co_return worst_state;
  co_await RunUnlocked([&] {
    std::erase_if(candidates, [&](const auto& item) {
      const ThreadState state = read_mapper_state(item.second);
      worst_state = std::max(worst_state, state);
      return !is_killed(state);
    });
  });
  for (const auto& [handle, process] : candidates) mappers_.erase({file, handle});
  co_return worst_state;
}

}  // namespace mayfly
