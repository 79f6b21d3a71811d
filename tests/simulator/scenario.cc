#include "simulator/scenario.h"

#include <fmt/ranges.h>

namespace mayfly {
namespace {

/// The linearizability search grows exponentially with the number of concurrent operations.
constexpr uint32_t kMaxClientCount = 14;

/// Adds each value of `Enum` with `probability`, and with a random weight.
template <typename Enum>
void add_weighted_subset(Simulation& simulation, double probability, std::vector<Enum>& values) {
  for (uint8_t value = 0; value < static_cast<uint8_t>(Enum::kCount); ++value) {
    if (!simulation.draw_bool(probability)) continue;
    values.insert(values.end(), simulation.draw_element({1, 2, 3, 8}), static_cast<Enum>(value));
  }
}

ClusterOptions draw_cluster_options(Simulation& simulation) {
  ClusterOptions options{.rebalances = true};
  options.node_count = simulation.draw_element({2, 3, 3, 3, 3, 4, 4, 4, 4, 5, 5, 5, 6, 7});
  options.shard_count = simulation.draw_between(2, 10);
  options.chunk_size = simulation.draw_between(2, 4) * kBlockSize;
  options.io_timeout = simulation.draw_bool(0.2) ? 3s : 120s;
  options.max_drift_ppm = simulation.draw_element({0, 100, 5000});
  MemoryBudget& budget = options.budget;
  for (uint64_t* bytes : {&budget.client_bytes, &budget.reply_bytes, &budget.backfill_bytes}) {
    if (simulation.draw_bool(0.25)) *bytes = simulation.draw_between(2, 8) * kBlockSize;
  }
  if (simulation.draw_bool(0.15)) budget.metadata_cache_bytes = 2 * kKiB;
  // With a window of one or two requests, most parts of an import have not started.
  budget.staging_bytes = simulation.draw_element({64, 128, 4096}) * kKiB;
  // Derived from the drawn pools, so that both are tiny in some seeds.
  budget.readahead_bytes = budget.client_bytes;
  budget.block_cache_bytes = std::min(5 * budget.reply_bytes, 32 * kBlockSize);
  return options;
}

/// Makes some stores so small, and their workloads so large, that they spill or fill.
void draw_storage(Simulation& simulation, Scenario& scenario) {
  if (simulation.draw_bool(0.75)) return;
  scenario.is_space_limited = simulation.draw_bool(0.3);
  scenario.cluster.budget.store_bytes = simulation.draw_between(256, 384) * kKiB;
  scenario.cluster.disk_bytes =
      scenario.is_space_limited ? simulation.draw_element({0, 0, 256}) * kKiB : 64 * kMiB;
  scenario.file_span = 4 * scenario.cluster.chunk_size;
  scenario.has_only_large_writes = true;
  if (scenario.is_space_limited && simulation.draw_bool(0.3)) {
    scenario.cluster.extra_store_bytes[{1}] = scenario.cluster.budget.store_bytes;
  }
  if (scenario.cluster.disk_bytes > 0 && simulation.draw_bool(0.6)) {
    scenario.faults.insert(scenario.faults.end(), scenario.faults.size() + 1, Fault::kDiskFault);
  }
  for (const Action action : {Action::kWrite, Action::kRead}) {
    scenario.actions.insert(scenario.actions.end(), scenario.actions.size() / 3, action);
  }
}

void draw_workload(Simulation& simulation, Scenario& scenario) {
  const uint64_t chunk_size = scenario.cluster.chunk_size;
  scenario.clients_per_node =
      simulation.draw_between(1, std::min(4U, kMaxClientCount / scenario.cluster.node_count));
  scenario.name_count = simulation.draw_between(2, 5);
  scenario.file_span =
      simulation.draw_element<uint64_t>({200, chunk_size, 2 * chunk_size, 4 * chunk_size});
  if (simulation.draw_bool(0.3)) {
    scenario.far_offset = (uint64_t{1} << simulation.draw_between(24, 62)) - chunk_size / 2;
  }
  scenario.actions = {Action::kCreate, Action::kRead, Action::kLookUp};
  add_weighted_subset(simulation, simulation.draw_element({0.3, 0.5, 0.8}), scenario.actions);
}

/// Flushes are deferred only while several nodes each have several writable handles of a file.
void draw_shared_file(Simulation& simulation, Scenario& scenario) {
  scenario.shares_one_file = scenario.cluster.node_count >= 3 && simulation.draw_bool(0.12);
  if (!scenario.shares_one_file) return;
  scenario.name_count = 1;
  scenario.file_span = 4 * scenario.cluster.chunk_size;
  scenario.actions = {Action::kStat, Action::kRead, Action::kCreate, Action::kCreateTruncating};
  for (const Action action :
       {Action::kCreate, Action::kCreateTruncating, Action::kWrite, Action::kFlush}) {
    scenario.actions.insert(scenario.actions.end(), simulation.draw_element({1, 4, 12}), action);
  }
  for (const Action action : {Action::kLookUp, Action::kChmod, Action::kTruncate, Action::kAppend,
                              Action::kClose, Action::kLockedUpdate, Action::kUnlink}) {
    if (simulation.draw_bool(0.3)) scenario.actions.push_back(action);
  }
}

/// Two moves form a cycle only if they are concurrent, and each goes below the other's source.
void draw_directory_moves(Simulation& simulation, Scenario& scenario) {
  if (!simulation.draw_bool(0.02)) return;
  scenario.shares_one_file = false;
  scenario.name_count = 5;
  scenario.actions = {Action::kMakeDirectory, Action::kLookUp, Action::kRenameDirectory};
  scenario.actions.insert(scenario.actions.end(), 5, Action::kMoveDirectory);
}

/// A link count can disagree with the names only while a link or unlink spans two shards.
void draw_links(Simulation& simulation, Scenario& scenario) {
  if (!simulation.draw_bool(0.02)) return;
  scenario.name_count = 5;
  scenario.actions = {Action::kCreate, Action::kLookUp};
  for (const Action action : {Action::kMakeLink, Action::kUnlink, Action::kStat}) {
    scenario.actions.insert(scenario.actions.end(), 3, action);
  }
}

/// A lock is revoked only if its node is silent for about 10 s, and another node wants it then.
void draw_lock_contention(Simulation& simulation, Scenario& scenario) {
  if (scenario.cluster.node_count < 3 || !simulation.draw_bool(0.04)) return;
  scenario.name_count = 2;
  scenario.actions = {Action::kCreate, Action::kCreateTemporary, Action::kRead, Action::kWrite};
  scenario.actions.insert(scenario.actions.end(), 6, Action::kToggleLock);
  scenario.faults.insert(scenario.faults.end(), scenario.faults.size() + 1, Fault::kLongPause);
}

/// A store survives the loss of a domain only if it has three.
void draw_failure_domains(Simulation& simulation, Scenario& scenario) {
  if (scenario.cluster.node_count < 6 || !simulation.draw_bool(0.7)) return;
  scenario.cluster.domain_ids = simulation.draw_element<std::vector<uint32_t>>(
      {{0, 0, 1, 1, 2, 2, 3}, {0, 0, 0, 1, 1, 2, 2}, {0, 1, 0, 2, 0, 3, 1}});
  scenario.cluster.domain_ids.resize(scenario.cluster.node_count);
  scenario.faults.insert(scenario.faults.end(), scenario.faults.size() / 2 + 1,
                         Fault::kDomainCrash);
}

}  // namespace

std::string Scenario::to_string() const {
  return fmt::format(
      "nodes={} domains={} shards={} chunk_size={} store_bytes={} disk_bytes={} io_timeout={}s "
      "clients_per_node={} names={} faults={} excess_crashes={}",
      cluster.node_count, fmt::join(cluster.domain_ids, ","), cluster.shard_count,
      cluster.chunk_size, cluster.budget.store_bytes, cluster.disk_bytes, cluster.io_timeout / 1s,
      clients_per_node, name_count, fault_count, allows_excess_crashes);
}

Scenario draw_scenario(Simulation& simulation) {
  Scenario scenario{.cluster = draw_cluster_options(simulation)};
  draw_workload(simulation, scenario);
  draw_shared_file(simulation, scenario);
  draw_directory_moves(simulation, scenario);
  draw_links(simulation, scenario);
  add_weighted_subset(simulation, 0.5, scenario.faults);
  draw_lock_contention(simulation, scenario);
  draw_storage(simulation, scenario);
  draw_failure_domains(simulation, scenario);
  scenario.fault_count = scenario.faults.empty() ? 0 : simulation.draw_between(0, 10);
  scenario.allows_excess_crashes = simulation.draw_bool(0.15);
  return scenario;
}

}  // namespace mayfly
