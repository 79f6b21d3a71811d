#pragma once

#include "storage/spiller.h"

namespace mayfly {

/// Keeps the store from using its disk while the node is retired or its writes hang, and probes the
/// disk until it has worked for long enough to be used again. That time doubles with each
/// retirement.
class DiskRetirement {
 public:
  DiskRetirement(Executor& executor, DiskAllocator& allocator, PageIo& page_io, Spiller& spiller)
      : executor_(executor), allocator_(allocator), page_io_(page_io), spiller_(spiller) {}

  /// See `Store`. Each call also starts the probes if the disk has failed.
  void set_retired(bool is_retired);
  DiskHealth get_health() const;
  void report_corruption();

 private:
  Task<> probe_until_recovered(uint32_t max_service_time_us);
  Task<> check_integrity();
  /// These write a page of each device, or of one, and read it back. They return EILSEQ if the
  /// bytes differ.
  Task<Status> probe_disk();
  Task<Status> probe_device(size_t device_index);

  Executor& executor_;
  DiskAllocator& allocator_;
  PageIo& page_io_;
  Spiller& spiller_;
  bool is_retired_ = false;
  bool is_checking_integrity_ = false;
  bool is_probing_ = false;
  int required_probe_count_ = 30;
};

}  // namespace mayfly
