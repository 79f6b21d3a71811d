#include "metadata/namespace/directory_times.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "base/task_group.h"
#include "metadata/files/inodes.h"

namespace mayfly {
namespace {

/// Limits the flushes of a shard to 5,000 a second while many nodes change and list a directory.
constexpr Duration kFlushPace = 200us;
constexpr size_t kMaxUnpacedWriterCount = 8;

/// Gives `directory` times that no node has shown yet, unless all that they add are `changes`,
/// whose sender has shown them since it made them.
void apply_entry_changes(Inode& directory, const EntryChanges& changes) {
  directory.mtime_ns = directory.ctime_ns =
      directory.ctime_ns == changes.base_ctime_ns || is_bug_planted("earlier_clock_hides_change")
          ? std::max(changes.time_ns, directory.ctime_ns)
          : std::max(changes.time_ns, directory.ctime_ns) + kDirectoryTimeStepNs;
}

Task<Status> flush_entry_writers(MetadataShard& shard, FileId directory, size_t writer_count) {
  const NodeContext& context = shard.get_context();
  if (writer_count > kMaxUnpacedWriterCount) {
    const TimePoint now = context.executor.get_time();
    const TimePoint start_time = std::max(now, shard.get_next_flush_time());
    shard.get_next_flush_time() = start_time + writer_count * kFlushPace;
    if (start_time > now) co_await sleep_for(start_time - now);
  }
  CO_ASSIGN_OR_RETURN(const Inode inode, shard.load_inode(directory));
  const auto flush_writer = [&](size_t index) -> Task<Status> {
    const LeasedNode writer = inode.entry_writers[index].node;
    if (!context.is_lease_current(writer.node, writer.lease)) co_return {};
    const Status status = co_await context.endpoint.call(writer.node, FlushEntryChanges{directory});
    co_return status ? status : Error{kConflict, status.get_error().to_string()};
  };
  co_return co_await run_concurrently(inode.entry_writers.size(), kCallConcurrency, flush_writer);
}

}  // namespace

Task<Result<InodeState>> serve_request(MetadataOperation operation,
                                       const PublishEntryChanges& request) {
  CO_ASSIGN_OR_RETURN(Inode inode, operation.shard.load_inode(request.directory));
  if (inode.type != FileType::kDirectory) co_return Error{ENOTDIR};
  if (request.changes && (request.changes->generation == inode.generation ||
                          is_bug_planted("old_entry_changes_published"))) {
    apply_entry_changes(inode, *request.changes);
  }
  if (request.removes_writer) {
    std::erase_if(inode.entry_writers, [&](const EntryWriter& writer) {
      return writer.node == operation.get_sender() &&
             writer.request_serial < operation.get_request_id().serial;
    });
  }
  Mutation mutation;
  put_inode(mutation, request.directory, inode);
  co_return operation.attempt.submit_with_reply(std::move(mutation),
                                                make_inode_state(request.directory, inode));
}

Task<Status> collect_entry_changes(MetadataShard& shard, FileId directory) {
  CO_ASSIGN_OR_RETURN(const Inode inode, shard.load_inode(directory));
  if (inode.entry_writers.empty()) co_return {};
  co_return co_await shard.get_coalescer().share_request(
      RequestCoalescer::make_key<FlushEntryChanges>(directory), {},
      [&] { return flush_entry_writers(shard, directory, inode.entry_writers.size()); });
}

void add_entry_writer(Inode& directory, const RequestId& request) {
  const LeasedNode node{request.node, request.lease};
  const auto writer = std::ranges::find(directory.entry_writers, node, &EntryWriter::node);
  if (writer == directory.entry_writers.end()) {
    directory.entry_writers.push_back({node, request.serial});
  } else {
    writer->request_serial = std::max(writer->request_serial, request.serial);
  }
}

Status remove_evicted_entry_writers(MetadataShard& shard, FileId file, Inode& directory) {
  const NodeContext& context = shard.get_context();
  const auto is_evicted = [&](const EntryWriter& writer) {
    return !context.is_lease_current(writer.node.node, writer.node.lease);
  };
  if (std::erase_if(directory.entry_writers, is_evicted) == 0) return {};
  if (!is_bug_planted("evicted_entry_changes_lost")) {
    directory.mtime_ns = directory.ctime_ns =
        get_next_directory_time(directory.ctime_ns, context.executor.get_wall_time_ns());
  }
  Mutation mutation;
  put_inode(mutation, file, directory);
  return shard.get_primary().submit_mutation(std::move(mutation));
}

void begin_times_generation(Inode& directory) {
  ++directory.generation;
  directory.entry_writers.clear();
}

}  // namespace mayfly
