#include "simulator/seed_run.h"

#include <boost/container_hash/hash.hpp>
#include <fmt/ranges.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include "checker/checks.h"
#include "fs/imports/import_control.h"
#include "metadata/files/users.h"
#include "replication/space/space.h"
#include "simulator/fault_injector.h"
#include "simulator/final_checks.h"
#include "simulator/imported_input.h"
#include "simulator/workload.h"

namespace mayfly {
namespace {

constexpr Duration kInjectionPeriod = 10s;
constexpr Duration kWorkloadDuration = 15s;
constexpr uint32_t kFaultlessBurstCount = 4;

/// The store must be fully available this long after the last fault has ended.
constexpr Duration kRecoveryTimeout = 60s;

/// Bounds the operations with which a client finishes its burst and closes its handles.
constexpr int kMaxFinalOperationCount = 20;

/// Time for delayed frames to arrive, and for abandoned operations to be completed or undone.
constexpr Duration kSettlingTime = 10s;

/// A view that has lasted this long counts as stable.
constexpr Duration kQuietTime = 3s;

constexpr Duration kPollInterval = 100ms;

/// Prefixes log lines with the simulated time while it exists.
class ScopedLogClock {
 public:
  explicit ScopedLogClock(const Simulation& simulation) {
    spdlog::set_formatter(std::make_unique<Formatter>(simulation));
  }
  ~ScopedLogClock() { spdlog::set_formatter(std::make_unique<spdlog::pattern_formatter>()); }

 private:
  struct Formatter final : spdlog::formatter {
    explicit Formatter(const Simulation& source) : simulation(source) {}

    void format(const spdlog::details::log_msg& message, spdlog::memory_buf_t& output) override {
      fmt::format_to(std::back_inserter(output), "{:10.6f} {}\n",
                     simulation.get_time().time_since_epoch() / 1.0s, message.payload);
    }
    std::unique_ptr<spdlog::formatter> clone() const override {
      return std::make_unique<Formatter>(simulation);
    }

    const Simulation& simulation;
  };
};

std::string describe_view(const View& view) {
  constexpr std::array kStateNames = {"", " syncing", " waiting", " lost"};
  std::string text = fmt::format("view {}: members {}; shards", view.get_epoch(),
                                 fmt::join(view.get_members(), ","));
  for (ShardId shard; shard.value < view.get_shard_count(); ++shard.value) {
    const ShardAssignment& assignment = view.get_assignment(shard);
    text += fmt::format(" {}=({},{}{})", shard, assignment.primary.node, assignment.backup.node,
                        kStateNames.at(static_cast<size_t>(assignment.state)));
    if (const auto target = view.find_migration_target(shard))
      text += fmt::format("->{}", target->node);
  }
  return text;
}

class SeedRun {
 public:
  explicit SeedRun(uint64_t seed)
      : simulation_(seed),
        log_clock_(simulation_),
        scenario_(draw_scenario(simulation_)),
        history_{.chunk_size = scenario_.cluster.chunk_size,
                 .io_timeout = scenario_.cluster.io_timeout,
                 .is_fault_free = scenario_.fault_count == 0,
                 .recovery_deadline = TimePoint(kWorkloadDuration + kRecoveryTimeout)},
        input_(draw_input(simulation_, scenario_, history_)),
        workload_(simulation_, scenario_, history_),
        cluster_(simulation_, make_cluster_options(/*is_partitioned=*/seed % 2 == 0)),
        injector_(cluster_, scenario_, history_, [this] { workload_.start_burst(); }) {
    spdlog::info("seed {}: {}", seed, scenario_.to_string());
    record_view(cluster_.get_latest_view());
    history_.has_slow_source = input_ != nullptr;
    poll_space();
  }

  SeedResult run_scenario() {
    if (input_) input_->begin_import(cluster_);
    start_clients();
    for (uint32_t index = 0; index < kFaultlessBurstCount; ++index) {
      simulation_.schedule_event(
          simulation_.get_random_duration(0s, kInjectionPeriod / (index + 1)),
          [this] { workload_.start_burst(); });
    }
    injector_.schedule_faults(kInjectionPeriod);
    const TimePoint end_time(kWorkloadDuration);
    if (input_)
      std::ignore = input_->run_until_imported(cluster_, end_time - simulation_.get_time());
    simulation_.run_for(end_time - simulation_.get_time());
    injector_.heal_faults();
    workload_.stop_clients();
    const Status recovery = check_recovery();
    // A violation in the history is usually the cause of a wrong final state, so it comes first.
    const Status consistency = checker::check_history(history_);
    return {consistency ? recovery : consistency, collect_statistics(), compute_digest()};
  }

 private:
  void start_clients() {
    has_clients_ = true;
    for (const NodeId id : cluster_.get_live_nodes()) {
      SimulatedNode& node = cluster_.get_node(id);
      node.get_executor().post([this, &node] { workload_.start_clients(node); });
    }
  }

  ClusterOptions make_cluster_options(bool is_partitioned) {
    ClusterOptions options = scenario_.cluster;
    options.is_partitioned = is_partitioned;
    options.attach_services = [this](SimulatedNode& node) {
      node.get_membership().add_observer([this, &node](const ViewChange& change, auto /*changed*/) {
        history_.epoch_times[node.get_view().get_epoch()].push_back(simulation_.get_time());
        // A view can begin and end a shortage between two polls.
        simulation_.schedule_event(0s, [this] { record_space_shortage(); });
        if (node.get_view().get_epoch() <= history_.latest_epoch) return;
        record_view(node.get_view());
        for (const NodeId exited : change.exited) {
          history_.daemon_ends.emplace(exited, history_.latest_epoch);
        }
        migration_count_ += std::ranges::count(change.migration_steps, MigrationAction::kCommit,
                                               &MigrationStep::action);
        if (simulation_.draw_bool(0.3)) workload_.start_burst();
        injector_.handle_new_view(change);
      });
      node.get_disk().set_damage_observer(
          std::bind_front(&checker::History::record_damage, &history_));
      if (input_) node.get_stack().get_import_control().set_source(*input_);
      node.get_executor().spawn(record_sole_survivals(node));
      if (has_clients_) workload_.start_clients(node);
      return nullptr;
    };
    return options;
  }

  Task<> record_sole_survivals(SimulatedNode& node) {
    Membership& membership = node.get_membership();
    while (true) {
      while (!membership.is_sole_survivor()) co_await membership.get_change_condition().wait();
      history_.sole_survivals.push_back({node.get_id(), simulation_.get_time()});
      checker::SoleSurvival& survival = history_.sole_survivals.back();
      Executor& executor = node.get_executor();
      // A pause of the node counts as one interval at most.
      for (Duration running_time = 0s; membership.is_sole_survivor();) {
        if (running_time > checker::kReadOnlyDelay) {
          survival.read_only_time = std::min(survival.read_only_time, simulation_.get_time());
        }
        const TimePoint start_time = executor.get_time();
        co_await membership.get_change_condition().wait(start_time + kPollInterval);
        running_time += std::min(executor.get_time() - start_time, kPollInterval);
      }
      survival.end = simulation_.get_time();
    }
  }

  bool is_space_short() const {
    return scenario_.is_space_limited ||
           std::ranges::any_of(cluster_.get_live_nodes(), [&](NodeId id) {
             SimulatedNode& node = cluster_.get_node(id);
             return node.get_store().get_usage().is_disk_capacity_reduced &&
                    node.get_view().count_copies(id) > 0;
           });
  }

  void poll_space() {
    record_space_shortage();
    simulation_.schedule_event(kPollInterval, [this] { poll_space(); });
  }

  void record_space_shortage() {
    if (!is_space_short()) return;
    const TimePoint now = simulation_.get_time();
    std::vector<checker::Period>& shortages = history_.space_shortages;
    if (shortages.empty() || shortages.back().end < now) shortages.push_back({now - kPollInterval});
    shortages.back().end = now + kPollInterval;
  }

  void record_view(const View& view) {
    spdlog::info("{}", describe_view(view));
    history_.latest_epoch = view.get_epoch();
    for (NodeId node; node.value < view.get_node_count(); ++node.value) {
      if (view.is_destroyed({node, {view.get_epoch().value - 1}}) && view.get_epoch() > Epoch{1}) {
        history_.daemon_ends.emplace(node, history_.latest_epoch);
      }
      const LeaseId previous = std::exchange(lease_ids_[node], view.get_lease_id(node));
      if (previous != LeaseId{} && previous != lease_ids_[node]) {
        history_.lease_ends.emplace(node, history_.latest_epoch);
      }
      if (view.is_member(node) && previous != lease_ids_[node]) {
        history_.lease_starts.emplace(node, history_.latest_epoch);
      }
    }
  }

  Status wait_for_protection() {
    if (cluster_.wait_until_protected(kRecoveryTimeout)) return {};
    return make_error(ETIMEDOUT, "recovery: the healed cluster is not protected in {}",
                      describe_view(cluster_.get_latest_view()));
  }

  /// Returns whether a live node could take a second copy of `shard`. Half of its free space is
  /// left out, for the grants that it has made.
  bool has_space_for_backup(ShardId shard) const {
    const CopyId primary = cluster_.get_latest_view().get_assignment(shard).primary;
    const Space required = cluster_.get_node(primary.node)
                               .get_stack()
                               .find_copy(shard, primary)
                               ->estimate_copy_space();
    return std::ranges::any_of(cluster_.get_live_nodes(), [&](NodeId node) {
      const StoreUsage usage = cluster_.get_node(node).get_store().get_usage();
      return node != primary.node && cluster_.get_latest_view().is_storage_member(node) &&
             fits_in(required, (usage.capacity - usage.used) * 0.5);
    });
  }

  /// In a tiny, full store, a shard may stay syncing if it fits on no other node.
  Status wait_for_availability() {
    Status protection = wait_for_protection();
    if (protection || !is_space_short() || !cluster_.is_stable()) return protection;
    const View& view = cluster_.get_latest_view();
    for (ShardId shard; shard.value < view.get_shard_count(); ++shard.value) {
      const ShardState state = view.get_assignment(shard).state;
      if (state == ShardState::kProtected) continue;
      if (state != ShardState::kSyncing || has_space_for_backup(shard)) return protection;
    }
    return {};
  }

  bool has_unclosed_handle(NodeId node, FileId file) const {
    using enum checker::OperationKind;
    int handle_count = 0;
    for (const checker::Operation& operation : history_.operations) {
      if (operation.node != node || operation.file != file) continue;
      if (operation.kind == kOpen || operation.kind == kCreate)
        handle_count += operation.has_succeeded() ? 1 : 0;
      if (operation.kind == kClose && operation.has_ended()) --handle_count;
    }
    return handle_count > 0;
  }

  /// Returns the nodes that a primary lists as a user or a writer of a file, in a gap, or as the
  /// closer of a file that they have not released.
  std::set<NodeId> list_nodes_with_open_files() const {
    const View& view = cluster_.get_latest_view();
    std::set<NodeId> nodes;
    const auto add_nodes = [&](const Users& users) {
      for (const LeasedNode user : users) nodes.insert(user.node);
      return true;
    };
    for (ShardId shard; shard.value < view.get_shard_count(); ++shard.value) {
      const CopyId primary = view.get_assignment(shard).primary;
      const ShardStore& store =
          *cluster_.get_node(primary.node).get_stack().find_copy(shard, primary);
      scan_prefix(store, "U", {}, [&](auto, std::string_view value) {
        return add_nodes(Decoder(value).read_value<Users>());
      });
      add_nodes(ReaderGrants::load_gap_users(store));
      scan_prefix(store, "I", {}, [&](std::string_view suffix, std::string_view value) {
        const auto inode = Decoder(value).read_value<Inode>();
        const FileId file{get_key_id(fmt::format("I{}", suffix))};
        for (const Closer& closer : inode.closers) {
          if (has_unclosed_handle(closer.node.node, file)) nodes.insert(closer.node.node);
        }
        return add_nodes(inode.writers);
      });
    }
    return nodes;
  }

  std::vector<NodeId> list_silently_dead_nodes() const {
    std::vector<NodeId> silent_nodes;
    for (NodeId node; node.value < scenario_.cluster.node_count; ++node.value) {
      if (cluster_.is_alive(node)) continue;
      const auto eviction =
          std::prev(history_.lease_ends.upper_bound({node, history_.latest_epoch}));
      if (!history_.daemon_ends.contains(*eviction)) silent_nodes.push_back(node);
    }
    return silent_nodes;
  }

  /// A node that has crashed silently keeps the files that it had open until its restart.
  Status restart_users_of_orphans() {
    const std::set<NodeId> users = list_nodes_with_open_files();
    std::vector<NodeId> silent_nodes = list_silently_dead_nodes();
    std::erase_if(silent_nodes, [&](NodeId node) { return !users.contains(node); });
    if (silent_nodes.empty()) return {};
    for (const NodeId node : silent_nodes) cluster_.restart_node(node);
    RETURN_IF_ERROR(wait_for_availability());
    simulation_.run_for(kSettlingTime);
    return {};
  }

  void record_lost_entries() {
    for (const checker::Operation& rename : history_.operations) {
      if (rename.kind != checker::OperationKind::kRename) continue;
      const checker::EntryKey entry = rename.new_entry;
      const ShardId shard = get_entry_shard(cluster_.get_layout(), {entry.directory, {entry.name}});
      if (cluster_.get_latest_view().get_assignment(shard).state == ShardState::kLost) {
        history_.lost_entries.insert(entry);
      }
    }
  }

  /// Without clients and faults, the rebalancer must stop proposing migrations. The quiet time
  /// also follows the last rejoin, after which the primaries poll that node for its orphans.
  Status wait_for_stable_view() {
    const TimePoint deadline = simulation_.get_time() + kRecoveryTimeout;
    const auto get_quiet_time = [&] {
      return history_.epoch_times[history_.latest_epoch].front() + kQuietTime;
    };
    while (true) {
      RETURN_IF_ERROR(wait_for_availability());
      if (history_.latest_epoch == Epoch{1} || simulation_.get_time() >= get_quiet_time())
        return {};
      if (simulation_.get_time() >= deadline) {
        return make_error(ETIMEDOUT, "recovery: the view keeps changing; it is now {}",
                          describe_view(cluster_.get_latest_view()));
      }
      simulation_.run_for(get_quiet_time() - simulation_.get_time());
    }
  }

  Status check_recovery() {
    if (input_) {
      input_->end_delays();
      if (!input_->run_until_imported(cluster_, kRecoveryTimeout) &&
          history_.data_loss_tick == checker::kNever && !is_space_short()) {
        return make_error(ETIMEDOUT, "recovery: the import or the re-protection does not end");
      }
    }
    const Status availability = wait_for_availability();
    if (history_.data_loss_tick == checker::kNever) RETURN_IF_ERROR(availability);
    if (!simulation_.run_until([this] { return !workload_.has_clients(); },
                               kRecoveryTimeout + kMaxFinalOperationCount * history_.io_timeout)) {
      return make_error(ETIMEDOUT, "recovery: an operation never returns");
    }
    if (!availability) {
      has_lost_data_ = true;
      record_lost_entries();
      return check_remaining_files(cluster_, history_);
    }
    history_.data_loss_tick = checker::kNever;  // Any excess crashes have lost nothing.
    simulation_.run_for(kSettlingTime);
    RETURN_IF_ERROR(restart_users_of_orphans());
    RETURN_IF_ERROR(wait_for_stable_view());
    history_.quiescent_tick = history_.next_tick;
    RETURN_IF_ERROR(check_final_state(cluster_, history_));
    return wait_for_protection();
  }

  RunStatistics collect_statistics() const {
    RunStatistics statistics{.operation_count = history_.operations.size(),
                             .eviction_count = history_.lease_ends.size(),
                             .migration_count = migration_count_,
                             .data_loss_count = has_lost_data_ ? 1U : 0U,
                             .coverage = injector_.get_coverage()};
    statistics.coverage.mark_history(history_);
    for (const checker::Operation& operation : history_.operations) {
      if (operation.has_succeeded()) ++statistics.success_count;
      if (operation.is_indeterminate()) ++statistics.indeterminate_count;
      if (operation.error == ENOSPC) ++statistics.no_space_count;
    }
    for (const NodeId node : cluster_.get_live_nodes()) {
      statistics.disk_read_count += cluster_.get_node(node).get_disk().get_statistics().read_count;
    }
    return statistics;
  }

  uint64_t compute_digest() {
    size_t digest = cluster_.get_network().get_frame_count();
    for (const checker::Operation& operation : history_.operations) {
      boost::hash_combine(
          digest, std::tuple(operation.end.time.time_since_epoch().count(), operation.error,
                             operation.file.value, operation.offset, operation.data.size()));
    }
    return digest;
  }

  Simulation simulation_;
  const ScopedLogClock log_clock_;
  const Scenario scenario_;
  checker::History history_;
  std::map<NodeId, LeaseId> lease_ids_;  ///< In `history_.latest_epoch`.
  uint64_t migration_count_ = 0;
  bool has_lost_data_ = false;
  bool has_clients_ = false;
  const std::unique_ptr<ImportedInput> input_;
  Workload workload_;
  SimulatedCluster cluster_;
  FaultInjector injector_;
};

}  // namespace

RunStatistics& RunStatistics::operator+=(const RunStatistics& other) {
  operation_count += other.operation_count;
  success_count += other.success_count;
  indeterminate_count += other.indeterminate_count;
  no_space_count += other.no_space_count;
  eviction_count += other.eviction_count;
  migration_count += other.migration_count;
  disk_read_count += other.disk_read_count;
  data_loss_count += other.data_loss_count;
  coverage += other.coverage;
  return *this;
}

SeedResult run_seed(uint64_t seed) { return SeedRun(seed).run_scenario(); }

}  // namespace mayfly
