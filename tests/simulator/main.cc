#include <optional>
#include <thread>

#include <CLI/CLI.hpp>
#include <spdlog/spdlog.h>

#include "base/planted_bug.h"
#include "simulator/seed_sweep.h"

namespace mayfly {
namespace {

bool trace_seed(uint64_t seed, bool shows_frames) {
  spdlog::set_level(shows_frames ? spdlog::level::trace : spdlog::level::debug);
  const SeedResult result = run_seed(seed);
  fmt::print("seed {} (digest {:016x}): {}\n", seed, result.digest,
             result.status ? "ok" : result.status.get_error().to_string());
  return result.status.is_ok();
}

bool run_sweep(const SweepOptions& options) {
  spdlog::set_level(spdlog::level::off);
  const SweepResult result = sweep_seeds(options);
  for (const auto& [seed, failure] : result.failures) fmt::print("seed {}: {}\n", seed, failure);
  const RunStatistics& totals = result.statistics;
  for (uint8_t index = 0; index < static_cast<uint8_t>(CoveragePoint::kCount); ++index) {
    const CoveragePoint point{index};
    fmt::print("{:8} seeds with {}\n", totals.coverage.get_seed_count(point), get_name(point));
  }
  fmt::print(
      "{} operations ({} successful, {} indeterminate, {} ENOSPC), {} evictions, {} migrations, {} "
      "disk reads, "
      "{} seeds with data or quorum lost to excess crashes\n{} of {} seeds failed\n",
      totals.operation_count, totals.success_count, totals.indeterminate_count,
      totals.no_space_count, totals.eviction_count, totals.migration_count, totals.disk_read_count,
      totals.data_loss_count, result.failures.size(), result.completed_count);
  return result.failures.empty();
}

}  // namespace
}  // namespace mayfly

int main(int argc, char** argv) try {
  mayfly::SweepOptions options{.job_count = std::max(1U, std::thread::hardware_concurrency())};
  std::optional<uint64_t> traced_seed;
  bool shows_frames = false;
  std::string planted_bug;

  CLI::App app("Runs Mayfly's protocol code under seeded faults and checks every answer.");
  app.option_defaults()->always_capture_default();
  app.add_option("--first-seed", options.first_seed, "First seed of the range");
  app.add_option("--seeds", options.seed_count, "Number of seeds")->check(CLI::PositiveNumber);
  app.add_option("--jobs", options.job_count, "Seeds that run at once")->check(CLI::Range(1, 512));
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failed seeds")
      ->check(CLI::PositiveNumber);
  auto* trace = app.add_option("--trace", traced_seed, "Run only this seed, and print its events");
  app.add_flag("--frames", shows_frames, "Also print every frame")->needs(trace);
  app.add_option("--plant", planted_bug, "Switch off the protocol rule with this name");
  CLI11_PARSE(app, argc, argv);

  mayfly::planted_bug = planted_bug;
  const bool is_clean =
      traced_seed ? mayfly::trace_seed(*traced_seed, shows_frames) : mayfly::run_sweep(options);
  return is_clean ? 0 : 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "mayfly-simulator: %s\n", error.what());
  return 2;
}
