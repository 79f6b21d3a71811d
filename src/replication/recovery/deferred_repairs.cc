#include "replication/recovery/deferred_repairs.h"

#include <algorithm>

#include <fmt/format.h>

#include "base/planted_bug.h"
#include "replication/stream/primary_shard.h"

namespace mayfly {
namespace {

/// The value of a record: the deferred repairs of one block.
using Repairs = std::vector<DeferredRepair>;

constexpr std::string_view kKeyPrefix = "r";
/// One mutation may have to erase all records.
constexpr size_t kMaxRecordCount = 4096;

std::string make_repair_key(FileId file, uint64_t offset) {
  return fmt::format("{}{:016x}{:016x}", kKeyPrefix, file.value, offset / kBlockSize);
}

/// Calls `visit_record` from `first_key` on until it returns false.
void scan_repairs(const ShardStore& store, std::string_view first_key,
                  ShardStore::RecordVisitor visit_record) {
  store.scan_records(first_key, [&](std::string_view key, std::string_view value) {
    return key.starts_with(kKeyPrefix) && visit_record(key, value);
  });
}

size_t count_records(const ShardStore& store, size_t max_count) {
  size_t count = 0;
  scan_repairs(store, kKeyPrefix, [&](auto, auto) { return ++count < max_count; });
  return count;
}

Repairs decode_repairs(std::optional<std::string_view> value) {
  return value ? *decode<Repairs>(*value) : Repairs();
}

RecordUpdate make_update(std::string_view key, const Repairs& repairs) {
  return {std::string(key), repairs.empty() ? std::nullopt : std::optional(encode(repairs).bytes)};
}

Repairs subtract_range(const Repairs& repairs, FileRange removed) {
  Repairs remainder;
  for (const auto& [id, range, copies] : repairs) {
    const uint64_t head_end = std::min(range.end, removed.begin);
    const uint64_t tail_begin = std::max(range.begin, removed.end);
    if (range.begin < head_end)
      remainder.push_back({id, {range.file, range.begin, head_end}, copies});
    if (tail_begin < range.end)
      remainder.push_back({id, {range.file, tail_begin, range.end}, copies});
  }
  return remainder;
}

}  // namespace

Task<Result<DeferredRepair>> defer_repair(PrimaryShard& shard, const View& view, uint64_t id,
                                          FileRange range) {
  const std::string key = make_repair_key(range.file, range.begin);
  Repairs repairs = decode_repairs(shard.get_store().get_record(key));
  if (repairs.empty() && count_records(shard.get_store(), kMaxRecordCount) == kMaxRecordCount) {
    co_return make_error(EIO, "shard {} has {} corrupt blocks", shard.get_id(), kMaxRecordCount);
  }
  repairs.push_back({id, range});
  CO_RETURN_IF_ERROR(shard.submit_mutation({.records = {make_update(key, repairs)}}));
  // A pending write to the range may be committed by a backup that the view does not name yet.
  if (!is_bug_planted("repair_ignores_pending_writes")) {
    CO_RETURN_IF_ERROR(co_await shard.wait_for_commit());
  }
  const std::vector<CopyId> copies = view.get_fallback_copies(shard.get_id());
  repairs = decode_repairs(shard.get_store().get_record(key));
  std::erase_if(repairs, [&](const DeferredRepair& other) {
    if (copies.empty()) return other.id == id;
    return !other.copies.empty() && other.copies.front() == copies.front() &&
           range.begin <= other.range.begin && other.range.end <= range.end;
  });
  for (DeferredRepair& repair : repairs) {
    if (repair.id == id) repair.copies = copies;
  }
  CO_RETURN_IF_ERROR(shard.submit_mutation({.records = {make_update(key, repairs)}}));
  co_return DeferredRepair{id, range, copies};
}

void cancel_overwritten_repairs(const ShardStore& store, Mutation& mutation) {
  if (mutation.data.empty() || count_records(store, 1) == 0 ||
      is_bug_planted("overwritten_block_repaired")) {
    return;
  }
  for (const DataUpdate& update : mutation.data) {
    const FileRange range = update.range;
    if (range.begin == range.end) continue;
    const std::string last_key = make_repair_key(range.file, range.end - 1);
    const auto update_record = [&](std::string_view key, std::string_view value) {
      if (key > last_key) return false;
      auto record = std::ranges::find(mutation.records, key, &RecordUpdate::key);
      if (record == mutation.records.end()) {
        record = mutation.records.insert(record, {std::string(key), std::string(value)});
      }
      *record = make_update(key, subtract_range(decode_repairs(record->value), range));
      return true;
    };
    scan_repairs(store, make_repair_key(range.file, range.begin), update_record);
  }
}

Status apply_repair_offer(PrimaryShard& shard, const RepairOffer& offer) {
  const FileRange offered = offer.repair.range;
  const std::string key = make_repair_key(offered.file, offered.begin);
  Mutation mutation;
  Repairs repairs;
  for (DeferredRepair& repair : decode_repairs(shard.get_store().get_record(key))) {
    const FileRange range = repair.range;
    if (repair.id != offer.repair.id || repair.copies != offer.repair.copies ||
        !range.overlaps(offered)) {
      repairs.push_back(std::move(repair));
      continue;
    }
    if (!offer.updates || repair.copies.empty()) continue;
    repair.copies.pop_back();
    Repairs remainder = repair.copies.empty() ? Repairs() : Repairs{repair};
    for (const DataUpdate& update : *offer.updates) {
      if (!update.range.overlaps(range)) continue;
      remainder = subtract_range(remainder, update.range);
      const FileRange part{range.file, std::max(range.begin, update.range.begin),
                           std::min(range.end, update.range.end)};
      BlockList blocks = slice_blocks(update.blocks, part.begin, part.end);
      if (verify_blocks(blocks)) mutation.data.push_back({part, std::move(blocks)});
    }
    std::ranges::move(remainder, std::back_inserter(repairs));
  }
  mutation.records.push_back(make_update(key, repairs));
  // The data replaces as many corrupt bytes, so it needs no reservation.
  return shard.submit_mutation(std::move(mutation));
}

Result<OfferRepair::Reply> find_deferred_repair(const ShardStore& store, const View& view,
                                                CopyId copy) {
  OfferRepair::Reply found;
  bool is_needed_later = false;
  scan_repairs(store, kKeyPrefix, [&](std::string_view, std::string_view value) {
    for (const DeferredRepair& repair : decode_repairs(value)) {
      if (!repair.copies.empty() && repair.copies.back() == copy) found = repair;
      const auto position = std::ranges::find(repair.copies, copy);
      is_needed_later |=
          position != repair.copies.end() &&
          std::none_of(position, repair.copies.end(), std::bind_front(&View::is_destroyed, &view));
    }
    return !found;
  });
  if (!found && is_needed_later) return Error{EAGAIN};
  return found;
}

}  // namespace mayfly
