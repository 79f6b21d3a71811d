#include "bench/report.h"

#include <algorithm>

#include <nlohmann/json.hpp>

namespace mayfly::bench {
namespace {

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

double get_total_seconds(const RunReport& report) {
  Duration total{};
  for (const PhaseReport& phase : report.phases) total += phase.wall_time;
  return to_seconds(total);
}

double get_operation_rate(const PhaseReport& phase) {
  return static_cast<double>(phase.statistics.operation_count) / to_seconds(phase.wall_time);
}

double get_mib_rate(const PhaseReport& phase) {
  return static_cast<double>(phase.statistics.byte_count) / kMiB / to_seconds(phase.wall_time);
}

double get_latency_us(const PhaseReport& phase, double fraction) {
  return std::chrono::duration<double, std::micro>(phase.statistics.get_percentile(fraction))
      .count();
}

}  // namespace

std::string format_table(const RunReport& report) {
  std::string text = fmt::format("{}\nranks: {}, nodes: {}\n", report.workload, report.rank_count,
                                 report.node_count);
  if (const auto& loss = report.node_loss) {
    text += fmt::format("lost node {} ({}) in phase {}: {}\n", loss->node_index, loss->directory,
                        loss->phase, loss->cause);
  }
  text += fmt::format("{:<24} {:>9} {:>10} {:>10} {:>9} {:>10} {:>10} {:>10}\n", "phase", "seconds",
                      "operations", "ops/s", "MiB/s", "p50 us", "p99 us", "max us");
  for (const PhaseReport& phase : report.phases) {
    text += fmt::format("{:<24} {:9.3f} {:10} {:10.0f} {:9.1f} {:10.1f} {:10.1f} {:10.1f}\n",
                        phase.name, to_seconds(phase.wall_time), phase.statistics.operation_count,
                        get_operation_rate(phase), get_mib_rate(phase), get_latency_us(phase, 0.5),
                        get_latency_us(phase, 0.99), get_latency_us(phase, 1));
  }
  return text + fmt::format("{:<24} {:9.3f}\n", "total", get_total_seconds(report));
}

std::string format_json(const RunReport& report) {
  using Json = nlohmann::ordered_json;
  Json json = {{"workload", report.workload},
               {"ranks", report.rank_count},
               {"nodes", report.node_count},
               {"lost_node", nullptr},
               {"lost_nodes", report.lost_nodes}};
  if (const auto& loss = report.node_loss) {
    json["lost_node"] = {{"index", loss->node_index},
                         {"directory", loss->directory},
                         {"phase", loss->phase},
                         {"cause", loss->cause}};
  }
  for (const PhaseReport& phase : report.phases) {
    std::vector<double> node_seconds;
    std::ranges::transform(phase.node_times, std::back_inserter(node_seconds), to_seconds);
    json["phases"].push_back({{"name", phase.name},
                              {"start_time", to_seconds(phase.start_time.time_since_epoch())},
                              {"node_seconds", node_seconds},
                              {"seconds", to_seconds(phase.wall_time)},
                              {"survivor_seconds", to_seconds(phase.survivor_time)},
                              {"operations", phase.statistics.operation_count},
                              {"bytes", phase.statistics.byte_count},
                              {"operations_per_second", get_operation_rate(phase)},
                              {"mib_per_second", get_mib_rate(phase)},
                              {"p50_us", get_latency_us(phase, 0.5)},
                              {"p99_us", get_latency_us(phase, 0.99)},
                              {"max_us", get_latency_us(phase, 1)}});
  }
  json["total_seconds"] = get_total_seconds(report);
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

void print_error(const Error& error) {
  fmt::print(stderr, "mayfly-bench: {}\n", error.to_string());
}

}  // namespace mayfly::bench
