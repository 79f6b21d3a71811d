// Which states of scripted programs the policy accepts.

#include "staging/checkpoint/checkpoint_policy.h"

#include <gmock/gmock.h>

#include "staging/seeded_fault.h"

namespace mayfly::staging {
namespace {

using testing::ElementsAre;
using Generations = std::map<std::string, int>;

constexpr Duration kScanInterval = 20ms;

/// A directory that is scanned every 20 ms. Each file holds the number of its generation.
class ScannedDirectory {
 public:
  /// Replaces the file by a new one.
  void write_file(const std::string& path, int generation, uint64_t size = 100'000) {
    scan_.synced[path] = {.contents = {FileId{++change_count_}, 1, 0, size}};
    record_change(scan_.synced[path]);
    current_[path] = generation;
  }

  /// Writes a new file without closing it.
  void open_file(const std::string& path) {
    scan_.unsynced[path] = {.contents = {FileId{++change_count_}, 0, 0, 100'000}};
    record_change(scan_.unsynced[path]);
  }

  void close_file(const std::string& path, int generation) {
    SnapshotEntry& entry = scan_.synced.insert(scan_.unsynced.extract(path)).position->second;
    ++entry.contents.sync_count;
    current_[path] = generation;
  }

  void remove_file(const std::string& path) {
    scan_.announced_names.insert(path);
    scan_.synced.erase(path);
    current_.erase(path);
  }

  void write_marker(int generation) { write_file("DONE", generation, 4); }

  void append_to_log(const std::string& path = "log") {
    SnapshotEntry& entry = scan_.synced[path];
    ++entry.contents.size;
    ++entry.contents.sync_count;
    ++change_count_;
    record_change(entry);
  }

  void record_change(SnapshotEntry& entry) const {
    entry.ctime_ns = entry.order_ns = static_cast<int64_t>(change_count_);
  }

  void pause(Duration duration) {
    for (; duration > 0s; duration -= kScanInterval) {
      policy_.add_scan(scan_, now_ += kScanInterval);
      scan_.announced_names.clear();
      if (!policy_.get_obstacle() && (accepted_.empty() || accepted_.back() != current_)) {
        accepted_.push_back(current_);
      }
    }
  }

  bool is_accepted() const { return !accepted_.empty() && accepted_.back() == current_; }
  bool is_accepted_after_failure(CommandEnding ending = {}) const {
    return !policy_.get_final_obstacle(ending);
  }
  bool is_accepted_after_success() const { return !policy_.get_final_obstacle(std::nullopt); }

  /// Returns the ending of a program that gets a termination signal now.
  CommandEnding make_signal() const { return {static_cast<int64_t>(change_count_), true}; }

  /// Returns the accepted states whose files are of more than one generation.
  std::vector<Generations> get_mixed_states() const {
    std::vector<Generations> states = accepted_;
    std::erase_if(states, [](const Generations& state) {
      return std::ranges::all_of(
          state, [&](const auto& item) { return item.second == state.begin()->second; });
    });
    return states;
  }

 private:
  CheckpointPolicy policy_{{}, ""};
  CheckpointScan scan_;
  TimePoint now_;
  uint64_t change_count_ = 0;
  Generations current_;
  std::vector<Generations> accepted_;
};

void write_parts(ScannedDirectory& directory, int generation, int count, Duration gap) {
  for (int index = 0; index < count; ++index) {
    directory.write_file(fmt::format("part{}", index), generation);
    directory.pause(gap);
  }
}

TEST(CheckpointPolicyTest, StalledGenerationNeverReplacesOneWithAMarker) {
  for (const bool has_log : {false, true}) {
    ScannedDirectory directory;
    for (int generation = 0; generation < 4; ++generation) {
      for (int index = 0; index < 4; ++index) {
        directory.write_file(fmt::format("part{}", index), generation);
        if (has_log) directory.append_to_log();
        directory.pause(generation == 3 ? 25s : 40ms);
      }
      if (generation == 3) break;
      directory.write_file("DONE", generation, 20'000);
      if (has_log) directory.append_to_log();
      directory.pause(2s);
      EXPECT_TRUE(directory.is_accepted());
    }
    EXPECT_THAT(directory.get_mixed_states(), ElementsAre());
    EXPECT_FALSE(directory.is_accepted_after_failure());
  }
}

TEST(CheckpointPolicyTest, FileThatBeginsEachGenerationIsNoMarker) {
  ScannedDirectory directory;
  for (int generation = 0; generation < 5; ++generation) {
    directory.write_file("meta.json", generation, 10);
    directory.pause(generation == 0 ? 2s : 300ms);
    write_parts(directory, generation, 3, 300ms);
    directory.pause(3s);
    EXPECT_TRUE(directory.is_accepted());
  }
  EXPECT_THAT(directory.get_mixed_states(), ElementsAre());
}

TEST(CheckpointPolicyTest, FileThatWasLastOnlyByChanceIsNoMarker) {
  ScannedDirectory directory;
  write_parts(directory, 0, 3, 0s);
  directory.write_file("meta.json", 0, 10);
  directory.pause(10s);
  for (int generation = 1; generation < 4; ++generation) {
    directory.write_file("part2", generation);
    directory.write_file("meta.json", generation, 10);
    directory.pause(1s);
    write_parts(directory, generation, 2, 100ms);
    directory.pause(10s);
    EXPECT_TRUE(directory.is_accepted());
  }
  EXPECT_THAT(directory.get_mixed_states(), ElementsAre());
}

TEST(CheckpointPolicyTest, FileThatIsWrittenOnceDelaysOnlyTheNextGeneration) {
  ScannedDirectory directory;
  directory.write_file("state", 0);
  directory.write_file("config.json", 0, 10);
  directory.pause(1min);
  directory.write_file("state", 1);
  directory.pause(30s);
  EXPECT_TRUE(directory.is_accepted());
  directory.write_file("state", 2);
  directory.pause(1s);
  EXPECT_TRUE(directory.is_accepted());
}

TEST(CheckpointPolicyTest, VoluntaryEndDisprovesAMarkerThatWasSeenOnce) {
  for (const int marker_count : {1, 2}) {
    ScannedDirectory directory;
    for (int generation = 0; generation < marker_count; ++generation) {
      for (const char* path : {"model", "optimizer"}) directory.write_file(path, generation);
      directory.write_file("config.json", generation, 10);
      directory.pause(5s);
    }
    const CommandEnding early_signal = directory.make_signal();
    directory.write_file("model", 2);
    directory.pause(2 * kScanInterval);
    EXPECT_FALSE(directory.is_accepted_after_failure(early_signal));
    directory.write_file("optimizer", 2);
    directory.pause(2 * kScanInterval);
    EXPECT_EQ(directory.is_accepted_after_failure(early_signal), marker_count == 1);
    EXPECT_EQ(directory.is_accepted_after_failure({.has_exited = true}), marker_count == 1);
    EXPECT_FALSE(directory.is_accepted_after_failure(directory.make_signal()));
    EXPECT_FALSE(directory.is_accepted_after_failure({.has_exited = false}));
  }
}

TEST(CheckpointPolicyTest, RewrittenMarkerStillWaitsForAnOpenSibling) {
  ScannedDirectory directory;
  directory.write_file("part0", 0);
  directory.open_file("part1");
  for (int index = 0; index < 2; ++index) {
    directory.write_marker(0);
    directory.pause(2s);
    EXPECT_FALSE(directory.is_accepted());
  }
}

TEST(CheckpointPolicyTest, IndependentWorkersAreCommittedAfterOneHasFinished) {
  ScannedDirectory directory;
  for (int generation = 0; generation < 6; ++generation) {
    write_parts(directory, generation, generation < 3 ? 3 : 2, 0s);
    directory.pause(10s);
  }
  EXPECT_TRUE(directory.is_accepted());
  directory.write_file("part0", 6);
  directory.pause(2 * kScanInterval);
  EXPECT_TRUE(directory.is_accepted_after_failure());
}

TEST(CheckpointPolicyRuleTest, SiblingsWithoutAMarkerAreCommittedTogether) {
  expect_rule_is_needed("checkpoint_ignores_siblings", [] {
    ScannedDirectory directory;
    for (int generation = 0; generation < 4; ++generation) {
      write_parts(directory, generation, 3, generation < 2 ? 1s : 1min);
      directory.pause(1s);
      EXPECT_TRUE(directory.is_accepted());
    }
    return testing::AssertionResult(directory.get_mixed_states().empty());
  });
}

testing::AssertionResult close_parts_after_marker() {
  ScannedDirectory directory;
  for (int generation = 0; generation < 3; ++generation) {
    const auto get_path = [generation](int age, int index) {
      return fmt::format("step{}/part{}", generation - age, index);
    };
    for (const int index : {0, 1}) directory.open_file(get_path(0, index));
    directory.write_marker(generation);
    for (const int index : {0, 1}) directory.remove_file(get_path(1, index));
    for (const int index : {0, 1}) {
      directory.pause(5s);
      if (directory.is_accepted() || directory.is_accepted_after_failure()) {
        return testing::AssertionFailure() << get_path(0, index) << " is missing";
      }
      directory.close_file(get_path(0, index), generation);
    }
    directory.pause(5s);
    EXPECT_TRUE(directory.is_accepted());
  }
  return testing::AssertionSuccess();
}

TEST(CheckpointPolicyRuleTest, MarkerWaitsForThePartsThatPrecedeIt) {
  expect_rule_is_needed("checkpoint_ignores_open_parts", close_parts_after_marker);
}

TEST(CheckpointPolicyTest, FirstMarkerIsNeverCommittedWithoutItsOnlyPart) {
  ScannedDirectory directory;
  directory.open_file("state");
  directory.pause(1min);
  directory.write_marker(0);
  directory.pause(1min);
  EXPECT_FALSE(directory.is_accepted());
  EXPECT_FALSE(directory.is_accepted_after_failure({.has_exited = true}));
  EXPECT_FALSE(directory.is_accepted_after_success());
  directory.close_file("state", 0);
  directory.pause(1s);
  EXPECT_TRUE(directory.is_accepted());
}

TEST(CheckpointPolicyTest, MarkerThatIsWrittenAndRemovedBetweenTwoScansStillCounts) {
  ScannedDirectory directory;
  write_parts(directory, 0, 3, 0s);
  directory.write_marker(0);
  directory.pause(5s);
  for (int generation = 1; generation < 3; ++generation) {
    directory.remove_file("DONE");
    write_parts(directory, generation, 3, 0s);
    directory.pause(2s);
    EXPECT_FALSE(directory.is_accepted());
  }
}

TEST(CheckpointPolicyTest, MarkerThatIsSeenBeforeItsWriteIsNoLog) {
  ScannedDirectory directory;
  directory.write_file("model", 0);
  directory.write_file("DONE", 0, 0);
  directory.pause(kScanInterval);
  directory.append_to_log("DONE");
  directory.pause(1s);
  ASSERT_TRUE(directory.is_accepted());
  directory.write_file("model", 1);
  directory.pause(5s);
  EXPECT_FALSE(directory.is_accepted());
}

TEST(CheckpointPolicyRuleTest, FirstMarkerIsFoundWithoutItsPause) {
  expect_rule_is_needed("checkpoint_misses_first_marker", [] {
    ScannedDirectory directory;
    write_parts(directory, 0, 3, 0s);
    directory.pause(kScanInterval);
    directory.write_marker(0);
    directory.write_file("part0", 1);
    directory.pause(5s);
    return testing::AssertionResult(!directory.is_accepted() &&
                                    !directory.is_accepted_after_failure());
  });
}

}  // namespace
}  // namespace mayfly::staging
