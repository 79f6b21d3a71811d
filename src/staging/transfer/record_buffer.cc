#include "staging/transfer/record_buffer.h"

#include "base/planted_bug.h"

namespace mayfly::staging {
namespace {

constexpr Duration kMinDelay = 100ms;
constexpr size_t kMaxGroupBytes = 64 * kKiB;
/// Without its path and its error.
constexpr size_t kBytesPerRecord = 256;

}  // namespace

bool RecordBuffer::is_full() const { return byte_count_ >= kMaxGroupBytes; }

Task<Status> RecordBuffer::add_records(std::vector<FileRecord> records) {
  while (is_full()) co_await group_taken_.wait();
  for (FileRecord& record : records) {
    byte_count_ += kBytesPerRecord + record.path.size() + (record.error ? record.error->size() : 0);
    events_.emplace_back(std::move(record));
  }
  if (is_full()) group_ready_.notify_all();
  if (!events_.empty() && !std::exchange(has_sender_, true)) senders_.spawn(send_groups());
  co_return attempt_.check_active();
}

Task<> RecordBuffer::flush_records() {
  if (is_bug_planted("staging_drops_buffered_records")) events_.clear();
  is_flushing_ = true;
  group_ready_.notify_all();
  std::ignore = co_await senders_.join();
}

Task<Status> RecordBuffer::send_groups() {
  while (!events_.empty()) {
    const TimePoint deadline =
        attempt_.get_environment().executor.get_time() + publisher_.get_collection_delay(kMinDelay);
    if (!is_full() && !is_flushing_) co_await group_ready_.wait(deadline);
    std::vector<ReportEvent> group = std::exchange(events_, {});
    byte_count_ = 0;
    group_taken_.notify_all();
    // The records of a cancelled attempt are dropped.
    std::ignore = co_await publisher_.publish_events(attempt_, std::move(group));
  }
  has_sender_ = false;
  co_return {};
}

}  // namespace mayfly::staging
