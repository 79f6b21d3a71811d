#pragma once

#include "fs/api/locality_options.h"
#include "fs/cache/arrived_chunks.h"
#include "fs/cache/file_cache.h"
#include "fs/cache/first_read_estimate.h"
#include "fs/cache/listing_cache.h"
#include "fs/cache/user_registry.h"
#include "fs/imports/import_prefetcher.h"
#include "fs/io/release_reporter.h"
#include "fs/io/transfer_memory.h"
#include "fs/locks/lock_deadlocks.h"
#include "fs/locks/survivor_locks.h"
#include "fs/namespace/attribute_readahead.h"
#include "metadata/locks/lock_queues.h"
#include "replication/requests/request_coalescer.h"
#include "replication/requests/shard_client.h"
#include "replication/space/local_space.h"

namespace mayfly {

class BlockCache;
class ImportSource;
class Prefetcher;
class TransferMonitor;
struct Importer;

/// The parts of a node that the file operations use.
///
/// Each operation is written as one attempt under one lease id, its `RequestScope`. An attempt that
/// fails with kLeaseEnded or kConflict has had no effect, and `retry_operation` starts another.
struct Client {
  const NodeContext& node;
  ShardClient& shards;
  FileCache& cache;
  BlockCache& blocks;
  LocalSpace& space;
  LocalityOptions locality;
  TransferMemory memory{node.membership, node.budget.client_bytes};
  RequestCoalescer coalescer{node};
  ClientMemory client_memory{node, space};
  ListingCache listings{node, client_memory};
  AttributeReadahead attribute_readahead{*this};
  const Importer* importer = nullptr;  ///< Is set, with `import_source`, before any import begins.
  ImportSource* import_source = nullptr;
  ArrivedChunks arrived_chunks;
  ImportPrefetcher import_prefetcher;
  Prefetcher* prefetcher = nullptr;       ///< Is set before the first operation.
  TransferMonitor* transfers = nullptr;   ///< Likewise.
  std::vector<FileId> unreported_damage;  ///< See `mark_damaged`.
  LockQueues lock_queues;
  SurvivorLocks survivor_locks{node, shards, cache};
  LockWait::Table lock_waits;
  UserRegistry users{*this};
  FirstReadEstimate first_reads;
  /// The files that may have unconfirmed or revoked locks. See fs/locks/lock_fence.h.
  absl::btree_map<FileId, const FileState*> files_with_stale_locks;
  LeaseId last_lease = node.membership.get_lease_id();  ///< As of the previous view.
  uint64_t handle_count = 0;
  AnnouncementQueue announcements;
  ReleaseReporter releases{node};
  uint64_t modification_count = 0;  ///< See `SyncTracker`.
  uint32_t local_range_count = 0;
  /// So many reads wait for a busy disk before one tries the backup's again. See `read_chunks`.
  uint32_t undiverted_read_count = 0;
  uint32_t directory_publisher_count = 0;
  uint64_t last_change_id = 0;
  absl::flat_hash_set<uint64_t> awaited_changes;  ///< See `IsChangeAwaited`.
};

/// When an operation gives up.
struct RetryLimits {
  Deadline deadline;
  std::optional<LeaseId> required_lease;
};

/// Awaits `attempt(RequestScope) -> Task<Result<T>>` until it has a final result.
template <typename Attempt>
std::invoke_result_t<Attempt, RequestScope> retry_operation(const NodeContext& node,
                                                            RetryLimits limits, Attempt attempt) {
  Backoff backoff(node);
  for (bool is_first = true;; is_first = false) {
    const LeaseId lease = node.membership.get_lease_id();
    if (limits.required_lease.value_or(lease) != lease) co_return Error{kLeaseEnded};
    auto result =
        co_await attempt(RequestScope{lease, limits.deadline, limits.deadline.is_finite()});
    const bool is_final = result.get_code() != kLeaseEnded && result.get_code() != kConflict;
    if (is_final || limits.deadline.has_passed()) co_return result;
    if (!is_first) co_await backoff.wait();
  }
}

/// Runs `task` to its end in the background, and waits for it until `deadline`.
Task<Status> run_detached(Task<Status> task, Deadline deadline);

/// As `run_detached`, but does not wait for a store that has become read-only either.
Task<Status> run_detached_mutation(Client& client, Task<Status> task, Deadline deadline);

/// Makes one attempt of `request`, a `RenameEntry` or `LinkFile`, with `send_request`. That has no
/// deadline, because its guards of the directories must last until the outcome is known.
template <typename Request>
Task<Status> run_awaited_change(
    Client& client, Task<Status> (*send_request)(Client&, Request, PathLeaseFlag, RequestScope),
    Request request, PathLeaseFlag was_path_leased, RequestScope scope) {
  request.change_id = ++client.last_change_id;
  client.awaited_changes.insert(request.change_id);
  const Status status =
      co_await run_detached_mutation(client,
                                     send_request(client, request, std::move(was_path_leased),
                                                  {.lease = scope.lease, .is_refusable = true}),
                                     scope.deadline);
  client.awaited_changes.erase(request.change_id);
  co_return status;
}

/// Adapts a task whose failure needs no handling for `Executor::spawn`.
Task<> discard_status(Task<Status> task);

/// Asks the primary for the inode of `file`, and for a hold.
Task<Status> fetch_inode(Client& client, FileState& file, SizeSource size_source,
                         RequestScope scope);

/// As `fetch_inode`, but also if `file` is delegated. `file` must have a reader in `UserRegistry`.
Task<Status> fetch_reader_grant(Client& client, FileState& file, RequestScope scope);

/// Returns current attributes: without a message if `file` is delegated. See `is_following`.
Task<Result<Attributes>> get_current_attributes(Client& client, FileState& file,
                                                RequestScope scope);

/// As `get_current_attributes`, but see `FileSystem::measure_attributes`.
Task<Result<Attributes>> get_measured_attributes(Client& client, FileState& file,
                                                 RequestScope scope);

/// As `get_current_attributes`, but the size may lack other nodes' unflushed writes.
Task<Result<Attributes>> get_published_attributes(Client& client, FileState& file,
                                                  RequestScope scope);

/// Returns whether this node writes `file` under `Hold::kShared`.
bool has_shared_registration(const Client& client, const FileState& file);

/// As `get_current_attributes`, but see `FileSystem::get_attributes_for_opening`.
Task<Result<Attributes>> get_opening_attributes(Client& client, FileState& file,
                                                RequestScope scope);

/// Makes sure that the inode is neither truncated nor freed without a recall to this node.
Task<Status> hold_file(Client& client, FileState& file, RequestScope scope,
                       SizeSource size_source = SizeSource::kInode);

}  // namespace mayfly
