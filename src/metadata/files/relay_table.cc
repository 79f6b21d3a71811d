#include "metadata/files/relay_table.h"

#include <bit>

namespace mayfly {
namespace {

constexpr size_t kMaxRegionCount = 8;
constexpr size_t kMaxRelayCount = 128;
/// The holders send so many bytes of a region a second time, since a relay costs another request.
constexpr uint64_t kMaxRepeatedBytes = 256 * kKiB;
/// A tree stops widening at this many leaves, or at the members divided by `kLeafCountDivisor`.
/// Leaves send nothing, and a relay that waits long for its child may have replaced the blocks.
constexpr size_t kMinLeafLimit = 16;
constexpr size_t kLeafCountDivisor = 8;

}  // namespace

bool RelayTable::Region::admit_direct_read(BlockMask blocks) {
  const uint64_t byte_count = std::popcount(blocks & requested) * kBlockSize;
  if (repeated_bytes + byte_count > kMaxRepeatedBytes) return false;
  requested |= blocks;
  repeated_bytes += byte_count;
  return true;
}

void RelayTable::Region::add_relay(NodeId node, BlockMask blocks, uint32_t child_count) {
  auto relay = std::ranges::find(relays, node, &Relay::node);
  if (relay == relays.end()) {
    if (relays.size() == kMaxRelayCount) relays.erase(relays.begin());
    relay = relays.insert(relays.end(), {node});
  }
  relay->blocks |= blocks;
  relay->offered_block_count += std::popcount(blocks) * static_cast<int32_t>(child_count);
}

RelaySource RelayTable::Region::assign_source(NodeId reader, FileRange range, bool is_relay) {
  const BlockMask blocks = make_block_mask(range);
  const int first_index = std::countr_zero(blocks);
  Relay* parent = nullptr;
  std::pair<bool, int> best_score;  // Whether it has an offer left, and the blocks that it has.
  const Relay* latest = nullptr;
  BlockMask relayed_blocks = 0;
  for (Relay& relay : relays) {
    if (relay.node == reader) continue;
    relayed_blocks |= relay.blocks;
    const std::pair score(relay.offered_block_count > 0,
                          std::countr_one((relay.blocks & blocks) >> first_index));
    if (score.second == 0) continue;
    latest = &relay;
    // The oldest of equal relays is next in turn. If all have used their offers, it is the latest.
    if (score > best_score || (score == best_score && !score.first))
      std::tie(parent, best_score) = std::pair(&relay, score);
  }
  const int block_count =
      parent != nullptr ? best_score.second : std::countr_zero(relayed_blocks >> first_index);
  RelaySource source{{range.begin, std::min(range.end, range.begin + block_count * kBlockSize)}};
  if (parent == nullptr) return source;
  // The tree would otherwise lose a branch.
  if (is_relay) parent->offered_block_count -= block_count;
  source.relays.push_back(parent->node);
  // The latest reader is the least likely to have replaced the blocks or to have failed.
  if (latest != parent) source.relays.push_back(latest->node);
  return source;
}

RelayTable::Region& RelayTable::get_region(FileRange range, uint64_t version) {
  const uint64_t index = range.begin / kRelayRegionSize;
  const auto found = std::ranges::find_if(regions_, [&](const Region& region) {
    return region.file == range.file && region.version == version && region.index == index;
  });
  if (found != regions_.end()) {
    regions_.splice(regions_.begin(), regions_, found);
    return regions_.front();
  }
  if (regions_.size() == kMaxRegionCount) regions_.pop_back();
  return regions_.emplace_front(Region{range.file, version, index});
}

bool RelayTable::admit_direct_read(FileRange range, uint64_t version) {
  return !is_relay_range(range) ||
         get_region(range, version).admit_direct_read(make_block_mask(range));
}

RelayPlan RelayTable::assign_relays(const View& view, NodeId reader, const ReadHotData& request) {
  const FileRange range = request.range;
  Region& region = get_region(range, request.version);
  const BlockMask blocks = make_block_mask(range);
  RelayPlan plan{.sequence = ++last_sequence_};
  if (region.admit_direct_read(blocks)) {
    plan.sources.push_back({{range.begin, range.end}});
    return plan;
  }
  region.requested |= blocks;

  plan.is_relay = request.max_child_count > 0;
  std::erase_if(region.relays, [&](const Relay& relay) { return !view.is_member(relay.node); });
  for (uint64_t offset = range.begin; offset < range.end; offset = plan.sources.back().range.end)
    plan.sources.push_back(
        region.assign_source(reader, {range.file, offset, range.end}, plan.is_relay));

  if (!plan.is_relay) return plan;
  const size_t leaf_count = std::ranges::count_if(region.relays, [&](const Relay& relay) {
    return relay.offered_block_count > 0 && (relay.blocks & blocks) != 0;
  });
  const bool is_wide =
      leaf_count >= std::max(kMinLeafLimit, view.get_member_count() / kLeafCountDivisor);
  // Readers that all offer one child would form a single chain.
  const bool is_deep = leaf_count < region.relays.size() / kLeafCountDivisor;
  const uint32_t child_count = is_deep ? 2 : request.max_child_count;
  region.add_relay(reader, blocks, is_wide ? 1 : child_count);
  return plan;
}

}  // namespace mayfly
