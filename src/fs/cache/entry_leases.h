#pragma once

#include <optional>

#include <absl/container/btree_map.h>

#include "base/condition.h"
#include "base/ids.h"

namespace mayfly {

/// The directory entries on which requests in flight depend. The node delays giving back their
/// delegations. Methods run on the executor.
class EntryLeases {
 public:
  struct Delegation {
    ShardId shard;
    FileId file;
  };

  /// Protects an entry, and the mode of the directory that holds it. Returns a serial number.
  uint64_t add_lease(Delegation entry, Delegation parent) {
    leases_[next_serial_] = {entry, parent};
    return next_serial_++;
  }

  void remove_lease(uint64_t serial) {
    leases_.erase(serial);
    removed_.notify_all();
  }

  /// Waits for the end of the present leases on `file` from `shard`, or on all its files.
  Task<> wait_for_leases(ShardId shard, std::optional<FileId> file) {
    const auto is_affected = [&](Delegation delegation) {
      return delegation.shard == shard && file.value_or(delegation.file) == delegation.file;
    };
    std::vector<uint64_t> serials;
    for (const auto& [serial, lease] : leases_) {
      if (is_affected(lease.first) || is_affected(lease.second)) serials.push_back(serial);
    }
    for (const uint64_t serial : serials) {
      while (leases_.contains(serial)) co_await removed_.wait();
    }
  }

 private:
  absl::btree_map<uint64_t, std::pair<Delegation, Delegation>> leases_;
  uint64_t next_serial_ = 0;
  Condition removed_;
};

}  // namespace mayfly
