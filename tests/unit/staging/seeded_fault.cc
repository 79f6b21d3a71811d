#include "staging/seeded_fault.h"

#include <absl/cleanup/cleanup.h>

#include "base/planted_bug.h"

namespace mayfly {

SeededFault::SeededFault(StagingCluster& cluster, uint64_t seed)
    : cluster_(cluster),
      nodes_(cluster.get_nodes()),
      kind_(static_cast<Kind>(seed % kKindCount)),
      victim_{static_cast<uint32_t>(seed % 2)} {}

void SeededFault::schedule_fault(std::function<void(const SimulatedArchive::Operation&)> observer,
                                 bool is_enabled) {
  const uint64_t operation_index = cluster_.get_simulation().get_random_below(200);
  cluster_.get_archive().set_faults({.before_operation = [=, this](const auto& operation) {
    if (observer) observer(operation);
    if (is_enabled && operation_count_++ == operation_index) {
      cluster_.get_simulation().schedule_event(0s, [this] { inject_fault(); });
    }
    return Status();
  }});
}

void SeededFault::heal_fault() {
  nodes_.is_alive(victim_) ? nodes_.resume_node(victim_) : nodes_.restart_node(victim_);
  nodes_.heal_partitions();
  nodes_.get_network().set_conditions({});
}

void SeededFault::end_fault() {
  ASSERT_TRUE(has_injected_fault_);
  heal_fault();
  cluster_.get_simulation().run_for(10s);
  ASSERT_TRUE(nodes_.wait_until_protected());
}

void SeededFault::inject_fault() {
  has_injected_fault_ = true;
  switch (kind_) {
    case Kind::kSilentCrash:
    case Kind::kAnnouncedCrash:
      return nodes_.crash_node(victim_, kind_ == Kind::kAnnouncedCrash);
    case Kind::kPause:
      return nodes_.pause_node(victim_);
    case Kind::kIsolation:
      return nodes_.partition_nodes({victim_});
    case Kind::kUnreliableNetwork:
      return nodes_.get_network().set_conditions(
          {.loss_probability = 0.005, .duplicate_probability = 0.1, .reorder_probability = 0.005});
  }
}

uint64_t get_seed_count() {
  const char* text = std::getenv("MAYFLY_STAGING_SEEDS");
  return text != nullptr ? std::stoull(text) : 30;
}

Tree clear_directory_mtimes(Tree tree) {
  for (auto& [path, entry] : tree) {
    if (entry.type == EntryType::kDirectory) entry.attributes.mtime_ns = 0;
  }
  return tree;
}

void expect_rule_is_needed(std::string_view bug_name, testing::AssertionResult (*scenario)()) {
  EXPECT_TRUE(scenario());
  planted_bug = bug_name;
  const absl::Cleanup restore_rule = [] { planted_bug = {}; };
  EXPECT_FALSE(scenario());
}

}  // namespace mayfly
