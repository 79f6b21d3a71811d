#include "staging/transfer/pending_batches.h"

namespace mayfly::staging {
namespace {

/// A directory may have this many unsent files, whatever the node's other directories have.
constexpr size_t kMinPendingFileCount = 256;
/// An unsent file takes less than a tenth of this, unless its name is long.
constexpr uint64_t kBudgetBytesPerPendingFile = kKiB;

}  // namespace

auto PendingBatches::add_entry(ShardId shard, ListedEntry entry) -> std::optional<Batch> {
  const StagingEnvironment& environment = context_.environment;
  const NodeId primary = environment.membership.get_view().get_assignment(shard).primary.node;
  const auto [position, is_new] = positions_.try_emplace(primary);
  if (is_new) position->second = batches_.insert(batches_.end(), {primary, {shard}});
  std::vector<ListedEntry>& entries = position->second->second.items;
  entries.push_back(std::move(entry));
  ++file_count_;
  ++context_.pending_file_count;
  if (entries.size() == max_batch_size_) return take_batch(position->second);
  if (file_count_ < kMinPendingFileCount ||
      context_.pending_file_count < environment.memory_bytes / kBudgetBytesPerPendingFile)
    return std::nullopt;
  return take_batch(std::ranges::max_element(
      batches_, {}, [](const auto& item) { return item.second.items.size(); }));
}

auto PendingBatches::take_oldest_batch() -> std::optional<Batch> {
  if (batches_.empty()) return std::nullopt;
  return take_batch(batches_.begin());
}

auto PendingBatches::take_batch(BatchList::iterator position) -> Batch {
  Batch batch = std::move(position->second);
  positions_.erase(position->first);
  batches_.erase(position);
  file_count_ -= batch.items.size();
  context_.pending_file_count -= batch.items.size();
  return batch;
}

}  // namespace mayfly::staging
