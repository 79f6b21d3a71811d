#include "fuse/writer_processes.h"

namespace mayfly {

WriterProcesses::Handle* WriterProcesses::find_handle(FileHandle handle) {
  const auto found = handles_.find(handle);
  return found == handles_.end() ? nullptr : &found->second;
}

Task<> WriterProcesses::add_handle(FileHandle handle, pid_t thread) {
  const pid_t opener = co_await probe_.get_process_id(thread);
  handles_[handle] = {.opener = opener};
}

void WriterProcesses::record_emptying(FileHandle handle) {
  record_write_of_opener(handle);
  if (Handle* const found = find_handle(handle)) found->is_unwritten = true;
}

bool WriterProcesses::remove_handle(FileHandle handle) {
  const auto removed = handles_.extract(handle);
  return removed && removed.mapped().is_unwritten && removed.mapped().has_killed_holder;
}

void WriterProcesses::add_writer(FileHandle handle, pid_t process) {
  if (Handle* const found = find_handle(handle)) {
    found->writers[process == 0 ? found->opener : process] = true;
    found->is_unwritten = false;
  }
}

Task<> WriterProcesses::record_write(FileHandle handle, pid_t thread) {
  add_writer(handle, co_await probe_.get_process_id(thread));
}

void WriterProcesses::record_write_of_opener(FileHandle handle) { add_writer(handle, 0); }

void WriterProcesses::record_sync(FileHandle handle) {
  Handle* const found = find_handle(handle);
  if (found == nullptr) return;
  for (const auto& [process, is_active] : found->writers) found->synced_writers.insert(process);
  *found = {.opener = found->opener, .synced_writers = std::move(found->synced_writers)};
}

auto WriterProcesses::classify_flush(FileHandle handle, pid_t thread) -> Task<FlushCause> {
  Handle* found = find_handle(handle);
  if (found == nullptr || (found->writers.empty() && found->synced_writers.empty()))
    co_return FlushCause::kClose;
  const ThreadState state = co_await probe_.get_state(thread);
  const pid_t process = co_await probe_.get_process_id(thread);
  if (state == ThreadState::kUnknown) co_return FlushCause::kClose;
  found = find_handle(handle);  // The kernel releases a handle only after its flushes.
  const bool is_killed = state == ThreadState::kKilled;
  const auto writer = found->writers.find(process);
  const bool has_synced =
      state != ThreadState::kRunning && found->synced_writers.erase(process) > 0;
  if (writer == found->writers.end()) {
    if (is_killed && has_synced) co_return FlushCause::kKilledSyncedWriter;
    found->has_killed_holder |= is_killed;
    const bool has_active_writer =
        std::ranges::any_of(found->writers, [](const auto& item) { return item.second; });
    co_return has_active_writer ? FlushCause::kNonWriter : FlushCause::kClose;
  }
  writer->second = false;
  if (state != ThreadState::kRunning) found->writers.erase(writer);
  co_return is_killed ? FlushCause::kKilledWriter : FlushCause::kClose;
}

}  // namespace mayfly
