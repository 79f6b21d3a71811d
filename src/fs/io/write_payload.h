#pragma once

#include "fs/io/chained_write.h"
#include "fs/io/transfer_memory.h"
#include "replication/requests/shard_client.h"

namespace mayfly {

/// Fills the `blocks` of a request from the caller's `bytes`. See `TransferMemory`.
class WritePayload final : public RequestPayload {
 public:
  WritePayload(TransferMemory& memory, BlockList& blocks, uint64_t offset,
               std::span<const std::byte> bytes, ChainedWrite* link = nullptr)
      : memory_(memory), blocks_(blocks), offset_(offset), bytes_(bytes), link_(link) {}

  Task<> load_data() override {
    if (memory_.has_uncharged_writes())
      credit_ = co_await memory_.acquire_for_attempt(bytes_.size());
    co_await RunUnlocked([this] { blocks_ = make_blocks(offset_, bytes_); },
                         bytes_.size() >= kMinHandOffBytes);
  }

  bool is_loaded() const override { return bytes_.empty() || !blocks_.empty(); }

  void release_data() override {
    if (!memory_.has_uncharged_writes()) return;
    blocks_.clear();
    credit_ = {};
  }

  void record_attempt(const RequestHeader& header) override {
    if (link_ != nullptr) link_->record_request(header.shard, header.id);
  }

 private:
  /// A smaller copy takes less time than waking a bulk thread. See journal/pipelined-writes.md.
  static constexpr size_t kMinHandOffBytes = 2 * kMinBulkBytes;

  TransferMemory& memory_;
  BlockList& blocks_;
  const uint64_t offset_;
  const std::span<const std::byte> bytes_;
  ChainedWrite* const link_;
  Credit credit_;
};

}  // namespace mayfly
