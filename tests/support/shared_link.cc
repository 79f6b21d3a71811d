#include "support/shared_link.h"

namespace mayfly {

void SharedLink::transfer_frame(uint64_t connection_key, uint64_t byte_count,
                                Callback on_transferred) {
  std::deque<Transfer>& queue = transfers_[connection_key];
  queue.push_back({byte_count, std::move(on_transferred)});
  if (queue.size() > 1) return;
  round_robin_keys_.push_back(connection_key);
  if (round_robin_keys_.size() == 1) transfer_next_packet();
}

void SharedLink::transfer_next_packet() {
  constexpr uint64_t kPacketBytes = 64 * kKiB;
  Transfer& transfer = transfers_[round_robin_keys_.front()].front();
  const uint64_t packet_bytes = std::min(transfer.remaining_bytes, kPacketBytes);
  transfer.remaining_bytes -= packet_bytes;
  simulation_.schedule_event(compute_transfer_time(packet_bytes, bytes_per_second_),
                             [this] { finish_packet(); });
}

void SharedLink::finish_packet() {
  const uint64_t key = round_robin_keys_.front();
  round_robin_keys_.pop_front();
  std::deque<Transfer>& queue = transfers_[key];
  Callback on_transferred;
  if (queue.front().remaining_bytes == 0) {
    on_transferred = std::move(queue.front().on_transferred);
    queue.pop_front();
  }
  if (!queue.empty()) round_robin_keys_.push_back(key);
  if (!round_robin_keys_.empty()) transfer_next_packet();
  if (on_transferred) on_transferred();
}

}  // namespace mayfly
