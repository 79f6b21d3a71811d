#include "frontend/fuse/inspection/writer_processes.h"

#include <csignal>

#include "base/executor.h"
#include "frontend/fuse/inspection/system_call.h"

namespace mayfly {

WriterProcesses::Handle* WriterProcesses::find_handle(FileHandle handle) {
  const auto found = handles_.find(handle);
  return found == handles_.end() ? nullptr : &found->second;
}

auto WriterProcesses::get_handles(FileId file) -> std::vector<Handle*> {
  std::vector<Handle*> handles;
  for (auto item = file_handles_.lower_bound({file, FileHandle()});
       item != file_handles_.end() && item->first == file; ++item) {
    handles.push_back(&handles_.at(item->second));
  }
  return handles;
}

void WriterProcesses::add_mapped_files(pid_t process, const ipc::MappedFileTable& table) {
  if (process != 0) sessions_[process] = {&table};
}

// After `execve`, the new session may precede the end of the old one.
auto WriterProcesses::find_session(pid_t process, const ipc::MappedFileTable* table)
    -> ClientSession* {
  const auto found = sessions_.find(process);
  return found != sessions_.end() && found->second.mapped_files == table ? &found->second : nullptr;
}

Task<> WriterProcesses::remove_mapped_files(pid_t process, const ipc::MappedFileTable& table) {
  for (const std::atomic<uint64_t>& entry : table.files) {
    const FileId file = {entry};
    if (find_session(process, &table) == nullptr) co_return;
    if (get_handles(file).empty()) continue;
    forget_unmapped_stores(file, process);
    const ThreadState state = co_await read_client_state(file, process);
    const ClientSession* const session = find_session(process, &table);
    if (is_killed(state) && session != nullptr && session->has_unsettled_mapping(file) &&
        !get_handles(file).empty()) {
      killed_clients_[{file, process}] = state;
    }
  }
  if (const ClientSession* const session = find_session(process, &table)) {
    if (session->mapper.use_count() == 1) mapper_probes_.erase(process);
    // The mappings of its children can outlive the session.
    if (table.inherited_file != 0) {
      for (auto& [id, handle] : handles_) {
        if (handle.opener == process && table.may_be_inherited(handle.file))
          handle.has_preloaded_opener = false;
      }
    }
    sessions_.erase(process);
  }
}

void WriterProcesses::ClientSession::add_unsettled_file(FileId file) {
  // This bounds the set by the table's size.
  if (unsettled_files.size() >= 2 * std::size(mapped_files->files))
    absl::erase_if(unsettled_files, [&](FileId other) { return !mapped_files->contains(other); });
  unsettled_files.insert(file);
}

void WriterProcesses::record_client_flush(FileId file, pid_t process, ThreadState state) {
  const auto found = sessions_.find(process);
  if (found == sessions_.end()) return;
  ClientSession& session = found->second;
  if (state >= ThreadState::kExited) {
    session.exit_state = state;
    session.unsettled_files.erase(file);
  } else if (session.mapped_files->contains(file)) {
    session.add_unsettled_file(file);
  }
}

/// Returns the state of `process` if its session reports a mapping of `file`, and no exit.
Task<ThreadState> WriterProcesses::read_client_state(FileId file, pid_t process) {
  const auto session = sessions_.find(process);
  if (session == sessions_.end() || !session->second.has_unsettled_mapping(file))
    co_return ThreadState::kUnknown;
  ThreadState state = session->second.exit_state;
  if (state != ThreadState::kUnknown) co_return state;
  std::shared_ptr<const MapperProbe> mapper = session->second.mapper;
  co_await RunUnlocked([&] {
    state = mapper ? mapper->read_mapper_state() : MapperProbe(process, false).read_mapper_state();
    // Before Linux 6.15 the signal is unknown by now.
    if (state == ThreadState::kUnknown && ::kill(process, 0) != 0 && errno == ESRCH)
      state = ThreadState::kCrashed;
  });
  co_return state;
}

/// Returns, once, a killed state if `process` has died while its session reported `file`.
Task<ThreadState> WriterProcesses::take_killed_client(FileId file, pid_t process) {
  const ThreadState state = co_await read_client_state(file, process);
  const auto ended = killed_clients_.extract({file, process});
  // The process may have unmapped the file, or begun a normal exit, before it ended.
  if (const auto session = sessions_.find(process); session != sessions_.end() &&
                                                    (is_killed(state) || ended) &&
                                                    session->second.has_unsettled_mapping(file)) {
    session->second.unsettled_files.erase(file);
    if (!ended) co_return state;
  }
  co_return ended ? ended.mapped() : ThreadState::kUnknown;
}

ThreadState WriterProcesses::take_ended_clients(FileId file) {
  ThreadState worst_state = ThreadState::kUnknown;
  for (auto client = killed_clients_.lower_bound({file, 0});
       client != killed_clients_.end() && client->first.first == file;
       client = killed_clients_.erase(client)) {
    worst_state = std::max(worst_state, client->second);
  }
  return worst_state;
}

bool WriterProcesses::has_reported_mapping(FileId file, pid_t process) const {
  const auto session = sessions_.find(process);
  return session != sessions_.end() && session->second.mapped_files->contains(file);
}

/// Returns the client that reports a mapping of `file`, unless another process may have one too.
std::optional<pid_t> WriterProcesses::find_only_mapper(FileId file) {
  std::optional<pid_t> mapper;
  for (const auto& [process, session] : sessions_) {
    if (session.mapped_files->contains(file) && std::exchange(mapper, process)) return std::nullopt;
  }
  const auto is_other_mapper = [&](const Handle* handle) {
    if (!handle->is_mappable || handle->opener == mapper) return false;
    const auto session = sessions_.find(handle->opener);
    if (session == sessions_.end()) return !handle->has_preloaded_opener;
    const ipc::MappedFileTable& table = *session->second.mapped_files;
    // A full table may omit mappings.
    return !table.contains(FileId{0}) || table.may_be_inherited(file);
  };
  return std::ranges::any_of(get_handles(file), is_other_mapper) ? std::nullopt : mapper;
}

std::vector<pid_t> WriterProcesses::list_storing_clients(FileId file) const {
  std::vector<pid_t> processes;
  for (auto client = storing_clients_.lower_bound({file, 0});
       client != storing_clients_.end() && client->first == file; ++client) {
    processes.push_back(client->second);
  }
  return processes;
}

void WriterProcesses::forget_storing_clients(FileId file) {
  for (const pid_t process : list_storing_clients(file)) storing_clients_.erase({file, process});
}

/// `munmap` sends no request, and a later mapping must not inherit the stores of an ended one.
void WriterProcesses::forget_unmapped_stores(FileId file, pid_t process) {
  const auto session = sessions_.find(process);
  if (session != sessions_.end() && !session->second.mapped_files->has_writeback(file))
    storing_clients_.erase({file, process});
}

Task<ThreadState> WriterProcesses::settle_mappers(FileHandle handle) {
  ThreadState worst_state = ThreadState::kUnknown;
  const Handle* const found = find_handle(handle);
  if (found == nullptr || !found->is_mappable) co_return worst_state;
  const FileId file = found->file;
  const pid_t opener = found->opener;
  const auto is_sibling = [&](const Handle* other) {
    return other != found && other->is_mappable && other->opener == opener;
  };
  for (const pid_t process : list_storing_clients(file)) forget_unmapped_stores(file, process);
  const bool settles_opener = std::ranges::none_of(get_handles(file), is_sibling) &&
                              !storing_clients_.contains({file, opener});
  for (const pid_t process : list_storing_clients(file)) {
    const ThreadState state = co_await take_killed_client(file, process);
    worst_state = std::max(worst_state, state);
    // The session may have ended, with a kill, after that probe.
    if (is_killed(state) ||
        (!has_reported_mapping(file, process) && !killed_clients_.contains({file, process})))
      storing_clients_.erase({file, process});
  }
  if (settles_opener) co_await take_killed_client(file, opener);
  co_return worst_state;
}

/// Returns false unless the session of `process` reports a mapping of the file of `handle`.
Task<bool> WriterProcesses::try_add_reported_mapper(FileHandle handle, pid_t process) {
  auto session = sessions_.find(process);
  if (session == sessions_.end() ||
      !session->second.mapped_files->contains(find_handle(handle)->file)) {
    co_return false;
  }
  if (session->second.mapper) {
    find_handle(handle)->mappers[process] = session->second.mapper;
    co_return true;
  }
  const ipc::MappedFileTable* const table = session->second.mapped_files;
  co_await add_mapper(handle, process);
  session = sessions_.find(process);
  if (session != sessions_.end() && session->second.mapped_files == table)
    session->second.mapper = find_handle(handle)->mappers[process];
  co_return true;
}

Task<> WriterProcesses::add_handle(KernelFile file, pid_t thread, bool has_preloaded_opener) {
  Handle handle{.file = file.id,
                .is_mappable = file.is_read_write,
                .has_preloaded_opener = has_preloaded_opener};
  handle.opener = co_await probe_.get_process_id(thread);
  co_await RunUnlocked([&] { handle.last_process_id = read_last_process_id(); });
  // Its data may be in a buffer when it dies.
  handle.writers[handle.opener] = {.is_open = false, .is_synced = true, .has_written = false};
  handles_[file.handle] = std::move(handle);
  file_handles_.emplace(file.id, file.handle);
}

void WriterProcesses::record_emptying(FileHandle handle) {
  record_write_of_opener(handle);
  if (Handle* const found = find_handle(handle)) found->is_unwritten = true;
}

ThreadState WriterProcesses::remove_handle(FileId file, FileHandle handle) {
  file_handles_.erase({file, handle});
  if (get_handles(file).empty()) {
    take_ended_clients(file);
    forget_storing_clients(file);
  }
  const auto removed = handles_.extract(handle);
  if (!removed) return ThreadState::kUnknown;
  for (auto& [process, mapper] : removed.mapped().mappers) {
    if (mapper.use_count() == 1) mapper_probes_.erase(process);
  }
  return removed.mapped().is_unwritten ? removed.mapped().holder_state : ThreadState::kUnknown;
}

void WriterProcesses::add_writer(FileHandle handle, pid_t process) {
  if (Handle* const found = find_handle(handle)) {
    found->writers[process == 0 ? found->opener : process] = {};
    found->is_unwritten = false;
  }
}

std::optional<FileHandle> WriterProcesses::find_only_handle(FileId file, pid_t process) const {
  std::optional<FileHandle> handle;
  for (auto item = file_handles_.lower_bound({file, FileHandle()});
       item != file_handles_.end() && item->first == file; ++item) {
    const pid_t opener = handles_.at(item->second).opener;
    if (opener == 0 || (opener == process && handle)) return std::nullopt;
    if (opener == process) handle = item->second;
  }
  return handle;
}

Task<> WriterProcesses::record_write(FileHandle handle, pid_t thread) {
  add_writer(handle, co_await probe_.get_process_id(thread));
}

void WriterProcesses::record_write_of_opener(FileHandle handle) { add_writer(handle, 0); }

void WriterProcesses::record_writeback(FileId file, FileHandle handle) {
  record_write_of_opener(handle);
  if (find_handle(handle) == nullptr) return;
  for (Handle* const other : get_handles(file)) {
    if (other->is_mappable) other->has_writeback = other->has_unsynced_writeback = true;
  }
  if (const std::optional<pid_t> process = find_only_mapper(file)) {
    ClientSession& session = sessions_.at(*process);
    storing_clients_.emplace(file, *process);
    session.mapped_files->written_back_entries |= session.mapped_files->find_entries(file);
    session.add_unsettled_file(file);
  }
}

bool WriterProcesses::has_writeback(FileHandle handle) {
  const Handle* const found = find_handle(handle);
  return found != nullptr && found->has_writeback;
}

void WriterProcesses::record_sync(FileId file) {
  for (Handle* const handle : get_handles(file)) {
    for (auto& [process, writer] : handle->writers) writer.is_synced = true;
    handle->is_unwritten = handle->has_unsynced_writeback = false;
  }
  forget_storing_clients(file);
}

auto WriterProcesses::record_flush(Handle& handle, pid_t process, ThreadState state) -> Flush {
  const auto writer = handle.writers.find(process);
  handle.has_opener_closed |= process == handle.opener;
  forget_unmapped_stores(handle.file, process);
  // Any holder may have stored into a mapping. But pools terminate their idle workers.
  bool is_writer = handle.has_unsynced_writeback && state == ThreadState::kCrashed;
  is_writer |= is_killed(state) && storing_clients_.contains({handle.file, process}) &&
               has_reported_mapping(handle.file, process);
  bool is_synced = !handle.has_unsynced_writeback;
  if (writer != handle.writers.end()) {
    is_writer = true;
    is_synced &= writer->second.is_synced;
    writer->second.is_open = false;
    if (state == ThreadState::kTerminated && is_synced && !writer->second.has_written)
      state = ThreadState::kExited;
    if (state >= ThreadState::kExited) handle.writers.erase(writer);
  }
  if (!is_writer) {
    handle.holder_state = std::max(handle.holder_state, state);
    const bool has_open_writer =
        std::ranges::any_of(handle.writers, [](const auto& item) { return item.second.is_open; });
    return {has_open_writer ? FlushCause::kNonWriter : FlushCause::kClose};
  }
  if (!is_killed(state)) return {};
  return {is_synced ? FlushCause::kKilledSyncedWriter : FlushCause::kKilledWriter, state};
}

Task<FileHolder> WriterProcesses::find_holder(const Handle& handle, pid_t process, pid_t thread) {
  if (inspector_ == nullptr || handle.opener == 0) co_return FileHolder::kUnknown;
  HolderSearch search{handle.file, mount_device_, handle.is_mappable,
                      thread,      {process},     handle.last_process_id};
  for (const auto& [other, writer] : handle.writers) {
    if (other != process) search.processes.push_back(other);
  }
  co_return co_await inspector_->try_query([search] { return find_file_holder(search); });
}

// The kernel releases a handle only after its flushes.
auto WriterProcesses::classify_flush(FileHandle handle, pid_t thread) -> Task<Flush> {
  if (find_handle(handle) == nullptr) co_return {};
  ThreadState state = co_await probe_.get_state(thread);
  const pid_t process = co_await probe_.get_process_id(thread);
  if (state == ThreadState::kUnknown) co_return {};
  record_client_flush(find_handle(handle)->file, process, state);
  // Every descendant of `program 2> log` holds the empty log, which was not emptied for it.
  if (state == ThreadState::kTerminated && find_handle(handle)->is_unwritten &&
      !find_handle(handle)->writers.contains(process)) {
    co_await RunUnlocked([&] {
      if (is_routine_termination(process, thread)) state = ThreadState::kExited;
    });
  }
  Flush flush = record_flush(*find_handle(handle), process, state);
  const bool is_running = state == ThreadState::kRunning;
  const bool may_keep_mapping = is_running && find_handle(handle)->is_mappable;
  if (may_keep_mapping && co_await try_add_reported_mapper(handle, process)) co_return flush;
  if (!find_handle(handle)->has_opener_closed) {
    // The close is not the last, so only the caller's mappings matter.
    if (!may_keep_mapping || inspector_ == nullptr) co_return flush;
    const HolderSearch search{find_handle(handle)->file, mount_device_, true, thread, {}, 0};
    const auto query = [search] { return has_own_mapping(search); };
    if (co_await inspector_->try_query(query)) co_await add_mapper(handle, process);
    co_return flush;
  }
  // Two processes in `execve` would wait for each other.
  if (state == ThreadState::kExecuting || (flush.cause != FlushCause::kClose && !may_keep_mapping))
    co_return flush;
  const FileHolder holder =
      co_await find_holder(*find_handle(handle), process, is_running ? thread : 0);
  if (holder == FileHolder::kCallerMapping || (holder == FileHolder::kUnknown && may_keep_mapping &&
                                               process == find_handle(handle)->opener)) {
    co_await add_mapper(handle, process);
  }
  // The death of the process for which the file was emptied is marked only at the release.
  const Handle& found = *find_handle(handle);
  if (flush.cause == FlushCause::kClose && holder == FileHolder::kNone &&
      !(found.is_unwritten && is_killed(found.holder_state))) {
    flush.cause = FlushCause::kLastClose;
  }
  co_return flush;
}

Task<> WriterProcesses::add_mapper(FileHandle handle, pid_t process) {
  std::shared_ptr<const MapperProbe> mapper = mapper_probes_[process].lock();
  bool is_forked = false;
  if (inspector_ != nullptr && (!mapper || mapper->is_forked())) {
    const std::optional<bool> has_executed =
        co_await inspector_->try_query([process] { return has_executed_program(process); });
    is_forked = has_executed == false;
    // A mapping of the new program needs a probe that the earlier `execve` does not end.
    if (mapper && (!is_forked || mapper->has_executed())) mapper.reset();
  }
  if (!mapper) {
    co_await RunUnlocked([&] { mapper = std::make_shared<MapperProbe>(process, is_forked); });
    if (is_forked) (co_await CurrentExecutor()).spawn(watch_forked_mapper(mapper));
  }
  mapper_probes_[process] = mapper;
  find_handle(handle)->mappers[process] = std::move(mapper);
}

/// A subprocess closes its descriptors just before `execve`, which causes no request.
Task<> WriterProcesses::watch_forked_mapper(std::weak_ptr<const MapperProbe> mapper) {
  constexpr Duration kMaxDelay = 10s;
  for (Duration delay = 1ms; delay < kMaxDelay; delay *= 2) {
    co_await sleep_for(delay);
    const std::shared_ptr<const MapperProbe> probe = mapper.lock();
    if (!probe || probe->has_executed()) co_return;
    const pid_t process = probe->get_process_id();
    if (co_await inspector_->try_query([process] { return has_executed_program(process); }) == true)
      probe->record_execve();
  }
}

Task<bool> WriterProcesses::is_writeback_awaited(FileId file) {
  if (inspector_ == nullptr) co_return false;
  absl::btree_set<pid_t> processes;
  for (const Handle* const handle : get_handles(file)) {
    for (const auto& [process, writer] : handle->writers) processes.insert(process);
    for (const auto& [process, mapper] : handle->mappers) processes.insert(process);
  }
  const HolderSearch search{file, mount_device_, true, 0, {processes.begin(), processes.end()}, 0};
  co_return co_await inspector_->try_query([search] { return has_writeback_waiter(search); });
}

Task<ThreadState> WriterProcesses::take_killed_mapper(FileId file) {
  // A process can have one probe from before its `execve`, and one from after it.
  absl::btree_set<std::pair<pid_t, std::shared_ptr<const MapperProbe>>> mappers;
  for (const Handle* const handle : get_handles(file))
    mappers.insert(handle->mappers.begin(), handle->mappers.end());
  absl::btree_set<pid_t> clients;
  for (const auto& [process, session] : sessions_) {
    if (session.has_unsettled_mapping(file)) clients.insert(process);
  }
  ThreadState worst_state = ThreadState::kUnknown;
  std::vector<pid_t> killed_processes;
  if (!mappers.empty()) {
    co_await RunUnlocked([&] {
      for (const auto& [process, mapper] : mappers) {
        const ThreadState state = mapper->read_mapper_state();
        worst_state = std::max(worst_state, state);
        if (is_killed(state)) killed_processes.push_back(process);
        if (state == ThreadState::kRunning) clients.erase(process);
      }
    });
  }
  for (const pid_t process : clients)
    worst_state = std::max(worst_state, co_await take_killed_client(file, process));
  worst_state = std::max(worst_state, take_ended_clients(file));
  for (const pid_t process : killed_processes) {
    mapper_probes_.erase(process);
    for (Handle* const handle : get_handles(file)) handle->mappers.erase(process);
  }
  co_return worst_state;
}

}  // namespace mayfly
