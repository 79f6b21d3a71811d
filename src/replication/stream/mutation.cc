#include "replication/stream/mutation.h"

#include <algorithm>

#include "replication/space/space.h"

namespace mayfly {

bool DataUpdate::is_valid() const { return are_blocks_within(blocks, range.begin, range.end); }

bool Mutation::has_blocks() const {
  return std::ranges::any_of(data, [](const DataUpdate& update) { return !update.blocks.empty(); });
}

Footprint get_footprint(const Mutation& mutation) {
  Footprint footprint;
  footprint.keys.reserve(mutation.records.size());
  for (const RecordUpdate& update : mutation.records) footprint.keys.push_back(update.key);
  for (const DataUpdate& update : mutation.data) footprint.ranges.push_back(update.range);
  return footprint;
}

Space estimate_mutation_space(const Mutation& mutation) {
  Space space;
  for (const RecordUpdate& update : mutation.records) {
    if (update.value) space += estimate_record_space(update.key, *update.value);
  }
  for (const DataUpdate& update : mutation.data) space += estimate_block_space(update.blocks);
  return space;
}

void apply_record_update(ShardStore& store, const RecordUpdate& update) {
  update.value ? store.put_record(update.key, *update.value) : store.erase_record(update.key);
}

void apply_data_update(ShardStore& store, DataUpdate update) {
  if (count_visible_bytes(update.blocks) < update.range.end - update.range.begin) {
    store.erase_range(update.range);
  }
  if (!update.blocks.empty()) store.write_blocks(update.range.file, std::move(update.blocks));
}

void apply_mutation(ShardStore& store, Mutation mutation) {
  for (const RecordUpdate& update : mutation.records) apply_record_update(store, update);
  for (DataUpdate& update : mutation.data) apply_data_update(store, std::move(update));
}

}  // namespace mayfly
