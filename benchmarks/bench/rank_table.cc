#include "bench/rank_table.h"

#include <algorithm>
#include <tuple>

namespace mayfly::bench {

RankTable::RankTable(const std::map<ConnectionId, Registration>& workers) {
  for (const auto& [connection, registration] : workers) executors_.push_back(connection);
  std::ranges::sort(executors_, {}, [&](ConnectionId connection) {
    const Registration& worker = workers.at(connection);
    return std::tuple(worker.group_index, worker.process_index);
  });

  const Registration* previous = nullptr;
  uint64_t max_ranks_per_node = 0;
  for (const ConnectionId connection : executors_) {
    const Registration& worker = workers.at(connection);
    if (!previous || previous->group_index != worker.group_index ||
        previous->directory_index != worker.directory_index) {
      nodes_.push_back({worker.directory});
    }
    nodes_.back().workers.push_back(connection);
    node_indexes_[connection] = nodes_.size() - 1;
    max_ranks_per_node = std::max<uint64_t>(max_ranks_per_node, nodes_.back().workers.size());
    previous = &worker;
  }
  // A stride above half the rank count would wrap around towards the rank itself.
  node_stride_ = std::min(max_ranks_per_node, get_rank_count() / 2);
}

Rank RankTable::get_rank(uint64_t rank_index) const {
  return {rank_index, get_rank_count(), node_stride_};
}

std::optional<uint64_t> RankTable::find_node(ConnectionId connection) const {
  const auto entry = node_indexes_.find(connection);
  if (entry == node_indexes_.end()) return std::nullopt;
  return entry->second;
}

Status RankTable::mark_node_lost(uint64_t node_index, uint64_t max_lost_count) {
  if (lost_nodes_.contains(node_index)) return {};
  if (lost_nodes_.size() == max_lost_count) {
    return make_error(EIO, "node {} is lost already", fmt::join(lost_nodes_, " and node "));
  }
  std::vector<uint64_t> survivors;
  for (uint64_t distance = 1; distance < nodes_.size(); ++distance) {
    const uint64_t index = (node_index + distance) % nodes_.size();
    if (!lost_nodes_.contains(index)) survivors.push_back(index);
  }
  const uint64_t survivor_count = survivors.size();
  if (survivor_count == 0) return make_error(EIO, "no node survives");
  lost_nodes_.insert(node_index);

  uint64_t moved_count = 0;
  for (ConnectionId& executor : executors_) {
    if (find_node(executor) != node_index) continue;
    // Start opposite the lost node: on its neighbours, writer and reader would share a cache.
    const auto& workers =
        nodes_[survivors[(survivor_count / 2 + moved_count) % survivor_count]].workers;
    executor = workers[moved_count / survivor_count % workers.size()];
    ++moved_count;
  }
  return {};
}

}  // namespace mayfly::bench
