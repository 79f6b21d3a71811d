#pragma once

#include "base/task_group.h"
#include "staging/stage_out/publisher.h"

namespace mayfly::staging {

/// Publishes the records of one directory in groups. A directory has a batch for nearly each node,
/// and a call for each batch would make the coordinator the limit of a job.
class RecordBuffer {
 public:
  /// The arguments must outlive the buffer.
  RecordBuffer(Publisher& publisher, Attempt& attempt)
      : publisher_(publisher), attempt_(attempt), senders_(attempt.get_environment().executor) {}

  /// Publishes `records` within a second if the coordinator has space. Waits while the buffer is
  /// full. Fails only if the attempt is cancelled.
  Task<Status> add_records(std::vector<FileRecord> records);

  /// Returns once the coordinator has all records, or the attempt is cancelled. Await it after the
  /// last `add_records`, and before destroying the buffer.
  Task<> flush_records();

 private:
  bool is_full() const;
  Task<Status> send_groups();

  Publisher& publisher_;
  Attempt& attempt_;
  std::vector<ReportEvent> events_;
  size_t byte_count_ = 0;  ///< An estimate for `events_`.
  bool has_sender_ = false;
  bool is_flushing_ = false;
  Condition group_ready_;
  Condition group_taken_;
  TaskGroup senders_;
};

}  // namespace mayfly::staging
