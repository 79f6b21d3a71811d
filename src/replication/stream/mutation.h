#pragma once

#include <optional>
#include <string>
#include <vector>

#include "storage/store.h"

namespace mayfly {

struct RecordUpdate {
  std::string key;
  std::optional<std::string> value;  ///< Nothing erases the record.
};

/// Afterwards `range` holds exactly `blocks`; the rest of it is a hole.
struct DataUpdate {
  FileRange range;
  BlockList blocks;

  bool is_valid() const;
};

/// An atomic change of one shard. It states results, never operations, so it can be applied
/// twice, and to a copy that lacks the earlier state.
struct Mutation {
  std::vector<RecordUpdate> records;
  std::vector<DataUpdate> data;

  bool is_empty() const { return records.empty() && data.empty(); }
  bool has_blocks() const;
};

/// The keys and ranges that mutations affect, without the values.
struct Footprint {
  std::vector<std::string> keys;
  std::vector<FileRange> ranges;
};

Footprint get_footprint(const Mutation& mutation);
Space estimate_mutation_space(const Mutation& mutation);

void apply_record_update(ShardStore& store, const RecordUpdate& update);
void apply_data_update(ShardStore& store, DataUpdate update);
void apply_mutation(ShardStore& store, Mutation mutation);

}  // namespace mayfly
