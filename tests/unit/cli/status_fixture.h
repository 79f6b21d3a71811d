#pragma once

#include <gtest/gtest.h>

#include "cli/output/store_status.h"

namespace mayfly {

/// The reports of a store whose nodes are all ready. Tests change them to describe faults.
class StatusFixture : public testing::Test {
 protected:
  static constexpr uint64_t kNodeCapacity = 100 * kGiB;

  StatusFixture() { create_nodes(3); }

  void create_nodes(uint32_t node_count) {
    nodes.clear();
    for (uint32_t rank = 0; rank < node_count; ++rank) {
      nodes.push_back({.rank = {rank}, .host_name = fmt::format("node{}", rank), .mount = "/mnt"});
    }
    reports.assign(node_count, make_ready_report());
  }

  static NodeReport make_ready_report() {
    return {.capacity_bytes = kNodeCapacity, .has_lease = true, .epoch = {1}};
  }

  StoreStatus get_status() const { return summarize_reports(nodes, reports); }

  NodeTable nodes;
  std::vector<Result<NodeReport>> reports;
};

}  // namespace mayfly
