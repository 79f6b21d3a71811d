#include "replication/requests/request.h"

#include "base/planted_bug.h"

namespace mayfly {
namespace {

struct SlotRecord {
  LeaseId lease;
  uint64_t serial = 0;
  Result<std::string> result;
};

/// Keys of other components start with an upper-case letter.
constexpr std::string_view kSlotPrefix = "s";

std::string make_slot_key(const RequestId& request) {
  return encode(uint8_t{kSlotPrefix.front()}, request.node, request.slot).bytes;
}

SlotRecord load_slot(const ShardStore& store, std::string_view key) {
  const std::optional<std::string_view> bytes = store.get_record(key);
  return bytes ? *decode<SlotRecord>(*bytes) : SlotRecord{};
}

}  // namespace

std::optional<Result<std::string>> find_stored_result(const ShardStore& store,
                                                      const RequestId& request) {
  SlotRecord slot = load_slot(store, make_slot_key(request));
  if (std::pair(slot.lease, slot.serial) != request.get_order()) return std::nullopt;
  if (is_bug_planted("retry_executes_again")) return std::nullopt;
  return std::move(slot.result);
}

void store_result(const ShardStore& store, Mutation& mutation, const RequestId& request,
                  Result<std::string> result) {
  std::string key = make_slot_key(request);
  const SlotRecord previous = load_slot(store, key);
  if (std::pair(previous.lease, previous.serial) > request.get_order()) return;
  mutation.records.push_back(
      {std::move(key), encode(SlotRecord{request.lease, request.serial, std::move(result)}).bytes});
}

Mutation erase_results(const ShardStore& store,
                       absl::FunctionRef<bool(NodeId, RequestId::Order)> is_finished) {
  Mutation mutation;
  store.scan_records(kSlotPrefix, [&](std::string_view key, std::string_view value) {
    if (!key.starts_with(kSlotPrefix)) return false;
    const auto sender = Decoder(key.substr(kSlotPrefix.size())).read_value<NodeId>();
    const SlotRecord slot = *decode<SlotRecord>(value);
    if (is_finished(sender, {slot.lease, slot.serial}))
      mutation.records.push_back({std::string(key)});
    return true;
  });
  return mutation;
}

}  // namespace mayfly
