// A program makes random calls while a node fails and clocks step. After a kill of the whole job at
// each change of the archive, the restored tree must be one that a model had at one instant, and
// one that the program has declared if it declares any.

#include <absl/cleanup/cleanup.h>

#include "base/planted_bug.h"
#include "staging/marker_cluster.h"

namespace mayfly {
namespace {

using Contents = MarkerCluster::Contents;

enum class Trigger : uint8_t { kNone, kMarker, kCommand };
constexpr int kCallCount = 250;
constexpr std::array kPaths = {"a", "b", "c", "d/a", "d/b"};

struct Instant {
  Contents files;
  std::vector<std::string> unclosed_paths;

  friend bool operator==(const Instant&, const Instant&) = default;
};

/// Records each state before the call that leads to it, because a commit may precede its return.
class RandomProgram {
 public:
  RandomProgram(MarkerCluster& cluster, Trigger trigger)
      : simulation_(cluster.get_simulation()),
        file_system_(cluster.get_survivor()),
        trigger_(trigger) {
    cluster.run_call(make_store_directory(file_system_, "/state/d"));
    cluster.spawn_on_survivor(run_calls());
  }

  bool is_running() const { return is_running_; }

  /// Returns those that a commit may have.
  const std::vector<Instant>& get_instants() const { return instants_; }

 private:
  struct File {
    std::string contents;
    std::optional<FileHandle> handle;
    bool is_unclosed = false;
  };

  void record_instant(bool is_declared = false) {
    if (trigger_ != Trigger::kNone && !is_declared) return;
    Instant& instant = instants_.emplace_back();
    for (const auto& [path, file] : files_) {
      instant.files[path] = file.contents;
      if (file.is_unclosed) instant.unclosed_paths.push_back(path);
    }
  }

  std::string choose_path() { return kPaths.at(simulation_.get_random_below(kPaths.size())); }

  Task<> run_calls() {
    for (int index = 0; index < kCallCount; ++index) {
      if (index == 0 || simulation_.draw_bool(0.1))
        EXPECT_TRUE(check_success(co_await declare_instant(index)));
      EXPECT_TRUE(check_success(co_await change_file(choose_path(), std::to_string(index))));
      if (simulation_.draw_bool(0.2)) co_await sleep_for(simulation_.get_random_duration(0s, 2s));
    }
    EXPECT_TRUE(check_success(co_await declare_instant(kCallCount)));
    is_running_ = false;
  }

  Task<Status> declare_instant(int index) {
    const bool closes_files = simulation_.draw_bool(0.5);
    for (auto& [path, file] : files_) {
      if (closes_files && file.handle) CO_RETURN_IF_ERROR(co_await sync_file(file, true));
    }
    if (trigger_ == Trigger::kMarker) files_["DONE"].contents = std::to_string(index);
    record_instant(true);
    if (trigger_ == Trigger::kCommand) co_return co_await file_system_.declare_checkpoint();
    if (trigger_ == Trigger::kNone) co_return {};
    co_return co_await write_store_file(file_system_, "/state/DONE", std::to_string(index));
  }

  Task<Status> sync_file(File& file, bool closes_handle) {
    file.is_unclosed = false;
    record_instant();
    if (!closes_handle) co_return co_await file_system_.sync_file(*file.handle);
    co_return co_await file_system_.close_file(*std::exchange(file.handle, std::nullopt));
  }

  Task<Status> open_file(const std::string& path) {
    const bool truncates = simulation_.draw_bool(0.3);
    File& file = files_[path];
    if (truncates) file.contents.clear();
    file.is_unclosed = true;
    record_instant();
    const bool is_nested = path.starts_with("d/");
    CO_ASSIGN_OR_RETURN(const FileId parent, co_await resolve_store_path(
                                                 file_system_, is_nested ? "/state/d" : "/state"));
    CO_ASSIGN_OR_RETURN(const OpenedFile opened,
                        co_await file_system_.create_file(parent, path.substr(path.size() - 1),
                                                          0644, {true, truncates}));
    file.handle = opened.handle;
    co_return {};
  }

  Task<Status> remove_name(std::string path, std::string new_path) {
    auto file = files_.extract(path);
    if (new_path != path) files_[new_path] = file.mapped();
    record_instant();
    if (new_path == path) co_return co_await remove_store_entry(file_system_, "/state/" + path);
    co_return co_await rename_store_file(file_system_, "/state/" + path, "/state/" + new_path);
  }

  Task<Status> change_file(std::string path, std::string text) {
    const auto found = files_.find(path);
    if (found != files_.end() && simulation_.draw_bool(0.1))
      co_return co_await remove_name(path, choose_path());
    if (found == files_.end() || !found->second.handle) co_return co_await open_file(path);
    File& file = found->second;
    if (simulation_.draw_bool(0.4)) co_return co_await sync_file(file, simulation_.draw_bool(0.7));
    const uint64_t offset = simulation_.draw_bool(0.5) ? 0 : file.contents.size();
    file.contents.replace(offset, text.size(), text);
    file.is_unclosed = true;
    record_instant();
    co_return co_await write_text_at(file_system_, *file.handle, offset, text);
  }

  Simulation& simulation_;
  FileSystem& file_system_;
  const Trigger trigger_;
  std::map<std::string, File> files_;
  std::vector<Instant> instants_{1};
  bool is_running_ = true;
};

/// Compares the archive with the model after each simulated kill.
class RestartChecker {
 public:
  RestartChecker(MarkerCluster& cluster, const RandomProgram& program)
      : cluster_(cluster), instants_(program.get_instants()) {}

  void check_restart() {
    if (!result_) return;
    SimulatedArchive archive = cluster_.recover_copy("/saved");
    const Instant restored{get_contents(archive.get_tree("/saved")),
                           MarkerCluster::list_unclosed_paths(archive)};
    const auto found = std::find(instants_.begin() + index_, instants_.end(), restored);
    if (found == instants_.end()) return fail("no later instant has", restored);
    index_ = found - instants_.begin();
    if (cluster_.check_restart().is_ok() != restored.unclosed_paths.empty())
      return fail("the restart misjudges", restored);
    if (restored.unclosed_paths.empty()) last_clean_files_ = restored.files;
    const Result<Contents> clean = cluster_.select_commit(archive, KeptCommit::kLastClean);
    if (!clean || *clean != last_clean_files_) return fail("no clean commit precedes", restored);
    const Result<Contents> previous = cluster_.select_commit(KeptCommit::kPrevious);
    if (previous ? std::ranges::count(instants_, *previous, &Instant::files) == 0
                 : previous.get_code() != ENOENT) {
      fail("no instant is the previous commit of", restored);
    }
  }

  testing::AssertionResult check_last_commit() {
    check_restart();
    // An open without a write is no change that needs a commit.
    if (result_ && instants_[index_].files != instants_.back().files)
      fail("no commit has", instants_.back());
    return result_;
  }

 private:
  void fail(std::string_view cause, const Instant& instant) {
    result_ = testing::AssertionFailure()
              << cause << " " << testing::PrintToString(instant.files) << ", unclosed "
              << testing::PrintToString(instant.unclosed_paths);
  }

  MarkerCluster& cluster_;
  const std::vector<Instant>& instants_;
  ptrdiff_t index_ = 0;
  Contents last_clean_files_;
  testing::AssertionResult result_ = testing::AssertionSuccess();
};

testing::AssertionResult run_random_job(uint64_t seed) {
  const auto trigger = static_cast<Trigger>(seed % 3);
  MarkerCluster cluster(
      {.marker = trigger == Trigger::kMarker ? "DONE" : "", .seed = seed, .interval = 2s});
  Simulation& simulation = cluster.get_simulation();
  const auto step_clocks = [&] {
    for (uint32_t rank = 0; rank < 4; ++rank)
      cluster.set_clock_offset({rank}, simulation.get_random_duration(0s, 20s) - 10s);
  };
  step_clocks();
  RandomProgram program(cluster, trigger);
  RestartChecker checker(cluster, program);
  SeededFault fault(cluster, seed);
  fault.schedule_fault([&](const SimulatedArchive::Operation& operation) {
    if (operation.name == "rename") checker.check_restart();
  });
  simulation.run_for(25s);
  fault.heal_fault();
  step_clocks();
  EXPECT_TRUE(simulation.run_until([&] { return !program.is_running(); }, 10min));
  simulation.run_for(20s);
  cluster.get_archive().set_faults({});
  return checker.check_last_commit();
}

using CheckpointModelTest = testing::TestWithParam<uint64_t>;

TEST_P(CheckpointModelTest, EachRestoredTreeIsATrueInstant) {
  EXPECT_TRUE(run_random_job(GetParam()));
}

INSTANTIATE_TEST_SUITE_P(Seeds, CheckpointModelTest, testing::Range<uint64_t>(0, get_seed_count()));

using PlantedModelBugTest = testing::TestWithParam<const char*>;

TEST_P(PlantedModelBugTest, SeedsDetectIt) {
  planted_bug = GetParam();
  const absl::Cleanup restore_rules = [] { planted_bug = {}; };
  uint64_t seed = 0;
  while (seed < 30 && run_random_job(seed)) ++seed;
  EXPECT_LT(seed, 30U);
}

INSTANTIATE_TEST_SUITE_P(Rules, PlantedModelBugTest,
                         testing::Values("cut_ignores_overwrites", "cut_ignores_unwritten_files"));

}  // namespace
}  // namespace mayfly
