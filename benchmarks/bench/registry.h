#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "bench/messages.h"
#include "bench/network.h"

namespace mayfly::bench {

/// Collects registrations until every process of every group is present. Not thread-safe.
class Registry {
 public:
  /// `local_process_count` is the size of group 0, the only group that may be empty.
  Registry(std::string workload, uint64_t group_count, uint64_t local_process_count);

  /// Fails if the worker has another workload, is outside the job, or is a duplicate.
  Status add_worker(ConnectionId connection, const Registration& registration);

  /// Returns the indexes of the groups that still lack a process.
  const std::set<uint64_t>& get_incomplete_groups() const { return incomplete_groups_; }

  const std::map<ConnectionId, Registration>& get_workers() const { return workers_; }

 private:
  std::string workload_;
  std::vector<std::set<uint64_t>> process_indexes_;  ///< For each group.
  std::set<uint64_t> incomplete_groups_;
  std::map<ConnectionId, Registration> workers_;
};

}  // namespace mayfly::bench
