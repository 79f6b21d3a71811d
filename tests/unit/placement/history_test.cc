// Applies random membership histories, and tracks which mutations each copy would hold.

#include <algorithm>
#include <map>
#include <set>

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "cluster/placement/view.h"

namespace mayfly {
namespace {

using enum ShardState;

bool draw_one_in(uint32_t count) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(0U, count)) == count - 1;
}

/// A served shard acknowledges one mutation in each epoch.
class ShardModel {
 public:
  explicit ShardModel(ShardId shard) : shard_(shard) {}

  /// Does what the holders could do in `view`. Reports reach `change` after a random delay.
  void run_epoch(const View& view, ViewChange& change) {
    const ShardAssignment& assignment = view.get_assignment(shard_);
    const std::vector<CopyId> fallback_copies = view.get_fallback_copies(shard_);
    if (assignment.is_served()) {
      acknowledged_.insert(view.get_epoch());
      contents_[assignment.primary].insert(view.get_epoch());
      contents_[assignment.backup].insert(view.get_epoch());
    }
    if (assignment.state == kSyncing && draw_one_in(3)) {
      contents_[assignment.backup] = contents_[assignment.primary];
      synced_ = {shard_, view.get_epoch()};
    }
    if (assignment.state == kWaiting && !fallback_copies.empty() && draw_one_in(3)) {
      contents_[fallback_copies.front()] = merge_copies(fallback_copies);
      merged_ = {shard_, view.get_epoch()};
    }
    if (draw_one_in(4)) {
      replaced_ = {{shard_, view.get_epoch()}, *rc::gen::elementOf(view.get_members())};
    }
    if (replaced_ && draw_one_in(2)) change.replaced.push_back(*replaced_);
    if (synced_ && draw_one_in(2)) change.synced.push_back(*synced_);
    if (merged_ && draw_one_in(2)) change.merged.push_back(*merged_);
    for (const JoinedNode& joined : change.joined) {
      if (joined.incarnation == view.get_incarnation(joined.node)) continue;
      std::erase_if(contents_, [&](const auto& entry) { return entry.first.node == joined.node; });
    }
  }

  void check_contents(const View& view) {
    const ShardAssignment& assignment = view.get_assignment(shard_);
    const bool is_primary_complete = contents_[assignment.primary] == acknowledged_;
    if (assignment.is_served()) RC_ASSERT(is_primary_complete);
    if (assignment.state == kLost) RC_ASSERT(!is_primary_complete);
    if (assignment.state == kProtected) RC_ASSERT(contents_[assignment.backup] == acknowledged_);
    const std::vector<CopyId> fallback_copies = view.get_fallback_copies(shard_);
    if (assignment.state == kWaiting) {
      RC_ASSERT((is_primary_complete ? !view.is_member(assignment.primary.node)
                                     : !fallback_copies.empty()));
    }
    if (fallback_copies.empty()) return;
    RC_ASSERT(merge_copies(fallback_copies) == acknowledged_);
    RC_ASSERT(fallback_copies.back() == assignment.backup);
  }

 private:
  std::set<Epoch> merge_copies(const std::vector<CopyId>& copies) {
    std::set<Epoch> merged;
    for (const CopyId copy : copies) merged.merge(std::set(contents_[copy]));
    return merged;
  }

  ShardId shard_;
  std::set<Epoch> acknowledged_;
  std::map<CopyId, std::set<Epoch>> contents_;
  std::optional<ShardReport> synced_;
  std::optional<ShardReport> merged_;
  std::optional<BackupReplacement> replaced_;
};

ViewChange draw_member_change(const View& view) {
  ViewChange change;
  for (NodeId node; node.value < view.get_node_count(); ++node.value) {
    const Incarnation incarnation = view.get_incarnation(node);
    if (draw_one_in(30)) {
      change.joined.push_back({node, {incarnation.value + 1}});
    } else if (!view.is_member(node)) {
      if (draw_one_in(3)) change.joined.push_back({node, incarnation});
    } else if (view.get_member_count() - change.evicted.size() > 2 && draw_one_in(6)) {
      change.evicted.push_back(node);
    }
  }
  return change;
}

void check_table(const View& previous, const View& view, const std::vector<ShardId>& changed) {
  std::vector<ShardId> expected_changed;
  std::map<NodeId, uint32_t> copy_counts;
  std::map<ShardState, uint32_t> state_counts;
  for (ShardId shard; shard.value < view.get_shard_count(); ++shard.value) {
    const ShardAssignment& before = previous.get_assignment(shard);
    const ShardAssignment& after = view.get_assignment(shard);
    if (before != after || previous.get_fallback_copies(shard) != view.get_fallback_copies(shard)) {
      expected_changed.push_back(shard);
    }
    if (before.primary != after.primary) RC_ASSERT(after.primary_since == view.get_epoch());
    if (before.primary != after.primary || before.backup != after.backup) {
      RC_ASSERT(after.backup.created == view.get_epoch());
    }
    if (after.is_served()) {
      RC_ASSERT(view.is_member(after.primary.node) && view.is_member(after.backup.node));
    }
    RC_ASSERT(after.primary.node != after.backup.node);
    ++copy_counts[after.primary.node];
    ++copy_counts[after.backup.node];
    ++state_counts[after.state];
  }
  RC_ASSERT(changed == expected_changed);
  for (NodeId node; node.value < view.get_node_count(); ++node.value) {
    RC_ASSERT(view.count_copies(node) == copy_counts[node]);
  }
  for (const ShardState state : {kProtected, kSyncing, kWaiting, kLost}) {
    RC_ASSERT(view.count_shards(state) == state_counts[state]);
  }
}

RC_GTEST_PROP(HistoryTest, EveryViewKeepsTheAcknowledgedMutations, ()) {
  View view(*rc::gen::container<std::vector<uint32_t>>(*rc::gen::inRange(2, 10),
                                                       rc::gen::inRange(0U, 4U)),
            *rc::gen::inRange(1U, 20U));
  std::vector<ShardModel> models;
  for (ShardId shard; shard.value < view.get_shard_count(); ++shard.value) {
    models.emplace_back(shard);
  }
  for (int step = *rc::gen::inRange(1, 50); step > 0; --step) {
    ViewChange change = draw_member_change(view);
    for (ShardModel& model : models) model.run_epoch(view, change);
    const View previous = view;
    check_table(previous, view, view.apply_change(change));
    for (ShardModel& model : models) model.check_contents(view);
  }
}

}  // namespace
}  // namespace mayfly
