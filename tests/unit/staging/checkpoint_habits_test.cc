// Programs' ways of writing checkpoints, combined with node faults, clock offsets and a kill of the
// whole job at each change of the archive. Each restart must get a state that the program had.

#include "staging/marker_cluster.h"

namespace mayfly {
namespace {

using Contents = MarkerCluster::Contents;

enum class Habit : uint8_t {
  kRenamedFiles,
  kRotatedFiles,   ///< The previous generation is kept under other names.
  kLatestSymlink,  ///< The marker is a link to a new directory, and the previous one is removed.
  kTruncatedFiles,
  kOverwrittenFiles,  ///< They grow in each generation.
  kSharedFile,        ///< Each rank keeps it open, and overwrites and syncs its range.
};
constexpr uint64_t kHabitCount = 6;
constexpr int kRankCount = 3;
constexpr int kGenerationCount = 12;
constexpr uint64_t kPartSize = 8 * kKiB;

/// Writes generations and a log, and records the state at each marker.
class CheckpointingProgram {
 public:
  CheckpointingProgram(MarkerCluster& cluster, Habit habit)
      : simulation_(cluster.get_simulation()),
        file_system_(cluster.get_survivor()),
        habit_(habit),
        log_(cluster.open_file("log", "#")) {
    for (int rank = 0; rank < kRankCount && habit == Habit::kSharedFile; ++rank)
      shared_handles_.push_back(cluster.open_file("shared", ""));
    cluster.spawn_on_survivor(write_generations());
  }

  bool is_running() const { return is_running_; }

  /// Returns the generation of `checkpoint`, or -1 if it is empty, and checks its contents.
  int check_checkpoint(Contents checkpoint) const {
    if (checkpoint.empty()) return -1;
    const int generation = std::stoi(checkpoint.at("DONE"));
    EXPECT_GE(checkpoint["log"].size(), generation + 2U);
    EXPECT_EQ(checkpoint["log"].find_first_not_of('#'), std::string::npos);
    checkpoint.erase("log");
    EXPECT_TRUE(checkpoint == states_.at(generation)) << "generation " << generation;
    return generation;
  }

 private:
  Task<> write_generations() {
    for (int generation = 0; generation < kGenerationCount; ++generation) {
      EXPECT_TRUE(check_success(co_await write_generation(generation)));
      if (simulation_.draw_bool(0.5)) co_await sleep_for(simulation_.get_random_duration(0s, 3s));
    }
    is_running_ = false;
  }

  Task<Status> write_generation(int generation) {
    const std::string name = std::to_string(generation);
    if (habit_ == Habit::kLatestSymlink)
      CO_RETURN_IF_ERROR(co_await make_store_directory(file_system_, "/state/" + name));
    for (int rank = 0; rank < kRankCount; ++rank) {
      CO_RETURN_IF_ERROR(co_await write_part(generation, rank));
      co_await sleep_for(simulation_.get_random_duration(0s, 1500ms));
    }
    CO_RETURN_IF_ERROR(co_await write_text_at(file_system_, log_, generation + 1, "#"));
    if (simulation_.draw_bool(0.5)) CO_RETURN_IF_ERROR(co_await file_system_.sync_file(log_));
    state_["DONE"] = name;
    states_.push_back(state_);
    if (habit_ != Habit::kLatestSymlink)
      co_return co_await write_store_file(file_system_, "/state/DONE", name);
    CO_RETURN_IF_ERROR(co_await replace_store_symlink(file_system_, "/state/DONE", name));
    if (generation == 0) co_return {};
    for (int rank = 0; rank < kRankCount; ++rank) {
      const std::string path = fmt::format("{}/part{}", generation - 1, rank);
      state_.erase(path);
      CO_RETURN_IF_ERROR(co_await remove_store_entry(file_system_, "/state/" + path));
    }
    co_return co_await remove_store_entry(file_system_, fmt::format("/state/{}", generation - 1));
  }

  Task<Status> write_part(int generation, int rank) {
    std::string contents(kPartSize, static_cast<char>('A' + generation));
    if (habit_ == Habit::kSharedFile) {
      state_["shared"].replace(rank * kPartSize, kPartSize, contents);
      CO_RETURN_IF_ERROR(
          co_await write_text_at(file_system_, shared_handles_[rank], rank * kPartSize, contents));
      co_return co_await file_system_.sync_file(shared_handles_[rank]);
    }
    contents.append(generation, '+');
    std::string name = fmt::format("part{}", rank);
    if (habit_ == Habit::kLatestSymlink) name = fmt::format("{}/{}", generation, name);
    const std::string path = "/state/" + name;
    if (habit_ == Habit::kRotatedFiles && generation > 0) {
      state_[name + ".previous"] = state_[name];
      CO_RETURN_IF_ERROR(co_await rename_store_file(file_system_, path, path + ".previous"));
    }
    state_[name] = contents;
    if (habit_ == Habit::kOverwrittenFiles)
      co_return co_await overwrite_store_file(file_system_, path, contents);
    if (habit_ != Habit::kRenamedFiles)
      co_return co_await write_store_file(file_system_, path, contents);
    CO_RETURN_IF_ERROR(co_await write_store_file(file_system_, "/state/temporary", contents));
    co_return co_await rename_store_file(file_system_, "/state/temporary", path);
  }

  Simulation& simulation_;
  FileSystem& file_system_;
  const Habit habit_;
  const FileHandle log_;
  std::vector<FileHandle> shared_handles_;
  Contents state_;
  std::vector<Contents> states_;  ///< By generation, without the log.
  bool is_running_ = true;
};

using CheckpointHabitsTest = testing::TestWithParam<uint64_t>;

TEST_P(CheckpointHabitsTest, EveryRestartGetsAStateThatTheProgramHad) {
  const uint64_t seed = GetParam();
  const bool is_archive_slow = seed / 12 % 2 == 1;
  MarkerCluster cluster({.seed = seed,
                         .limits = is_archive_slow ? ArchiveLimits{10 * kKiB} : ArchiveLimits{},
                         .allowed_unclosed = "log"});
  Simulation& simulation = cluster.get_simulation();
  const auto step_clocks = [&] {
    for (uint32_t rank = 0; rank < 4; ++rank)
      cluster.set_clock_offset({rank}, simulation.get_random_duration(0s, 20s) - 10s);
  };
  step_clocks();
  CheckpointingProgram program(cluster, static_cast<Habit>(seed / 2 % kHabitCount));
  int generation = -1;
  const auto check_restart = [&] {
    const Contents checkpoint = get_contents(cluster.recover_copy("/saved").get_tree("/saved"));
    const int previous = std::exchange(generation, program.check_checkpoint(checkpoint));
    EXPECT_GE(generation, previous);
  };
  SeededFault fault(cluster, seed);
  fault.schedule_fault([&](const SimulatedArchive::Operation& operation) {
    if (operation.name == "rename" || operation.name == "unlink") check_restart();
  });
  simulation.run_for(25s);
  fault.heal_fault();
  step_clocks();
  ASSERT_TRUE(simulation.run_until([&] { return !program.is_running(); }, 10min));
  simulation.run_for(1min);
  check_restart();
  EXPECT_EQ(generation, kGenerationCount - 1) << cluster.read_output();
  cluster.get_archive().set_faults({});
}

INSTANTIATE_TEST_SUITE_P(Seeds, CheckpointHabitsTest,
                         testing::Range<uint64_t>(0, get_seed_count()));

}  // namespace
}  // namespace mayfly
