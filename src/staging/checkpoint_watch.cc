#include "staging/checkpoint_watch.h"

#include <spdlog/spdlog.h>

#include "base/planted_bug.h"

namespace mayfly::staging {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kMinRetryDelay = 500us;
constexpr Duration kMaxRetryDelay = 50ms;
/// A mutation in flight may depend on a delayed one, through a lock of the kernel.
constexpr Duration kDrainTimeout = 2s;
constexpr Duration kCallTimeout = 1s;
/// Only a round removes inodes from the table.
constexpr size_t kMaxAddedInodeCount = 100'000;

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
  has_reported_removal_ = false;
  CO_RETURN_IF_ERROR(co_await drain_mutations(serial));
  std::vector<CutTrigger> triggers;
  for (PendingTrigger& pending : triggers_) {
    if (pending.is_served) continue;
    pending.serial = serial;
    triggers.push_back(pending.trigger);
  }
  co_return triggers;
}

Task<Status> CheckpointWatch::watch_inodes(WatchInodes request) {
  if (request.round.serial != round_.serial || !check_lock()) co_return Error{kConflict};
  for (const WatchedInode& inode : request.inodes) inodes_[inode.id] = {inode, round_.serial};
  co_return co_await drain_mutations(request.round.serial);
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
    pending.is_served |=
        request.outcome == kLast || (request.outcome != kRepeat && pending.serial == serial);
  }
  if (request.outcome == kLast) inodes_.clear();
  if (request.outcome == kComplete) {
    absl::erase_if(inodes_, [&](const auto& item) { return item.second.serial != serial; });
  }
  unlocked_.notify_all();
}

void CheckpointWatch::add_replica_part(ReplicateCut request) {
  const uint64_t serial = request.round.serial;
  if (serial <= replica_.serial || serial < partial_replica_.serial) return;
  if (serial != partial_replica_.serial) partial_replica_ = {serial, request.directory_mode};
  for (auto& [path, entry] : request.entries) partial_replica_.entries[std::move(path)] = entry;
  if (partial_replica_.entries.size() == request.entry_count)
    replica_ = std::exchange(partial_replica_, {});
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
  if (!covers_target(entry)) return;
  const uint32_t parent_depth = find_inode(entry.inode)->depth.value_or(0);
  const auto [position, is_new] = inodes_.try_emplace(file, Inode{{file}, round_.serial});
  WatchedInode& inode = position->second.state;
  if (type == FileType::kDirectory) {
    inode.depth = std::min<uint32_t>(parent_depth + 1, components_.size());
  } else {
    inode.is_marker = inode.is_marker || marker_names_.is_excluded(entry.name, false);
  }
  if (is_new && ++added_inode_count_ % kMaxAddedInodeCount == 0) request_round(false);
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

bool CheckpointWatch::admits_mutation(const WatchedMutation& mutation, uint64_t offset) {
  if (!covers_mutation(mutation)) return true;
  if (check_lock() && !is_bug_planted("cut_ignores_lock")) return false;
  const WatchedInode* inode = find_inode(mutation.target.inode);
  return inode == nullptr || offset >= inode->protected_size || !is_leader_alive() ||
         is_bug_planted("cut_ignores_overwrites");
}

Task<Status> CheckpointWatch::wait_for_admission(FileId file) {
  const Executor& executor = environment_.executor;
  if (check_lock()) {
    co_await unlocked_.wait(executor.get_time() + kPollInterval);
    co_return {};
  }
  const uint64_t serial = round_.serial;
  TimePoint deadline = executor.get_time() + environment_.io_timeout;
  for (Duration delay = kMinRetryDelay; is_leader_alive();
       delay = std::min(2 * delay, kMaxRetryDelay)) {
    if (environment_.membership.is_sole_survivor()) co_return Error{EROFS};
    if (executor.get_time() >= deadline) {
      co_return make_error(EIO, "the daemon that saves the checkpoint {:?} does not answer",
                           round_.store_path);
    }
    const PreserveFile request{round_.store_path, file};
    const Result<bool> is_preserved = co_await environment_.endpoint.call(
        leader_, request, {.deadline = executor.get_time() + kCallTimeout});
    // The answer does not cover the cut of a later round.
    if (serial != round_.serial) break;
    if (is_preserved && *is_preserved) {
      if (const auto found = inodes_.find(file); found != inodes_.end())
        found->second.state.protected_size = 0;
      break;
    }
    if (is_preserved) deadline = executor.get_time() + environment_.io_timeout;
    co_await sleep_for(delay);
  }
  co_return {};
}

Task<> CheckpointWatch::announce_change(MutationTarget target) {
  if (!marker_names_.rules.empty() || !covers_target(target) || !is_leader_alive()) co_return;
  const AnnounceChange request{round_.store_path, target.inode, std::string(target.name)};
  // After a failure, the leader's scans order the change.
  std::ignore = co_await environment_.endpoint.call(
      leader_, request, {.deadline = environment_.executor.get_time() + kCallTimeout});
}

Task<> CheckpointWatch::wait_for_round(CutTrigger trigger) {
  const WatchedInode* inode = find_inode(trigger.file);
  if (inode == nullptr || marker_names_.rules.empty()) co_return;
  if (!inode->is_marker && !inode->depth) trigger.kind = CutTrigger::Kind::kClose;
  if (trigger.kind == CutTrigger::Kind::kClose && !inode->is_awaited) co_return;
  const Executor& executor = environment_.executor;
  const TimePoint deadline = executor.get_time() + environment_.io_timeout;
  PendingTrigger pending;
  pending.trigger = trigger;
  triggers_.push_back(pending);
  while (!pending.is_served) {
    if (pending.serial != round_.serial || !check_lock()) {
      if (executor.get_time() >= deadline) {
        spdlog::warn(
            "checkpoint {:?}: a generation is skipped, because no daemon has scanned it within the "
            "I/O timeout",
            round_.store_path);
        co_return;
      }
      request_round(false);
    }
    co_await unlocked_.wait(executor.get_time() + kPollInterval);
  }
}

void CheckpointWatch::record_removal(MutationTarget entry) {
  if (marker_names_.rules.empty() || !covers_target(entry)) return;
  if (!std::exchange(has_reported_removal_, true)) request_round(true);
}

void CheckpointWatch::request_round(bool follows_removal) {
  environment_.endpoint.send(leader_, RequestRound{round_, follows_removal});
}

CheckpointWatches::CheckpointWatches(const StagingEnvironment& environment)
    : environment_(environment) {
  Endpoint& endpoint = environment.endpoint;
  endpoint.handle_calls<LockDirectory>([this](CallContext& context, LockDirectory request) {
    CheckpointWatch& watch = get_watch(request.round.store_path);
    return watch.lock_directory(context.sender, std::move(request));
  });
  endpoint.handle_calls<WatchInodes>([this](CallContext&, WatchInodes request) {
    CheckpointWatch& watch = get_watch(request.round.store_path);
    return watch.watch_inodes(std::move(request));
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
  endpoint.handle_messages<RequestRound>([this](NodeId, const RequestRound& request) {
    if (CutListener* listener = listeners_[request.last_round.store_path])
      listener->request_round(request);
  });
  endpoint.handle_calls<PreserveFile>(
      [this](CallContext&, PreserveFile request) -> Task<Result<bool>> {
        CutListener* listener = listeners_[request.store_path];
        const bool is_preserved = listener == nullptr || listener->preserve_file(request.file);
        co_return is_preserved;
      });
  endpoint.handle_calls<AnnounceChange>(
      [this](CallContext&, AnnounceChange request) -> Task<Status> {
        if (CutListener* listener = listeners_[request.store_path])
          listener->record_change(request);
        co_return {};
      });
}

CheckpointWatch& CheckpointWatches::get_watch(const std::string& store_path) {
  return watches_.try_emplace(store_path, environment_, store_path, mutations_).first->second;
}

Task<Status> CheckpointWatches::admit_mutation(WatchedMutation& mutation, uint64_t offset) {
  for (auto next = watches_.begin(); next != watches_.end();) {
    CheckpointWatch& watch = next++->second;
    if (watch.admits_mutation(mutation, offset)) continue;
    CO_RETURN_IF_ERROR(co_await watch.wait_for_admission(mutation.target.inode));
    next = watches_.begin();
  }
  mutations_.push_back(mutation);
  co_return {};
}

}  // namespace mayfly::staging
