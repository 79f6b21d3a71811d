#include "bench/registry.h"

namespace mayfly::bench {

Registry::Registry(std::string workload, uint64_t group_count, uint64_t local_process_count)
    : workload_(std::move(workload)), process_indexes_(group_count) {
  for (uint64_t index = local_process_count == 0 ? 1 : 0; index < group_count; ++index) {
    incomplete_groups_.insert(index);
  }
}

Status Registry::add_worker(ConnectionId connection, const Registration& registration) {
  const uint64_t group_index = registration.group_index;
  if (registration.workload != workload_) {
    return make_error(EINVAL, "group {} has the workload '{}', but group 0 has '{}'", group_index,
                      registration.workload, workload_);
  }
  if (group_index >= process_indexes_.size()) {
    return make_error(EINVAL, "group {} registered, but --groups is {}", group_index,
                      process_indexes_.size());
  }
  std::set<uint64_t>& processes = process_indexes_[group_index];
  if (!incomplete_groups_.contains(group_index) ||
      !processes.insert(registration.process_index).second) {
    return make_error(EINVAL, "group {} was started twice", group_index);
  }
  if (processes.size() == registration.process_count) incomplete_groups_.erase(group_index);
  workers_.emplace(connection, registration);
  return {};
}

}  // namespace mayfly::bench
