#pragma once

#include <chrono>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "bench/statistics.h"

namespace mayfly::bench {

struct PhaseReport {
  std::string name;
  Duration wall_time{};  ///< From the first assignment to the slowest rank's completion.
  Statistics statistics;
  Duration survivor_time{};  ///< As `wall_time`, without the ranks that repeated work.
  std::chrono::system_clock::time_point start_time;
  std::vector<Duration> node_times;  ///< As `wall_time`, by node index. Zero without work.
};

struct NodeLoss {
  uint64_t node_index = 0;
  std::string directory;
  std::string phase;  ///< The phase in which the loss was detected.
  std::string cause;
};

struct RunReport {
  std::string workload;
  uint64_t rank_count = 0;
  uint64_t node_count = 0;
  std::vector<PhaseReport> phases;
  std::optional<NodeLoss> node_loss;  ///< The first one.
  std::set<uint64_t> lost_nodes;
};

/// Returns a table with a row for each phase. Its last line is the total wall time.
std::string format_table(const RunReport& report);

/// Returns one JSON object on one line.
std::string format_json(const RunReport& report);

/// Prints `error` with the program's name to the standard error stream.
void print_error(const Error& error);

}  // namespace mayfly::bench
