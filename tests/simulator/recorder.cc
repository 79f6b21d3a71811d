#include "simulator/recorder.h"

#include <spdlog/spdlog.h>

#include "fs/io/append_call.h"
#include "fs/namespace/sorted_listing.h"

namespace mayfly {
namespace {

using checker::Operation;
using enum checker::OperationKind;

Task<> prefetch_directory(Client& client, FileId directory, uint64_t max_file_size) {
  constexpr uint32_t kMaxEntryCount = 256;
  std::ignore = co_await list_sorted_entries(
      client, directory, "", kMaxEntryCount,
      {client.node.membership.get_lease_id(), client.shards.make_deadline(5s), true},
      {kMaxEntryCount, max_file_size});
}

Status store_attributes(Operation& operation, const Result<Attributes>& attributes) {
  RETURN_IF_ERROR(attributes);
  operation.attributes = *attributes;
  if (operation.is_on_entry()) operation.file = attributes->id;
  MAYFLY_CHECK(operation.file == attributes->id);
  return {};
}

Allocation make_allocation(const Operation& operation) {
  if (operation.data.empty()) return {operation.offset - 1, 1};
  return {.offset = operation.offset, .length = operation.data.size(), .erases_data = true};
}

void trace_operation(const Operation& operation) {
  if (spdlog::should_log(spdlog::level::info)) spdlog::info("{}", operation.to_string());
}

}  // namespace

Task<const Operation*> Recorder::execute_operation(Operation request) {
  Operation& operation = history_.operations.emplace_back(std::move(request));
  operation.node = node_.get_id();
  operation.incarnation = node_.get_incarnation();
  if (operation.opener) operation.file = operation.opener->file;
  operation.start = take_instant();
  trace_operation(operation);
  // The operations of a session come from two processes.
  const int process_id = operation.session == 0
                             ? 0
                             : 2 * operation.session + static_cast<int>(operation.start.tick % 2);
  const Status status = co_await call_file_system(operation).bind_process(
      {process_id, [](int id) { return id / 2; }});
  if (status.get_code() == EIO) spdlog::info("EIO: {}", status.get_error().to_string());
  if (status.get_code() == ENOSPC) {
    const StoreUsage usage = node_.get_store_usage();
    spdlog::info("ENOSPC: this node uses {} of {} bytes, and {} of {} for metadata",
                 usage.used.total_bytes, usage.capacity.total_bytes, usage.used.metadata_bytes,
                 usage.capacity.metadata_bytes);
  }
  operation.error = status.get_code();
  operation.end = take_instant();
  trace_operation(operation);
  co_return &operation;
}

checker::Instant Recorder::take_instant() {
  const Membership& membership = node_.get_membership();
  checker::Instant instant{history_.next_tick++,          simulation_.get_time(),
                           node_.get_view().get_epoch(),  history_.latest_epoch,
                           membership.is_sole_survivor(), node_.get_executor().get_wall_time_ns()};
  if (!instant.is_sole_survivor) return instant;
  for (NodeId peer; peer.value < node_.get_view().get_node_count(); ++peer.value) {
    if (membership.has_exited(peer)) instant.exited_peers.insert(peer);
  }
  return instant;
}

Task<Status> Recorder::call_file_system(Operation& operation) {
  FileSystem& files = node_.get_file_system();
  const FileId directory = operation.entry.directory;
  const std::string name{operation.entry.name};
  const FileId file = operation.file;
  const OpenOptions options{operation.is_writable, operation.truncates, operation.is_exclusive,
                            operation.ignores_size};
  const auto store = std::bind_front(store_attributes, std::ref(operation));
  switch (operation.kind) {
    case kLookUp:
      if (operation.ignores_size)
        co_return store(co_await files.look_up_for_opening(directory, name));
      // The preload library uses the first method for `stat`, and the second for `open`.
      if (operation.start.tick % 4 < 2) co_return store(co_await files.look_up(directory, name));
      co_return store(co_await files.look_up_for_reading(directory, name));
    case kCreate:
      co_return store_handle(
          operation, co_await files.create_file(directory, name, checker::kInitialMode, options));
    case kMakeDirectory:
      co_return store(co_await files.make_directory(directory, name, 0755));
    case kMakeSymlink:
      co_return store(co_await files.make_symlink(directory, name, operation.data));
    case kMakeLink:
      co_return store(co_await files.make_link(directory, name, file));
    case kUnlink:
      co_return co_await files.unlink_file(directory, name);
    case kRemoveDirectory:
      co_return co_await files.remove_directory(directory, name);
    case kRename:
      co_return co_await files.rename_entry(directory, name, operation.new_entry.directory,
                                            {operation.new_entry.name}, !operation.is_exclusive);
    case kList:
      co_return co_await list_directory(operation);
    case kOpen:
      co_return store_handle(operation, co_await files.open_file(file, options));
    case kStat:
      co_return store(co_await files.get_attributes(file));
    case kCollectAttributes:
      co_return store(co_await files.collect_attributes(file));
    case kChmod:
      co_return store(co_await files.set_attributes(file, {.mode = operation.mode}));
    case kSetMtime:
      co_return store(co_await files.set_attributes(file, {.mtime_ns = operation.offset}));
    case kTruncate:
      co_return store(co_await files.set_attributes(file, {.size = operation.offset}));
    case kReadSymlink: {
      CO_ASSIGN_OR_RETURN(operation.data, co_await files.read_symlink(file));
      co_return {};
    }
    default:
      co_return co_await call_on_handle(operation);
  }
}

Task<Status> Recorder::call_on_handle(Operation& operation) {
  FileSystem& files = node_.get_file_system();
  const FileHandle handle = handles_.at(operation.opener->start.tick);
  const auto bytes = std::as_bytes(std::span(operation.data));
  switch (operation.kind) {
    case kRead: {
      CO_ASSIGN_OR_RETURN(const ReadResult result,
                          co_await files.read_file(handle, operation.offset, operation.length));
      MAYFLY_CHECK(result.length <= operation.length);
      operation.data.resize(result.length);
      copy_blocks(result.blocks, operation.offset,
                  std::as_writable_bytes(std::span(operation.data)));
      co_return {};
    }
    case kWrite:
      if (operation.is_allocation)
        co_return co_await files.allocate_range(handle, make_allocation(operation));
      // As the mount does for a write that may be at the end of the file.
      if (operation.start.tick % 2 == 0) {
        const Status status = co_await files.write_file_if(handle, operation.offset, bytes, {});
        if (status.get_code() != ECANCELED && status.get_code() != EALREADY) co_return status;
      }
      co_return co_await files.write_file(handle, operation.offset, bytes);
    case kAppend: {
      const auto call = std::make_shared<AppendCall>();
      if (operation.start.tick % 2 == 0) files.set_append_call(handle, call);
      const Result<uint64_t> offset = co_await files.append_file(handle, bytes);
      call->mark_ended();
      CO_ASSIGN_OR_RETURN(operation.offset, offset);
      co_return {};
    }
    case kLock:
    case kUnlock:
      co_return co_await set_lock(operation, handle);
    case kFlush:
      // The checks treat an fsync and the close of a duplicate alike.
      if (operation.start.tick % 2 == 0) co_return co_await files.sync_file(handle);
      // The handle stays in use, as after a wrong guess of the mount.
      if (operation.start.tick % 4 == 1) co_return co_await files.flush_last_descriptor(handle);
      co_return co_await files.flush_file(handle);
    default:
      MAYFLY_CHECK(operation.kind == kClose);
      co_return co_await files.close_file(handle);
  }
}

Task<Status> Recorder::set_lock(Operation& operation, FileHandle handle) {
  operation.lock.owner.id = handle.value;
  std::stop_token wait;
  if (operation.lock_timeout > 0s) {
    std::stop_source interruption;
    wait = interruption.get_token();
    Executor& executor = node_.get_executor();
    executor.start_timer(executor.get_time() + operation.lock_timeout,
                         [interruption] { interruption.request_stop(); });
  }
  return node_.get_file_system().set_lock(handle, operation.lock, wait);
}

Task<Status> Recorder::list_directory(Operation& operation) {
  if (const uint64_t choice = operation.start.tick % 3; choice != 0) {
    // Later operations use the delegations and the data that this brings.
    Client& client = node_.get_stack().get_client();
    client.node.executor.spawn(prefetch_directory(client, operation.file, choice == 1 ? 0 : kMiB));
  }
  // Other listings of the node replace the page while a slow one is within it.
  const bool is_slow = operation.start.tick % 4 == 0;
  DirectoryCursor cursor{.directory = operation.file, .max_bytes = is_slow ? 1 : SIZE_MAX};
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await node_.get_file_system().read_directory(cursor));
    if (page.empty()) co_return {};
    operation.entries.insert(operation.entries.end(), page.begin(), page.end());
    if (is_slow) co_await sleep_for(1ms);
  }
}

Status Recorder::store_handle(Operation& operation, const Result<OpenedFile>& opened) {
  RETURN_IF_ERROR(opened);
  handles_[operation.start.tick] = opened->handle;
  return store_attributes(operation, opened->attributes);
}

}  // namespace mayfly
