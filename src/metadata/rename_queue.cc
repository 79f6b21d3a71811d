#include "metadata/rename_queue.h"

namespace mayfly {
namespace {

/// A move without an attempt for this long counts as abandoned.
constexpr Duration kMaxAttemptInterval = 3s;

}  // namespace

bool RenameQueue::record_attempt(FileId directory, TimePoint now) {
  const uint64_t ticket = tickets_.try_emplace(directory, ++ticket_count_).first->second;
  moves_[ticket] = {directory, now};
  size_t older_count = 0;
  for (auto older = moves_.begin(); older->first != ticket && older_count < kEligibleCount;) {
    if (now - older->second.attempt_time > kMaxAttemptInterval) {
      tickets_.erase(older->second.directory);
      older = moves_.erase(older);
    } else {
      ++older_count;
      ++older;
    }
  }
  return older_count < kEligibleCount;
}

void RenameQueue::remove_move(FileId directory) {
  moves_.erase(tickets_.extract(directory).mapped());
}

}  // namespace mayfly
