#include "cli/commands/status_commands.h"

#include <unistd.h>

#include <thread>

#include "cli/commands/staging_commands.h"
#include "cli/job/status_poller.h"
#include "cli/output/staging_status.h"
#include "cli/output/status_formats.h"
#include "cli/output/status_table.h"
#include "cli/output/text_output.h"
#include "cli/output/traffic_totals.h"
#include "daemon/state_directory.h"
#include "daemon/system.h"
#include "staging/job/job_client.h"
#include "staging/transfer/progress.h"
#include "staging/transfer/rotating_channel.h"

namespace mayfly {
namespace {

constexpr const char* kClearScreen = "\x1b[H\x1b[J";

class RateMeter {
 public:
  /// Returns the line with the rates since the previous call, or nothing at the first call.
  std::string format_rates(const StoreStatus& status, TimePoint time) {
    const TrafficBytes previous_bytes = totals_.get_bytes();
    totals_.add_status(status);
    const std::optional<TimePoint> previous_time = std::exchange(time_, time);
    if (!previous_time) return "";
    const double seconds = convert_to_seconds(time - *previous_time);
    std::vector<std::string> rates;
    for (size_t index = 0; index < kTrafficKinds.size(); ++index) {
      const uint64_t byte_count = totals_.get_bytes()[index] - previous_bytes[index];
      if (byte_count == 0) continue;
      rates.push_back(fmt::format("{}/s {}",
                                  format_bytes(static_cast<double>(byte_count) / seconds),
                                  kTrafficKinds[index].label));
    }
    if (rates.empty()) rates.emplace_back("none");
    return fmt::format("traffic: {}\n", fmt::join(rates, ", "));
  }

 private:
  TrafficTotals totals_;
  std::optional<TimePoint> time_;
};

/// Lists the directories of the job's stage-outs.
Result<Backlog> measure_backlog(const StoreAccess& store) {
  constexpr Duration kPlanQueryTimeout = 5s;
  const DaemonConnector connector = make_daemon_connector(store);
  ASSIGN_OR_RETURN(const StageOutPlan plan, staging::RotatingChannel(connector).call_daemon(
                                                staging::QueryPlan{}, kPlanQueryTimeout));
  std::optional<Backlog> backlog;
  for (const Transfer& transfer : plan.transfers) {
    if (transfer.direction != Direction::kStageOut || transfer.is_checkpoint) continue;
    staging::OpenJob request{.transfer = transfer, .mode = staging::JobMode::kBacklog};
    request.transfer.is_fallback = true;  // A background pass occupies the other pools.
    ASSIGN_OR_RETURN(const staging::Totals totals, staging::run_job(connector, request, {}));
    if (!backlog) backlog.emplace();
    backlog->closed_file_count += totals.copied_file_count;
    backlog->closed_bytes += totals.copied_bytes;
    backlog->open_file_count += totals.open_file_count;
    backlog->failure_count += totals.failure_count - totals.open_file_count;
  }
  if (!backlog) return Error{EINVAL, "--backlog needs a running `mayfly run` with --stage-out"};
  return *backlog;
}

std::string format_status(const Arguments& arguments, const StoreStatus& status,
                          const std::string& rates = "") {
  if (arguments.prints_json) return format_status_json(status);
  return format_status_overview(status) + format_staging_lines(status) + rates + "\n" +
         format_node_table(status, arguments.lists_all_nodes);
}

Status watch_status(const Arguments& arguments, const StoreAccess& store) {
  const bool redraws = !arguments.prints_json && ::isatty(STDOUT_FILENO) != 0;
  const char* const prefix = redraws ? kClearScreen : "";
  const char* const suffix = redraws || arguments.prints_json ? "" : "\n";
  StatusPoller poller(store);
  RateMeter meter;
  while (load_store(arguments.get_state_directory()).get_code() != ENOENT) {
    const TimePoint time = get_steady_time();
    const StoreStatus status = poller.query_status();
    RETURN_IF_ERROR(print_text(
        prefix + format_status(arguments, status, meter.format_rates(status, time)) + suffix));
    std::this_thread::sleep_until(time + arguments.watch_interval);
  }
  return {};
}

}  // namespace

Status print_status(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const StoreAccess store, connect_to_store(arguments.get_state_directory()));
  if (arguments.watches_status) return watch_status(arguments, store);
  StoreStatus status = query_store_status(store);
  if (arguments.measures_backlog) {
    ASSIGN_OR_RETURN(status.backlog, measure_backlog(store));
  }
  return print_text(format_status(arguments, status));
}

Status print_metrics(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const StoreAccess store, connect_to_store(arguments.get_state_directory()));
  return print_text(format_metrics(query_store_status(store)));
}

}  // namespace mayfly
