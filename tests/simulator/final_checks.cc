#include "simulator/final_checks.h"

#include <algorithm>

#include "metadata/protocol/import_records.h"
#include "simulator/recorder.h"

namespace mayfly {
namespace {

using checker::History;
using checker::Operation;
using enum checker::OperationKind;

constexpr Duration kReclaimTimeout = 30s;

/// An empty copy holds its counters, the root directory and the retry state of each node.
constexpr uint64_t kIdleMetadataPerCopyAndNode = 2 * kKiB;

/// Reads the whole tree through one node. It continues after an error.
class TreeWalk {
 public:
  TreeWalk(SimulatedCluster& cluster, NodeId node, History& history)
      : node_(cluster.get_node(node)),
        history_(history),
        recorder_(cluster.get_simulation(), node_, history) {
    execute_operation({.kind = kStat, .file = kRootDirectory});
    read_directory(kRootDirectory);
  }

  /// Returns the first failure of any operation so far.
  const Status& get_status() const { return status_; }

  Status compare_with(const TreeWalk& other) const {
    const auto [left, right] = std::ranges::mismatch(results_, other.results_, have_equal_results);
    if (left == results_.end() && right == other.results_.end()) return {};
    return make_error(EINVAL, "final state: nodes disagree: {} and {}", (*left)->to_string(),
                      (*right)->to_string());
  }

  /// An inode that exists outside the tree is a detached directory or a leak.
  Status check_unreachable_inodes() {
    std::set<FileId> files;
    for (const Operation& operation : history_.operations) {
      if (operation.attributes) files.insert(operation.file);
    }
    files.erase(kRootDirectory);
    for (const Operation* lookup : lookups_) files.erase(lookup->file);
    for (const FileId file : files) {
      const auto* stat = node_.run_task(recorder_.execute_operation({.kind = kStat, .file = file}));
      if (stat->error != ESTALE) {
        return make_error(EINVAL, "final state: unreachable inode exists: {}", stat->to_string());
      }
    }
    return {};
  }

  Status check_no_writers_or_locks() {
    for (const Operation* lookup : lookups_) {
      if (lookup->attributes->type != FileType::kRegular) continue;
      const Operation& stat = execute_operation({.kind = kCollectAttributes, .file = lookup->file});
      const Operation& opener = execute_operation({.kind = kOpen, .file = lookup->file});
      RETURN_IF_ERROR(status_);
      if (stat.attributes->has_writer) record_failure("closed file has a writer", stat);
      for (const LockKind kind : {LockKind::kPosix, LockKind::kFlock}) {
        execute_operation(
            {.kind = kLock, .opener = &opener, .lock = {{kind}, {LockType::kExclusive}}});
      }
      execute_operation({.kind = kClose, .opener = &opener});
    }
    return status_;
  }

  void delete_tree() {
    for (; !lookups_.empty(); lookups_.pop_back()) {
      const Operation& lookup = *lookups_.back();
      const bool is_directory = lookup.attributes->type == FileType::kDirectory;
      execute_operation({.kind = is_directory ? kRemoveDirectory : kUnlink, .entry = lookup.entry});
    }
    execute_operation({.kind = kList, .file = kRootDirectory});
  }

 private:
  static bool have_equal_results(const Operation* left, const Operation* right) {
    const auto get_result = [](const Operation& operation) {
      const Attributes attributes = operation.attributes.value_or(Attributes{});
      return std::tuple(operation.entry, operation.file, std::string_view(operation.data),
                        operation.entries.size(), attributes.size, attributes.mode,
                        attributes.mtime_ns, attributes.link_count);
    };
    return get_result(*left) == get_result(*right);
  }

  const Operation& execute_operation(Operation request) {
    const Operation* operation = node_.run_task(recorder_.execute_operation(std::move(request)));
    results_.push_back(operation);
    // `check_errors` decides whether a second fault justifies an unreadable block.
    const bool is_unreadable = operation->kind == kRead && history_.may_have_corrupt_blocks;
    if (!operation->has_succeeded() && !is_unreadable && !is_unimported_listing(*operation)) {
      record_failure("failed", *operation);
    }
    return *operation;
  }

  /// Importing a directory creates inodes, which a sole survivor cannot do.
  bool is_unimported_listing(const Operation& operation) const {
    if (operation.kind != kList || operation.error != EIO || !operation.end.is_sole_survivor) {
      return false;
    }
    const ShardId shard = get_inode_shard(operation.file);
    const CopyId backup = node_.get_view().get_assignment(shard).backup;
    const std::unique_ptr<ShardStore> primary = node_.get_stack().open_committed_copy(shard);
    const ShardStore* store = primary ? primary.get() : node_.get_stack().find_copy(shard, backup);
    return store != nullptr && load_import(*store, operation.file);
  }

  void record_failure(std::string_view problem, const Operation& operation) {
    if (!status_) return;
    status_ = make_error(EINVAL, "final state: {}: {}", problem, operation.to_string());
  }

  std::set<char> list_names(FileId directory) {
    std::set<char> names;
    const Operation& listing = execute_operation({.kind = kList, .file = directory});
    for (const auto& entry : listing.entries) names.insert(entry.name.at(0));
    if (!is_unimported_listing(listing)) return names;
    // Such a directory cannot change, and the names that have arrived may lead to written files.
    for (const Operation& lookup : history_.operations) {
      if (lookup.kind == kLookUp && lookup.entry.directory == directory && lookup.has_succeeded() &&
          !lookup.end.is_sole_survivor) {
        names.insert(lookup.entry.name);
      }
    }
    return names;
  }

  void read_directory(FileId directory) {
    for (const char name : list_names(directory)) {
      const Operation& lookup = execute_operation({.kind = kLookUp, .entry = {directory, name}});
      if (!lookup.has_succeeded()) continue;
      if (lookup.attributes->type == FileType::kDirectory &&
          std::ranges::count(lookups_, lookup.file, &Operation::file) > 0) {
        return record_failure("second name of a directory", lookup);
      }
      lookups_.push_back(&lookup);
      switch (lookup.attributes->type) {
        case FileType::kDirectory:
          read_directory(lookup.file);
          break;
        case FileType::kRegular:
          read_file(lookup.file);
          break;
        case FileType::kSymlink:
          execute_operation({.kind = kReadSymlink, .file = lookup.file});
          break;
        default:
          break;
      }
    }
  }

  /// Returns the end of the written part of each region of `kMaxIoSize` bytes, by its offset.
  std::map<uint64_t, uint64_t> find_written_regions(FileId file) const {
    std::map<uint64_t, uint64_t> regions;
    for (const Operation& write : history_.operations) {
      if (write.file != file || (write.kind != kWrite && write.kind != kAppend)) continue;
      const uint64_t end = write.offset + write.data.size();
      for (uint64_t begin = write.offset / kMaxIoSize * kMaxIoSize; begin < end;
           begin += kMaxIoSize) {
        regions[begin] = std::clamp(end, regions[begin], begin + kMaxIoSize);
      }
    }
    return regions;
  }

  void read_file(FileId file) {
    const Operation& opener = execute_operation({.kind = kOpen, .file = file});
    if (!opener.has_succeeded()) return;
    for (const auto& [begin, end] : find_written_regions(file)) {
      execute_operation({.kind = kRead, .opener = &opener, .offset = begin, .length = end - begin});
    }
    execute_operation({.kind = kClose, .opener = &opener});
  }

  SimulatedNode& node_;
  History& history_;
  Recorder recorder_;
  Status status_;
  std::vector<const Operation*> results_;
  std::vector<const Operation*> lookups_;  ///< Parents precede their children.
};

bool holds_everything_alone(SimulatedNode& node) {
  const View& view = node.get_view();
  return node.get_membership().is_sole_survivor() && view.get_member_count() == 2 &&
         view.count_shards(ShardState::kProtected) == view.get_shard_count();
}

/// A retired node is left out: see journal/bugs/core-retired-survivor-during-join.md.
bool is_unavailable_survivor(SimulatedNode& node) {
  const Membership& membership = node.get_membership();
  return node.get_view().get_member_count() == 2 && membership.get_lease_id() != LeaseId{} &&
         !node.get_view().is_retired(node.get_id()) && !membership.has_lease() &&
         !membership.is_sole_survivor();
}

Status compare_intact_copies(SimulatedCluster& cluster, const History& history) {
  const Status status = cluster.compare_copies();
  return status.get_code() == EIO && history.may_have_corrupt_blocks ? Status() : status;
}

Status check_space_is_free(SimulatedCluster& cluster) {
  for (const NodeId node : cluster.get_live_nodes()) {
    const Space used = cluster.get_node(node).get_store().get_usage().used;
    const uint64_t metadata_limit = kIdleMetadataPerCopyAndNode * cluster.get_options().node_count *
                                    cluster.get_latest_view().count_copies(node);
    if (used.total_bytes > used.metadata_bytes || used.metadata_bytes > metadata_limit) {
      return make_error(EINVAL,
                        "final state: empty store uses {} bytes of data and {} of metadata on "
                        "node {}; expected 0 and at most {}",
                        used.total_bytes - used.metadata_bytes, used.metadata_bytes, node,
                        metadata_limit);
    }
  }
  return {};
}

}  // namespace

Status check_final_state(SimulatedCluster& cluster, History& history) {
  std::deque<TreeWalk> walks;
  for (const NodeId node : cluster.get_live_nodes()) {
    RETURN_IF_ERROR(walks.emplace_back(cluster, node, history).get_status());
    RETURN_IF_ERROR(walks.back().compare_with(walks.front()));
  }
  TreeWalk& walk = walks[cluster.get_simulation().get_random_below(walks.size())];
  RETURN_IF_ERROR(walk.check_unreachable_inodes());
  RETURN_IF_ERROR(walk.check_no_writers_or_locks());
  RETURN_IF_ERROR(compare_intact_copies(cluster, history));
  walk.delete_tree();
  RETURN_IF_ERROR(walk.get_status());
  for (Duration waited = 0s; waited < kReclaimTimeout; waited += 1s) {
    cluster.get_simulation().run_for(1s);
    if (check_space_is_free(cluster)) break;
  }
  RETURN_IF_ERROR(check_space_is_free(cluster));
  return cluster.compare_copies();
}

Status check_remaining_files(SimulatedCluster& cluster, History& history) {
  for (const NodeId node : cluster.get_live_nodes()) {
    if (history.crash_count == 1 && is_unavailable_survivor(cluster.get_node(node))) {
      return make_error(EINVAL, "final state: node {} serves nothing after one crash", node);
    }
    if (!holds_everything_alone(cluster.get_node(node))) continue;
    history.quiescent_tick = history.next_tick;
    return TreeWalk(cluster, node, history).get_status();
  }
  for (const NodeId node : cluster.get_live_nodes()) const TreeWalk walk(cluster, node, history);
  return {};
}

}  // namespace mayfly
