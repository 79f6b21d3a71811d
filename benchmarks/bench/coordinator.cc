#include "bench/coordinator.h"

#include <limits>
#include <ranges>

#include "bench/rank_table.h"
#include "bench/registry.h"

namespace mayfly::bench {
namespace {

using Clock = std::chrono::steady_clock;

/// Lists the first few of `indexes`.
std::string format_indexes(const auto& indexes) {
  constexpr size_t kMaxListedCount = 16;
  std::vector<uint64_t> listed;
  std::ranges::copy(indexes | std::views::take(kMaxListedCount), std::back_inserter(listed));
  const size_t omitted_count = std::ranges::size(indexes) - listed.size();
  return fmt::format("{}{}", fmt::join(listed, ", "),
                     omitted_count > 0 ? fmt::format(" and {} more", omitted_count) : "");
}

Status wait_for_workers(MessageServer& server, Registry& registry, std::chrono::seconds timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  while (!registry.get_incomplete_groups().empty()) {
    const Result<ServerEvent> event = server.wait_for_event(deadline);
    if (event.get_code() == ETIMEDOUT) {
      return make_error(ETIMEDOUT, "groups missing after --startup-timeout {}: {}", timeout.count(),
                        format_indexes(registry.get_incomplete_groups()));
    }
    RETURN_IF_ERROR(event);
    if (!event->message) {
      const auto worker = registry.get_workers().find(event->connection);
      if (worker == registry.get_workers().end()) continue;
      return make_error(EIO, "group {} failed during startup: {}", worker->second.group_index,
                        event->message.get_error().to_string());
    }
    if (const auto* registration = std::get_if<Registration>(&*event->message)) {
      RETURN_IF_ERROR(registry.add_worker(event->connection, *registration));
    }
  }
  return {};
}

/// Runs the phases on the registered workers. Invariant: a rank has at most one assignment in
/// progress, so it moves only after its worker has replied or disconnected.
class PhaseRunner {
 public:
  PhaseRunner(MessageServer& server, const CoordinatorOptions& options, RankTable ranks)
      : server_(server), options_(options), ranks_(std::move(ranks)) {}

  Result<RunReport> run_workload(const Workload& workload) {
    report_ = {workload.description, ranks_.get_rank_count(), ranks_.get_node_count()};
    for (const Phase& phase : workload.phases) {
      if (const Status status = run_phase(phase); !status) {
        return make_error(status.get_code(), "phase {}: {}", phase.name,
                          status.get_error().to_string());
      }
    }
    report_.lost_nodes = ranks_.get_lost_nodes();
    return report_;
  }

 private:
  struct PendingAssignment {
    Assignment assignment;
    ConnectionId executor = 0;
  };

  Status run_phase(const Phase& phase) {
    const uint64_t phase_index = report_.phases.size();
    report_.phases.push_back({.name = phase.name,
                              .start_time = std::chrono::system_clock::now(),
                              .node_times = std::vector<Duration>(ranks_.get_node_count())});
    phase_start_time_ = Clock::now();
    for (uint64_t index = 0; index < ranks_.get_rank_count(); ++index) {
      const Rank rank = ranks_.get_rank(index);
      if (phase.get_step_count(rank) == 0) continue;
      send_assignment({.phase_index = phase_index,
                       .rank = rank,
                       .reports_midpoint = index == 0 && phase.name == options_.midpoint_phase});
    }
    while (!pending_.empty()) {
      const auto event = server_.wait_for_event(phase_start_time_ + options_.phase_timeout);
      if (event.get_code() == ETIMEDOUT) {
        return make_error(ETIMEDOUT, "ranks unfinished after --phase-timeout {}: {}",
                          options_.phase_timeout.count(),
                          format_indexes(std::views::keys(pending_)));
      }
      RETURN_IF_ERROR(event);
      RETURN_IF_ERROR(handle_event(*event));
    }
    report_.phases.back().wall_time = Clock::now() - phase_start_time_;
    return {};
  }

  void send_assignment(Assignment assignment) {
    const ConnectionId executor = ranks_.get_executor(assignment.rank.index);
    pending_[assignment.rank.index] = {assignment, executor};
    server_.send_message(executor, assignment);
  }

  Status handle_event(const ServerEvent& event) {
    const std::optional<uint64_t> node_index = ranks_.find_node(event.connection);
    if (!node_index) return {};
    if (!event.message) {
      RETURN_IF_ERROR(handle_node_loss(*node_index, event.message.get_error().to_string()));
      repeat_assignments(event.connection);
    } else if (const auto* completion = std::get_if<Completion>(&*event.message)) {
      return handle_completion(*node_index, *completion);
    } else if (std::holds_alternative<MidpointNotice>(*event.message)) {
      // Rank 0 passes the midpoint again if its own node is the one that is lost.
      if (!std::exchange(has_reached_midpoint_, true)) options_.on_midpoint();
    }
    return {};
  }

  Status handle_completion(uint64_t node_index, const Completion& completion) {
    const auto entry = pending_.extract(completion.rank_index);
    if (!entry) return make_error(EPROTO, "rank {} completed twice", completion.rank_index);
    report_.phases.back().statistics.merge(completion.statistics);
    report_.phases.back().node_times[node_index] = Clock::now() - phase_start_time_;
    if (completion.error.empty()) {
      if (entry.mapped().assignment.retry_step_limit == 0) {
        report_.phases.back().survivor_time = Clock::now() - phase_start_time_;
      }
      return {};
    }
    if (!completion.is_mount_failure) {
      return make_error(EIO, "rank {}: {}", completion.rank_index, completion.error);
    }

    RETURN_IF_ERROR(handle_node_loss(node_index, completion.error));
    Assignment assignment = entry.mapped().assignment;
    assignment.first_step = completion.failed_step;
    assignment.retry_step_limit = completion.failed_step + 1;
    send_assignment(assignment);
    return {};
  }

  Status handle_node_loss(uint64_t node_index, const std::string& cause) {
    const std::string& directory = ranks_.get_directory(node_index);
    const Status status = options_.max_lost_node_count > 0
                              ? ranks_.mark_node_lost(node_index, options_.max_lost_node_count)
                              : make_error(EIO, "--tolerate-node-loss is not set");
    if (!status) {
      return make_error(EIO, "lost node {} ({}), and {}: {}", node_index, directory,
                        status.get_error().message, cause);
    }
    if (!report_.node_loss) {
      report_.node_loss = {node_index, directory, report_.phases.back().name, cause};
    }
    return {};
  }

  /// The progress of a disconnected worker is unknown, so each of its steps is a retry.
  void repeat_assignments(ConnectionId executor) {
    for (auto& [rank_index, pending] : pending_) {
      if (pending.executor != executor) continue;
      pending.assignment.retry_step_limit = std::numeric_limits<uint64_t>::max();
      send_assignment(pending.assignment);
    }
  }

  MessageServer& server_;
  const CoordinatorOptions& options_;
  RankTable ranks_;
  RunReport report_;
  TimePoint phase_start_time_;
  std::map<uint64_t, PendingAssignment> pending_;  ///< By rank index.
  bool has_reached_midpoint_ = false;
};

}  // namespace

Result<RunReport> coordinate_run(MessageServer& server, const Workload& workload,
                                 const CoordinatorOptions& options) {
  Registry registry(workload.description, options.group_count, options.local_process_count);
  Result<RunReport> report = [&]() -> Result<RunReport> {
    RETURN_IF_ERROR(wait_for_workers(server, registry, options.startup_timeout));
    return PhaseRunner(server, options, RankTable(registry.get_workers())).run_workload(workload);
  }();
  for (const auto& [connection, registration] : registry.get_workers()) {
    server.send_message(connection, Shutdown{report.is_ok()});
  }
  return report;
}

}  // namespace mayfly::bench
