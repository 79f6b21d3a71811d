#include "metadata/writers/possible_survivors.h"

#include "base/planted_bug.h"

namespace mayfly {

PossibleSurvivors::PossibleSurvivors(const NodeContext& context) : context_(context) {
  record_view();
  context.membership.add_observer([this](const auto&...) { record_view(); });
}

std::vector<LeasedNode> PossibleSurvivors::list_nodes() const {
  std::vector<LeasedNode> nodes;
  if (is_bug_planted("survivor_opens_ignored")) return nodes;
  for (const auto& [node, epoch] : last_epochs_) nodes.push_back(node);
  return nodes;
}

void PossibleSurvivors::record_view() {
  const View& view = context_.get_view();
  absl::erase_if(last_epochs_, [&](const auto& entry) {
    return !context_.is_lease_current(entry.first.node, entry.first.lease);
  });
  if (view.get_member_count() == kMinMemberCount) {
    for (const NodeId member : view.get_members()) {
      last_epochs_[{member, view.get_lease_id(member)}] = view.get_epoch();
    }
    return;
  }
  for (const auto& [node, epoch] : last_epochs_) {
    if (epoch.value + 1 == view.get_epoch().value) {
      context_.executor.spawn(request_holds(node, view.get_epoch()));
    }
  }
}

/// `epoch` is the first one after a view of two.
Task<> PossibleSurvivors::request_holds(LeasedNode node, Epoch epoch) {
  const auto is_pending = [&] {
    const auto found = last_epochs_.find(node);
    return found != last_epochs_.end() && found->second < epoch;
  };
  Backoff backoff(context_, 1s);
  // The first wait lets `record_view` finish, and skips the nodes that a replay of the log evicts.
  for (co_await backoff.wait(); is_pending(); co_await backoff.wait()) {
    if (co_await context_.endpoint.call(node.node, RestoreHolds{epoch}) && is_pending()) {
      last_epochs_.erase(node);
    }
  }
}

}  // namespace mayfly
