#include "metadata/protocol/record_invariants.h"

#include "base/verify.h"
#include "metadata/protocol/records.h"

namespace mayfly {
namespace {

/// Returns by how much `mutation` changes the number of link records of `file`.
int64_t count_link_changes(const ShardStore& store, const Mutation& mutation, FileId file) {
  int64_t count = 0;
  for (const auto& [key, value] : mutation.records) {
    if (!key.starts_with('K') || get_key_id(key) != file.value) continue;
    count += (value ? 1 : 0) - (store.get_record(key) ? 1 : 0);
  }
  return count;
}

Status verify_inode_change(const Inode& previous, const Inode& next) {
  // Otherwise `next` was loaded before another change, which it would undo.
  const bool ends_import = previous.is_importing && !next.is_importing;  // It keeps the version.
  RETURN_IF_ERROR(MAYFLY_VERIFY(next.version >= previous.version + (ends_import ? 0 : 1)));
  RETURN_IF_ERROR(MAYFLY_VERIFY(next.type == previous.type));
  RETURN_IF_ERROR(MAYFLY_VERIFY(next.generation >= previous.generation));
  RETURN_IF_ERROR(MAYFLY_VERIFY(next.emptied_generation <= next.generation));
  // Only a truncate may shorten a file.
  RETURN_IF_ERROR(
      MAYFLY_VERIFY(next.size >= previous.size || next.generation > previous.generation));
  // A truncate or a delete would miss the chunks beyond a lower limit.
  RETURN_IF_ERROR(MAYFLY_VERIFY(next.chunk_limit >= previous.chunk_limit));
  // Nodes cache the placement, and would read holes from other shards.
  if (const std::optional<LocalRange>& range = previous.local_range) {
    RETURN_IF_ERROR(MAYFLY_VERIFY(next.local_range && next.local_range->begin == range->begin &&
                                  next.local_range->end >= range->end));
  }
  return MAYFLY_VERIFY(next.is_placement_final || !previous.is_placement_final);
}

Status verify_inode_update(const ShardStore& store, const Mutation& mutation,
                           const RecordUpdate& update) {
  const std::optional<Inode> previous = load_record(store, RecordKey<Inode>{update.key});
  const int64_t link_record_count = (previous ? previous->added_link_count : 0) +
                                    count_link_changes(store, mutation, {get_key_id(update.key)});
  if (!update.value) {
    RETURN_IF_ERROR(MAYFLY_VERIFY(link_record_count == 0));
    return MAYFLY_VERIFY(!previous || (previous->count_links() <= 1 && previous->writers.empty()));
  }
  if (!previous) return MAYFLY_VERIFY(link_record_count == 0);
  const auto next = Decoder(*update.value).read_value<Inode>();
  RETURN_IF_ERROR(MAYFLY_VERIFY(next.added_link_count == link_record_count));
  return verify_inode_change(*previous, next);
}

/// A serial number that did not grow would give two files one id.
Status verify_serial_update(const ShardStore& store, const RecordUpdate& update) {
  const uint64_t previous = load_record(store, make_serial_key()).value_or(0);
  return MAYFLY_VERIFY(update.value && Decoder(*update.value).read_value<uint64_t>() > previous);
}

}  // namespace

Status verify_record_changes(const ShardStore& store, const Mutation& mutation) {
  for (const RecordUpdate& update : mutation.records) {
    if (update.key.starts_with('I')) RETURN_IF_ERROR(verify_inode_update(store, mutation, update));
    if (update.key.starts_with('N')) RETURN_IF_ERROR(verify_serial_update(store, update));
  }
  return {};
}

}  // namespace mayfly
