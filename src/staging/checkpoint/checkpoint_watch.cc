#include "staging/checkpoint/checkpoint_watch.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/planted_bug.h"
#include "base/task_group.h"
#include "staging/job/mount_handover.h"

namespace mayfly::staging {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kMinRetryDelay = 500us;
constexpr Duration kMaxRetryDelay = 50ms;
/// The leader announces the end of a clone to the node that has caused it, which need not poll.
constexpr Duration kMinClonePollDelay = 10ms;
/// A mutation in flight may depend on a delayed one, through a lock of the kernel.
constexpr Duration kDrainTimeout = 2s;
constexpr Duration kCallTimeout = 1s;
constexpr Duration kRelayTimeout = kDrainTimeout + kCallTimeout;
/// A marker's writer may need another change of the directory before it completes the marker.
constexpr Duration kOpenMarkerTimeout = 1s;
/// Only a round removes inodes from the table.
constexpr size_t kMaxAddedInodeCount = 100'000;
constexpr size_t kMaxUnclosedFileCount = 16'384;
/// A call waits for the running round, its own, and two repetitions, however long each takes.
constexpr uint64_t kMaxRenewedRoundCount = 4;

/// Returns a filter that excludes at least the last component of each path that `marker` excludes.
PathFilter make_name_filter(const PathFilter& marker) {
  PathFilter names;
  for (const PathFilter::Rule& rule : marker.rules) {
    std::string pattern = get_last_component(rule.pattern);
    if (const size_t index = pattern.rfind("**"); index != std::string::npos)
      pattern.erase(0, index + 1);
    names.rules.push_back({false, std::move(pattern)});
  }
  return names;
}

}  // namespace

Task<Result<std::vector<CutTrigger>>> CheckpointWatch::lock_directory(NodeId leader,
                                                                      LockDirectory request) {
  const uint64_t serial = request.round.serial;
  if (serial <= round_.serial) co_return Error{kConflict};
  round_.serial = serial;
  leader_ = leader;
  leader_lease_ = request.leader_lease;
  lock_expiry_ = environment_.executor.get_time() + environment_.io_timeout;
  marker_names_ = make_name_filter(request.marker);
  inodes_[kRootDirectory] = {{kRootDirectory, 0}, serial};
  has_declarations_ |= request.has_declarations && !is_bug_planted("declaration_dies_with_leader");
  has_drain_ended_ = false;
  may_have_unsaved_results_ = !request.result_paths.empty();
  results_.set_result_paths(std::move(request.result_paths));
  is_round_incomplete_ = true;
  CO_RETURN_IF_ERROR(co_await drain_mutations(serial));
  co_return list_triggers();
}

Task<Result<std::vector<CutTrigger>>> CheckpointWatch::complete_markers(uint64_t serial) {
  if (serial != round_.serial || !check_lock()) co_return Error{kConflict};
  exempting_serial_ = serial;
  for (auto& [key, marker] : started_markers_) {
    if (marker.serial == 0) marker.serial = serial;
  }
  lock_changed_.notify_all();
  const auto is_running = [](const auto& item) { return item.second.serial != 0; };
  const TimePoint deadline = environment_.executor.get_time() + kOpenMarkerTimeout;
  while (std::ranges::any_of(started_markers_, is_running) &&
         environment_.executor.get_time() < deadline) {
    co_await sleep_for(kMinRetryDelay);
  }
  if (exempting_serial_ == serial) exempting_serial_ = 0;
  CO_RETURN_IF_ERROR(co_await drain_mutations(serial));
  // The entry may exist, although its trigger does not.
  for (const auto& [key, marker] : started_markers_) {
    if (marker.serial != 0 && !key.second.empty()) co_return Error{kConflict};
  }
  co_return list_triggers();
}

std::vector<CutTrigger> CheckpointWatch::list_triggers() {
  using enum CutTrigger::Kind;
  const uint64_t serial = round_.serial;
  std::vector<CutTrigger> triggers;
  if (!started_markers_.empty()) triggers.push_back({{}, kStart});
  if (has_overtaken_round_) triggers.push_back({{}, kOvertake});
  for (const auto& [file, is_overtaken] : early_reads_) {
    if (is_overtaken) triggers.push_back({file, kOvertake});
  }
  for (const auto& [key, marker] : started_markers_) {
    if (marker.is_flushed) triggers.push_back({key.first, kFlushedMarker, marker.serial != serial});
  }
  listed_calls_.clear();
  for (PendingTrigger& pending : triggers_) {
    if (pending.outcome || pending.is_abandoned()) continue;
    if (pending.call) listed_calls_.push_back(pending.call);
    pending.trigger.is_repeated |= pending.serial != 0 && pending.serial != serial;
    pending.serial = serial;
    triggers.push_back(pending.trigger);
  }
  return triggers;
}

/// A call that has begun before the round, and lasts beyond its scan, includes the cut's instant.
Task<Status> CheckpointWatch::confirm_callers() {
  if (is_bug_planted("declaration_outlives_caller")) co_return {};
  const std::vector<std::shared_ptr<PolledCall>> calls = listed_calls_;
  co_return co_await run_concurrently(calls.size(), calls.size(),
                                      [&](size_t index) -> Task<Status> {
                                        if (co_await calls[index]->confirm_caller()) co_return {};
                                        co_return Error{kConflict};
                                      });
}

Task<Result<std::vector<FileId>>> CheckpointWatch::confirm_lock(ConfirmLock request,
                                                                OpenHandles& handles) {
  const auto needs_check = [this](FileId file) {
    const WatchedInode* inode = find_inode(file);
    return inode != nullptr && inode->needs_close_check;
  };
  absl::flat_hash_set<FileId> marker_files(request.marker_files.begin(),
                                           request.marker_files.end());
  TaskGroup confirmation(environment_.executor);
  confirmation.spawn(confirm_callers());
  std::vector<FileId> files =
      co_await handles.find_unclosed_files(needs_check, std::move(marker_files));
  CO_RETURN_IF_ERROR(co_await confirmation.join());
  if (request.round.serial != round_.serial || !check_lock()) co_return Error{kConflict};
  if (files.size() > kMaxUnclosedFileCount) files = {FileId()};
  co_return files;
}

Task<Status> CheckpointWatch::watch_inodes(WatchInodes request) {
  if (request.round.serial != round_.serial || !check_lock()) co_return Error{kConflict};
  scanned_serial_ = round_.serial;
  watch_version_ = environment_.executor.get_random();
  for (const WatchedInode& inode : request.inodes) inodes_[inode.id] = {inode, round_.serial};
  const std::vector<NodeId> nodes = std::exchange(request.relayed_nodes, {});
  const CallOptions options{.deadline = environment_.executor.get_time() + kRelayTimeout};
  CO_RETURN_IF_ERROR(co_await run_concurrently(nodes.size(), nodes.size(), [&](size_t index) {
    return environment_.endpoint.call(nodes[index], request, options);
  }));
  co_return co_await drain_mutations(request.round.serial);
}

void CheckpointWatch::renew_lock(uint64_t serial) {
  if (serial != round_.serial || !check_lock() || is_bug_planted("lock_ignores_progress")) return;
  renewal_time_ = environment_.executor.get_time();
  lock_expiry_ = renewal_time_ + environment_.io_timeout;
  if (std::exchange(renewed_serial_, serial) != serial) ++renewed_round_count_;
}

auto CheckpointWatch::start_round_timeout() const -> RoundTimeout {
  return {environment_.executor.get_time() + environment_.io_timeout,
          renewed_round_count_ + kMaxRenewedRoundCount};
}

bool CheckpointWatch::has_expired(RoundTimeout& timeout) const {
  if (renewed_round_count_ <= timeout.max_renewed_round_count)
    timeout.deadline = std::max(timeout.deadline, renewal_time_ + environment_.io_timeout);
  return environment_.executor.get_time() >= timeout.deadline;
}

Task<Status> CheckpointWatch::drain_mutations(uint64_t serial) {
  const TimePoint deadline = environment_.executor.get_time() + kDrainTimeout;
  while (serial == round_.serial && check_lock() && environment_.executor.get_time() < deadline) {
    if (std::ranges::none_of(mutations_, std::bind_front(&CheckpointWatch::covers_mutation, this)))
      co_return {};
    co_await sleep_for(kMinRetryDelay);
  }
  co_return Error{kConflict};
}

void CheckpointWatch::unlock_directory(const UnlockDirectory& request) {
  using enum UnlockDirectory::Outcome;
  const uint64_t serial = request.round.serial;
  if (serial < round_.serial) return;
  round_.serial = serial;
  lock_expiry_.reset();
  for (PendingTrigger& pending : triggers_) {
    const bool is_served =
        request.outcome == kLast || (request.outcome != kRepeat && pending.serial == serial);
    if (is_served && !pending.outcome) pending.outcome = request.outcome;
  }
  if (request.outcome == kLast) {
    inodes_.clear();
    has_drain_ended_ = true;
    may_have_unsaved_results_ = false;
  }
  if (request.outcome == kComplete) {
    absl::erase_if(inodes_, [&](const auto& item) { return item.second.serial != serial; });
  }
  if (request.outcome != kRepeat) {
    is_round_incomplete_ = has_overtaken_round_ = false;
    std::erase_if(started_markers_, [&](const auto& item) {
      return item.second.serial != 0 || request.outcome == kLast;
    });
    std::erase_if(early_reads_, [this](const auto& item) {
      const WatchedInode* inode = find_inode(item.first);
      return item.second || inode == nullptr || !inode->is_unsynced;
    });
  }
  lock_changed_.notify_all();
}

void CheckpointWatch::add_replica_part(ReplicateCut request) {
  const uint64_t serial = request.round.serial;
  if (serial <= replica_.serial || serial < partial_serial_) return;
  if (std::exchange(partial_serial_, serial) != serial) clear_table(environment_, partial_entries_);
  for (auto& [path, entry] : request.entries) partial_entries_[std::move(path)] = entry;
  if (partial_entries_.size() != request.entry_count) return;
  replica_ = {serial, request.directory_mode,
              share_snapshot(environment_, std::exchange(partial_entries_, {})),
              std::move(request.first_passes)};
  record_saved_results(saved_results_);
}

void CheckpointWatch::record_saved_results(ReplicateSavedResults request) {
  if (replica_.serial <= request.round.serial && replica_.first_passes.empty())
    replica_.first_passes = request.first_passes;
  if (request.round.serial > saved_results_.round.serial) saved_results_ = std::move(request);
}

void CheckpointWatch::revoke_replicas(uint64_t serial) {
  if (replica_.serial <= serial) replica_ = {.serial = serial, .is_revoked = true};
}

const WatchedInode* CheckpointWatch::find_inode(FileId id) const {
  const auto found = inodes_.find(id);
  return found == inodes_.end() ? nullptr : &found->second.state;
}

bool CheckpointWatch::covers_target(MutationTarget target) const {
  const WatchedInode* inode = find_inode(target.inode);
  if (inode == nullptr) return false;
  const size_t depth = inode->depth.value_or(components_.size());
  return depth >= components_.size() || target.name == components_[depth];
}

void CheckpointWatch::add_entry(MutationTarget entry, FileId file, FileType type) {
  if (type == FileType::kDirectory) results_.record_directory(entry.inode, entry.name, file);
  if (!covers_target(entry)) return;
  const uint32_t parent_depth = find_inode(entry.inode)->depth.value_or(0);
  const auto [position, is_new] = inodes_.try_emplace(file, Inode{{file}, round_.serial});
  WatchedInode& inode = position->second.state;
  if (type == FileType::kDirectory) {
    inode.depth = std::min<uint32_t>(parent_depth + 1, components_.size());
  } else {
    inode.is_marker = inode.is_marker || marker_names_.is_excluded(entry.name, false);
  }
  if (is_new && ++added_inode_count_ % kMaxAddedInodeCount == 0) request_round();
}

bool CheckpointWatch::is_leader_alive() const {
  return environment_.membership.get_view().get_lease_id(leader_) == leader_lease_;
}

bool CheckpointWatch::check_lock() {
  if (lock_expiry_ && (environment_.executor.get_time() >= *lock_expiry_ || !is_leader_alive() ||
                       !is_node_available(environment_.membership))) {
    lock_expiry_.reset();
  }
  return lock_expiry_.has_value();
}

bool CheckpointWatch::is_exempt(const WatchedMutation& mutation) const {
  return std::ranges::any_of(std::array{mutation.target, mutation.source}, [this](auto target) {
    const auto found = started_markers_.find(make_key(target));
    return found != started_markers_.end() && found->second.serial != 0;
  });
}

bool CheckpointWatch::is_locked_out(const WatchedMutation& mutation) {
  return check_lock() && !(exempting_serial_ == round_.serial && is_exempt(mutation));
}

void CheckpointWatch::record_mutation(const WatchedMutation& mutation, uint64_t offset) {
  if (!is_round_incomplete_ && early_reads_.empty()) return;
  const bool may_replace_data = offset != UINT64_MAX || !mutation.target.name.empty();
  if (!may_replace_data || !covers_mutation(mutation) || is_exempt(mutation)) return;
  has_overtaken_round_ = is_round_incomplete_;
  for (auto& [file, is_overtaken] : early_reads_) is_overtaken |= file != mutation.target.inode;
}

void CheckpointWatch::record_early_read(FileId file) {
  const WatchedInode* inode = find_inode(file);
  if (inode != nullptr && inode->is_marker) early_reads_.try_emplace(file, false);
}

Task<> CheckpointWatch::start_marker(MutationTarget target, bool is_directory) {
  if (marker_names_.rules.empty() || !covers_target(target)) co_return;
  const bool may_be_marker = target.name.empty()
                                 ? find_inode(target.inode)->is_marker
                                 : is_directory || marker_names_.is_excluded(target.name, false);
  if (!may_be_marker || is_bug_planted("marker_precedes_lock")) co_return;
  const Executor& executor = environment_.executor;
  RoundTimeout timeout = start_round_timeout();
  const TargetKey key = make_key(target);
  started_markers_[key].is_flushed = false;
  while (covers_target(target) && started_markers_[key].serial == 0 && !has_expired(timeout) &&
         !environment_.membership.is_sole_survivor()) {
    if (!check_lock()) request_round();
    co_await lock_changed_.wait(executor.get_time() + kPollInterval);
  }
  // Without a leader, the call proceeds as after a failed round.
  const auto found = started_markers_.find(key);
  if (found == started_markers_.end() || found->second.serial != 0) co_return;
  found->second.serial = round_.serial;
  is_round_incomplete_ = true;
}

void CheckpointWatch::transfer_marker(MutationTarget target, std::optional<FileId> file) {
  if (started_markers_.empty()) return;
  const auto marker = started_markers_.extract(make_key(target));
  if (marker && file) started_markers_[make_key({*file})] = marker.mapped();
}

bool CheckpointWatch::admits_mutation(const WatchedMutation& mutation, uint64_t offset) {
  if (!covers_mutation(mutation)) return true;
  if (is_locked_out(mutation) && !is_bug_planted("cut_ignores_lock")) return false;
  const WatchedInode* inode = find_inode(mutation.target.inode);
  return inode == nullptr || offset >= inode->protected_size || !is_leader_alive() ||
         is_bug_planted("cut_ignores_overwrites");
}

Task<Status> CheckpointWatch::wait_for_admission(const WatchedMutation& mutation) {
  const FileId file = mutation.target.inode;
  const Executor& executor = environment_.executor;
  if (is_locked_out(mutation)) {
    co_await lock_changed_.wait(executor.get_time() + kPollInterval);
    co_return {};
  }
  if (++overwrite_counts_[file] == 1) unrequested_files_.insert(file);
  const absl::Cleanup remove_waiter = [&] {
    if (--overwrite_counts_[file] != 0) return;
    overwrite_counts_.erase(file);
    unrequested_files_.erase(file);
    if (overwrite_counts_.empty()) overwrites_changed_.notify_all();
  };
  overwrites_changed_.notify_all();
  if (!std::exchange(is_polling_leader_, true)) environment_.executor.spawn(poll_preserved_files());
  const TimePoint start_time = executor.get_time();
  while (is_overwrite_protected(file) && is_leader_alive() && !is_locked_out(mutation)) {
    CO_RETURN_IF_ERROR(
        check_leader_timeout(std::max(start_time, leader_reply_time_) + environment_.io_timeout));
    co_await files_preserved_.wait(executor.get_time() + kPollInterval);
  }
  co_return {};
}

bool CheckpointWatch::is_overwrite_protected(FileId file) const {
  const WatchedInode* inode = find_inode(file);
  return inode != nullptr && inode->protected_size != 0;
}

/// The node has one request in flight, so a busy leader gets larger batches.
Task<> CheckpointWatch::poll_preserved_files() {
  const Executor& executor = environment_.executor;
  Duration delay = kMinClonePollDelay;
  for (TimePoint poll_time = executor.get_time() + delay; !overwrite_counts_.empty();) {
    // The leader has no cut for the sizes of a running round yet.
    if (scanned_serial_ == round_.serial && check_lock()) {
      co_await lock_changed_.wait(executor.get_time() + kPollInterval);
      continue;
    }
    if (executor.get_time() >= poll_time) {
      for (const auto& [file, count] : overwrite_counts_) unrequested_files_.insert(file);
      delay = std::min(2 * delay, kMaxRetryDelay);
      poll_time = executor.get_time() + delay;
    } else if (unrequested_files_.empty()) {
      co_await overwrites_changed_.wait(poll_time);
      continue;
    }
    const PreserveFiles request{
        round_.store_path, watch_version_, {unrequested_files_.begin(), unrequested_files_.end()}};
    unrequested_files_.clear();
    const Result<std::vector<FileId>> files = co_await environment_.endpoint.call(
        leader_, request, {.deadline = executor.get_time() + kCallTimeout});
    if (files) record_preserved_files(request.watch_version, *files);
  }
  is_polling_leader_ = false;
}

void CheckpointWatch::record_preserved_files(uint64_t watch_version,
                                             const std::vector<FileId>& files) {
  leader_reply_time_ = environment_.executor.get_time();
  // The answer does not cover the cut of a later round.
  if (watch_version != watch_version_ || files.empty()) return;
  for (const FileId file : files) {
    if (const auto found = inodes_.find(file); found != inodes_.end())
      found->second.state.protected_size = 0;
  }
  files_preserved_.notify_all();
}

Status CheckpointWatch::check_leader_timeout(TimePoint deadline) const {
  if (environment_.membership.is_sole_survivor()) return Error{EROFS};
  if (environment_.executor.get_time() < deadline) return {};
  return make_error(EIO, "the daemon that saves the checkpoint {:?} does not answer",
                    round_.store_path);
}

Task<uint64_t> CheckpointWatch::query_creation_serial(std::vector<uint64_t> entry_keys) {
  const FindCreationSerial request{round_.store_path, std::move(entry_keys)};
  const std::vector<NodeId> nodes = get_participants(environment_);
  const CallOptions options{.deadline = environment_.executor.get_time() + kCallTimeout};
  uint64_t serial = 0;
  std::ignore =
      co_await run_concurrently(nodes.size(), nodes.size(), [&](size_t index) -> Task<Status> {
        // A missing reply only makes the removal wait.
        const Result<uint64_t> reply =
            co_await environment_.endpoint.call(nodes[index], request, options);
        if (reply) serial = std::max(serial, *reply);
        co_return {};
      });
  co_return serial;
}

Task<Status> CheckpointWatch::wait_for_saved_results(MutationTarget entry) {
  const WatchedInode* parent = find_inode(entry.inode);
  if (!may_have_unsaved_results_ || (parent != nullptr && parent->depth == components_.size()) ||
      is_bug_planted("removal_precedes_precopy")) {
    co_return {};
  }
  // The markers of later rounds do not precede this removal.
  PreserveResults request{round_};
  FileSystem& file_system = environment_.file_system;
  const std::string name(entry.name);
  std::vector<uint64_t> keys = co_await results_.list_entry_keys(entry.inode, name);
  if (keys.empty()) co_return {};
  Result<Attributes> file = co_await file_system.look_up_for_opening(entry.inode, name);
  CO_RETURN_IF_ERROR(file);
  keys.push_back(ResultTracker::make_entry_key(entry.inode, name, file->id));
  request.creation_serial = results_.find_creation_serial(keys);
  if (request.creation_serial >= request.last_round.serial) co_return {};
  if (file->type == FileType::kRegular && file->sync_count == 0) {
    file = co_await file_system.collect_attributes(file->id);
    if (file && file->sync_count == 0) co_return {};
  }
  const Executor& executor = environment_.executor;
  TimePoint deadline = executor.get_time() + environment_.io_timeout;
  for (Duration delay = kMinRetryDelay; may_have_unsaved_results_;
       delay = std::min(2 * delay, kMaxRetryDelay)) {
    CO_RETURN_IF_ERROR(check_leader_timeout(deadline));
    co_await sleep_for(delay);
    // The successor of a dead leader begins with a round.
    if (!is_leader_alive()) continue;
    const Result<bool> is_saved = co_await environment_.endpoint.call(
        leader_, request, {.deadline = executor.get_time() + kCallTimeout});
    if (!is_saved) continue;
    deadline = executor.get_time() + environment_.io_timeout;
    if (*is_saved) {
      if (request.creation_serial == 0 && request.last_round.serial == round_.serial)
        may_have_unsaved_results_ = false;
      break;
    }
    if (!std::exchange(request.is_waiting, true))
      request.creation_serial = co_await query_creation_serial(keys);
  }
  co_return {};
}

Task<> CheckpointWatch::complete_marker(CutTrigger trigger) {
  PendingTrigger pending;
  if (const auto started = started_markers_.find(make_key({trigger.file}));
      started != started_markers_.end() && started->second.serial != 0) {
    StartedMarker& marker = started->second;
    // The lock preserves the state until a duplicate of the descriptor writes or is released.
    if (trigger.kind == CutTrigger::Kind::kFlushedMarker) {
      marker.is_flushed = true;
      if (exempting_serial_ == round_.serial && check_lock()) co_return;
    } else if (marker.is_flushed) {
      trigger.kind = CutTrigger::Kind::kMarker;
    }
    if (trigger.kind != CutTrigger::Kind::kRelease) {
      const bool is_collected = exempting_serial_ == round_.serial;
      if (is_collected) pending.serial = round_.serial;
      trigger.is_repeated = !is_collected || marker.serial != round_.serial;
      started_markers_.erase(started);
    }
  }
  const WatchedInode* inode = find_inode(trigger.file);
  if (inode == nullptr || marker_names_.rules.empty()) co_return;
  if ((!inode->is_marker && !inode->depth) || trigger.kind == CutTrigger::Kind::kRelease) co_return;
  pending.trigger = trigger;
  if (const Status status = co_await wait_for_round(pending); !status)
    spdlog::warn("a generation is skipped: {}", status.get_error().to_string());
}

Task<Status> CheckpointWatch::declare_instant(std::shared_ptr<PolledCall> call) {
  using enum UnlockDirectory::Outcome;
  PendingTrigger pending;
  pending.trigger.kind = CutTrigger::Kind::kDeclaration;
  pending.call = std::move(call);
  if (has_drain_ended_) pending.outcome = kLast;
  CO_RETURN_IF_ERROR(co_await wait_for_round(pending));
  if (pending.outcome == kComplete) co_return {};
  if (pending.outcome == kLast)
    co_return make_error(ESRCH, "the checkpoint {:?} is no longer saved", round_.store_path);
  co_return make_error(EIO, "the checkpoint {:?} cannot be scanned; `mayfly run` names the cause",
                       round_.store_path);
}

Task<Status> CheckpointWatch::wait_for_round(PendingTrigger& pending) {
  const Executor& executor = environment_.executor;
  RoundTimeout timeout = start_round_timeout();
  triggers_.push_back(pending);
  while (!pending.outcome) {
    if (pending.is_abandoned())
      co_return Error{EAGAIN, "the daemon has missed the command's polls"};
    const bool is_overdue = has_expired(timeout);
    // A round that knows of the trigger can succeed only while this node has its lock.
    if (pending.serial != round_.serial || !check_lock()) {
      if (is_overdue) {
        co_return make_error(EIO,
                             "no daemon has scanned the checkpoint {:?} within the I/O timeout",
                             round_.store_path);
      }
      request_round();
    }
    co_await lock_changed_.wait(executor.get_time() + kPollInterval);
  }
  co_return {};
}

void CheckpointWatch::request_round() { environment_.endpoint.send(leader_, RequestRound{round_}); }

CheckpointWatches::CheckpointWatches(const StagingEnvironment& environment)
    : environment_(environment) {
  Endpoint& endpoint = environment.endpoint;
  endpoint.handle_calls<LockDirectory>([this](CallContext& context, LockDirectory request) {
    CheckpointWatch& watch = get_watch(request.round.store_path);
    return watch.lock_directory(context.sender, std::move(request));
  });
  endpoint.handle_calls<CompleteMarkers>([this](CallContext&, const CompleteMarkers& request) {
    return get_watch(request.round.store_path).complete_markers(request.round.serial);
  });
  endpoint.handle_calls<WatchInodes>([this](CallContext&, WatchInodes request) {
    CheckpointWatch& watch = get_watch(request.round.store_path);
    return watch.watch_inodes(std::move(request));
  });
  endpoint.handle_messages<RenewLock>([this](NodeId, const RenewLock& message) {
    get_watch(message.round.store_path).renew_lock(message.round.serial);
  });
  endpoint.handle_calls<ConfirmLock>([this](CallContext&, ConfirmLock request) {
    CheckpointWatch& watch = get_watch(request.round.store_path);
    return watch.confirm_lock(std::move(request), open_handles_);
  });
  endpoint.handle_calls<UnlockDirectory>(
      [this](CallContext&, UnlockDirectory request) -> Task<Status> {
        get_watch(request.round.store_path).unlock_directory(request);
        co_return {};
      });
  endpoint.handle_calls<ReplicateCut>([this](CallContext&, ReplicateCut request) -> Task<Status> {
    CheckpointWatch& watch = get_watch(request.round.store_path);
    watch.add_replica_part(std::move(request));
    co_return {};
  });
  endpoint.handle_calls<ReplicateSavedResults>(
      [this](CallContext&, ReplicateSavedResults request) -> Task<Status> {
        CheckpointWatch& watch = get_watch(request.round.store_path);
        watch.record_saved_results(std::move(request));
        co_return {};
      });
  endpoint.handle_calls<RevokeCuts>([this](CallContext&, RevokeCuts request) -> Task<Status> {
    get_watch(request.round.store_path).revoke_replicas(request.round.serial);
    co_return {};
  });
  endpoint.handle_messages<RequestRound>([this](NodeId, const RequestRound& request) {
    if (CutListener* listener = listeners_[request.last_round.store_path])
      listener->request_round(request);
  });
  endpoint.handle_calls<PreserveFiles>(
      [this](CallContext& context, PreserveFiles request) -> Task<Result<std::vector<FileId>>> {
        CutListener* listener = listeners_[request.store_path];
        if (listener == nullptr) co_return request.files;
        co_return listener->preserve_files(context.sender, request);
      });
  endpoint.handle_messages<AnnouncePreservedFiles>(
      [this](NodeId, const AnnouncePreservedFiles& message) {
        get_watch(message.store_path).record_preserved_files(message.watch_version, message.files);
      });
  endpoint.handle_calls<PreserveResults>(
      [this](CallContext&, PreserveResults request) -> Task<Result<bool>> {
        CutListener* listener = listeners_[request.last_round.store_path];
        const bool is_preserved = listener == nullptr || listener->preserve_results(request);
        co_return is_preserved;
      });
  endpoint.handle_calls<FindCreationSerial>([this](CallContext&, FindCreationSerial request)
                                                -> Task<Result<uint64_t>> {
    co_return get_watch(request.store_path).get_results().find_creation_serial(request.entry_keys);
  });
}

CheckpointWatch& CheckpointWatches::get_watch(const std::string& store_path) {
  return watches_.try_emplace(store_path, environment_, store_path, mutations_).first->second;
}

Task<Status> CheckpointWatches::admit_mutation(WatchedMutation& mutation, uint64_t offset) {
  for (auto next = watches_.begin(); next != watches_.end();) {
    CheckpointWatch& watch = next++->second;
    if (watch.admits_mutation(mutation, offset)) continue;
    CO_RETURN_IF_ERROR(co_await watch.wait_for_admission(mutation));
    next = watches_.begin();
  }
  for (auto& [path, watch] : watches_) watch.record_mutation(mutation, offset);
  mutations_.push_back(mutation);
  co_return {};
}

}  // namespace mayfly::staging
