#include "metadata/files/relay_table.h"

#include <ranges>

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

uint64_t get_block_bit(uint64_t offset) {
  return uint64_t{1} << (offset % kRelayRegionSize / kBlockSize);
}

uint64_t make_block_mask(FileRange range) {
  return 2 * get_block_bit(range.end - 1) - get_block_bit(range.begin);
}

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
  relay->offered |= blocks;
  if (child_count > 1) relay->offered_twice |= blocks;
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

  std::vector<Relay>& relays = region.relays;
  std::erase_if(relays, [&](const Relay& relay) {
    return relay.offered == 0 || !view.is_member(relay.node);
  });
  for (uint64_t offset = range.begin; offset < range.end;) {
    const auto offers_block = [&](const Relay& relay) {
      return relay.node != reader && (relay.offered & get_block_bit(offset)) != 0;
    };
    const auto parent = std::ranges::find_if(relays, offers_block);
    RelaySource& source = plan.sources.emplace_back(RelaySource{{offset, offset}});
    if (parent != relays.end()) {
      source.relays.push_back(parent->node);
      // The latest reader is the least likely to have replaced the blocks or to have failed.
      const NodeId latest = std::ranges::find_if(std::views::reverse(relays), offers_block)->node;
      if (latest != parent->node) source.relays.push_back(latest);
    }
    const auto has_same_parent = [&] {
      return parent != relays.end() ? offers_block(*parent)
                                    : std::ranges::none_of(relays, offers_block);
    };
    while (offset < range.end && has_same_parent()) offset += kBlockSize;
    source.range.end = std::min(offset, range.end);
    if (parent == relays.end()) continue;
    const BlockMask assigned = make_block_mask({range.file, source.range.begin, source.range.end});
    parent->offered &= ~assigned | parent->offered_twice;
    parent->offered_twice &= ~assigned;
  }

  plan.is_relay = request.max_child_count > 0;
  if (!plan.is_relay) return plan;
  const size_t leaf_count = std::ranges::count_if(
      relays, [&](const Relay& relay) { return (relay.offered & blocks) != 0; });
  const bool is_wide =
      leaf_count >= std::max(kMinLeafLimit, view.get_member_count() / kLeafCountDivisor);
  region.add_relay(reader, blocks, is_wide ? 1 : request.max_child_count);
  return plan;
}

}  // namespace mayfly
