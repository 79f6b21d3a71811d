#include "metadata/files/inode_pins.h"

#include <algorithm>

#include "base/planted_bug.h"

namespace mayfly {
namespace {

constexpr size_t kMaxReleasedIdCount = 256;

}  // namespace

void InodePins::add_pins(const PinInodes& request) {
  std::erase_if(sets_, [this](const auto& item) { return has_ended(item.second); });
  if (std::ranges::count(released_ids_, request.owner.id) != 0) return;
  const PinSet empty_set{request.owner, context_.membership.get_lease_id()};
  PinSet& pins = sets_.try_emplace(request.owner.id, empty_set).first->second;
  pins.files.insert(request.files.begin(), request.files.end());
}

void InodePins::remove_pins(const UnpinInodes& request) {
  if (request.files.empty()) {
    sets_.erase(request.owner.id);
    released_ids_.push_back(request.owner.id);
    if (released_ids_.size() > kMaxReleasedIdCount) released_ids_.pop_front();
  } else if (const auto found = sets_.find(request.owner.id); found != sets_.end()) {
    for (const FileId file : request.files) found->second.files.erase(file);
  }
}

bool InodePins::is_pinned(FileId file) const {
  return std::ranges::any_of(sets_, [&](const auto& item) {
    return item.second.files.contains(file) && !has_ended(item.second) &&
           !is_bug_planted("pinned_inode_freed");
  });
}

bool InodePins::has_ended(const PinSet& pins) const {
  // A lease id is the epoch in which the lease began, and this node may not have that view yet.
  const bool knows_lease = context_.get_epoch().value >= pins.owner.lease.value;
  return pins.lease != context_.membership.get_lease_id() ||
         (knows_lease && !context_.is_lease_current(pins.owner.node, pins.owner.lease));
}

}  // namespace mayfly
