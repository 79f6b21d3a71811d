#include <filesystem>
#include <fstream>
#include <set>

#include <gmock/gmock.h>

#include "bench/applications.h"
#include "bench/main_job.h"
#include "bench/operations.h"
#include "bench/phases.h"
#include "bench/scans.h"
#include "bench/worker.h"

namespace mayfly::bench {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::HasSubstr;

constexpr uint64_t kRankCount = 3;

const Phase& find_phase(const Workload& workload, std::string_view name) {
  const auto phase = std::ranges::find(workload.phases, name, &Phase::name);
  MAYFLY_CHECK(phase != workload.phases.end());
  return *phase;
}

fs::path create_temporary_directory() {
  std::string path = fs::temp_directory_path() / "mayfly-bench-XXXXXX";
  MAYFLY_CHECK(::mkdtemp(path.data()));
  return path;
}

class WorkloadTest : public testing::Test {
 protected:
  ~WorkloadTest() override { fs::remove_all(root); }

  /// Runs the ranks one after another. Returns their merged statistics and errors.
  Completion run_phase(const Phase& phase, const fs::path& directory, bool is_retry = false) {
    Completion total;
    for (uint64_t index = 0; index < kRankCount; ++index) {
      const Assignment assignment = {.rank = {index, kRankCount, 1},
                                     .retry_step_limit = is_retry ? UINT64_MAX : 0};
      const auto completion =
          execute_assignment(phase, assignment, {directory, 64 * kKiB}, MountProbe(directory), {});
      total.statistics.merge(completion.statistics);
      total.error += completion.error;
      EXPECT_FALSE(completion.is_mount_failure);
    }
    return total;
  }

  /// Runs the phases before `end_phase`, all of which must succeed.
  void run_workload(const Workload& workload, const fs::path& directory,
                    std::string_view end_phase = "") {
    for (const Phase& phase : workload.phases) {
      if (phase.name == end_phase) break;
      const Completion completion = run_phase(phase, directory);
      EXPECT_EQ(completion.error, "") << phase.name;
      statistics[phase.name] = completion.statistics;
    }
  }

  const fs::path root = create_temporary_directory();
  MainJobOptions options = {.dataset = {.projection_count = 7, .mean_projection_size = 100'000},
                            .slab_read_count = 20,
                            .checkpoint_size = 100'000};
  std::map<std::string, Statistics> statistics;
};

TEST_F(WorkloadTest, MainJobCopiesInRunsAndCopiesOut) {
  const fs::path store = root / "store";
  fs::create_directory(store);
  options.copy_in_archive = options.copy_out_archive = root;
  run_workload(make_generate_workload(options.dataset), root);
  run_workload(make_main_job_workload(options), store);
  run_workload(make_check_workload(options.dataset), root);

  EXPECT_EQ(statistics["copy-in"].byte_count, statistics["write-inputs"].byte_count);
  EXPECT_EQ(statistics["read-projections"].operation_count, 7 + 2 * kRankCount);
  EXPECT_EQ(statistics["read-slabs"].byte_count, 20 * kRankCount * kSlabSize);
  EXPECT_EQ(statistics["read-intermediates"].byte_count,
            statistics["write-intermediates"].byte_count);
  EXPECT_EQ(statistics["read-shared-checkpoint"].byte_count,
            fs::file_size(store / "checkpoints/shared"));
  EXPECT_EQ(statistics["read-results"].operation_count, 4);
  EXPECT_FALSE(fs::exists(store / kIntermediateDirectory));
}

TEST_F(WorkloadTest, EveryPhaseCanBeRepeatedAsARetry) {
  run_workload(make_generate_workload(options.dataset), root);
  for (const Phase& phase : make_main_job_workload(options).phases) {
    EXPECT_EQ(run_phase(phase, root).error, "");
    EXPECT_EQ(run_phase(phase, root, /*is_retry=*/true).error, "");
  }
}

TEST_F(WorkloadTest, MissingFileFailsRemovalOutsideARetry) {
  EXPECT_THAT(
      run_phase(find_phase(make_main_job_workload(options), "remove-intermediates"), root).error,
      HasSubstr("No such file"));
}

TEST_F(WorkloadTest, RefusesTheOutputOfAnEarlierRun) {
  fs::create_directory(root / kResultDirectory);
  EXPECT_THAT(run_phase(find_phase(make_main_job_workload(options), "mkdir"), root).error,
              HasSubstr("File exists"));
}

TEST_F(WorkloadTest, OperationsLeaveNothing) {
  run_workload(make_operations_workload({.empty_file_count = 5,
                                         .small_file_count = 4,
                                         .large_file_size = 2 * kMiB,
                                         .shared_record_count = 3,
                                         .cached_read_count = 100}),
               root);
  EXPECT_EQ(statistics["stat-empty"].operation_count, 5 * kRankCount);
  EXPECT_EQ(statistics["read-small"].byte_count, kRankCount * 4 * 3901);
  EXPECT_EQ(statistics["read-large"].operation_count, 2 * kRankCount);
  EXPECT_EQ(statistics["read-shared"].byte_count, kRankCount * 3 * 47'008);
  EXPECT_EQ(statistics["read-cached"].operation_count, 100 * kRankCount);
  EXPECT_TRUE(fs::is_empty(root));
}

TEST_F(WorkloadTest, ErrorOnALiveMountIsNoMountFailure) {
  const MountProbe probe(root);
  EXPECT_FALSE(probe.is_mount_failure(Error{EIO}));
  fs::remove(root);
  EXPECT_FALSE(probe.is_mount_failure(Error{ENOENT}));
}

struct PhaseInput {
  std::string phase_name;
  std::string path;
};

void PrintTo(const PhaseInput& input, std::ostream* stream) { *stream << input.phase_name; }

/// Runs the whole job up to one phase. Each test then damages a file that this phase reads.
class DamageTest : public WorkloadTest, public testing::WithParamInterface<PhaseInput> {
 protected:
  DamageTest() {
    workload.add_phases(make_main_job_workload(options).phases);
    workload.add_phases(make_check_workload(options.dataset).phases);
    run_workload(workload, root, GetParam().phase_name);
  }

  void expect_error(const testing::Matcher<std::string>& matcher) {
    EXPECT_THAT(run_phase(find_phase(workload, GetParam().phase_name), root).error,
                AllOf(HasSubstr(path), matcher));
  }

  Workload workload = make_generate_workload(options.dataset);
  const std::string path = root / GetParam().path;
};

TEST_P(DamageTest, DetectsCorruption) {
  std::fstream file(path);
  const int byte = file.seekg(12'345).get();
  file.seekp(12'345).put(static_cast<char>(byte ^ 1)).flush();
  expect_error(HasSubstr("wrong byte at offset 12345"));
}

TEST_P(DamageTest, DetectsShortFile) {
  fs::resize_file(path, 12'345);
  expect_error(testing::ContainsRegex("(found|end of file at offset) 12345"));
}

TEST_P(DamageTest, DetectsMissingFile) {
  fs::remove(path);
  expect_error(HasSubstr("No such file"));
}

INSTANTIATE_TEST_SUITE_P(
    Phases, DamageTest,
    testing::Values(PhaseInput{"read-projections", "raw/scan_00000/dark.raw"},
                    PhaseInput{"read-slabs", "raw/scan_00000/projection_006.raw"},
                    PhaseInput{"read-intermediates", "intermediates/normalized_00000006.raw"},
                    PhaseInput{"read-checkpoints", "checkpoints/rank_00002.0"},
                    PhaseInput{"read-shared-checkpoint", "checkpoints/shared"},
                    PhaseInput{"read-results", "results/slice_00000003.raw"}));

TEST_F(WorkloadTest, CheckDetectsExtraFileAndExtraByte) {
  run_workload(make_generate_workload(options.dataset), root);
  run_workload(make_main_job_workload(options), root);
  fs::resize_file(root / "results/slice_00000000.raw", 100'001);
  std::ofstream(root / "results/.temporary") << "data";

  const Workload check = make_check_workload(options.dataset);
  EXPECT_THAT(run_phase(find_phase(check, "read-results"), root).error, HasSubstr("found 100001"));
  EXPECT_THAT(run_phase(find_phase(check, "list-results"), root).error,
              HasSubstr("expected 4 entries, found 5"));
}

Workload make_small_applications_workload() {
  return make_applications_workload(
      {.projection_count = 8, .projection_size = 100'000, .tree_file_count = 30});
}

TEST_F(WorkloadTest, EveryReadOfTheApplicationsDetectsWrongBytes) {
  const Workload workload = make_small_applications_workload();
  run_workload(workload, root);
  EXPECT_EQ(statistics["map-slabs"].operation_count, kRankCount * 8 * 2);

  // The headers stay intact, so that only the check of a slab can fail.
  for (const auto& entry : fs::recursive_directory_iterator(root)) {
    if (!entry.is_regular_file()) continue;
    const uint64_t size = entry.file_size();
    fs::resize_file(entry, std::min(size, 4 * kKiB));
    fs::resize_file(entry, size);
  }
  for (const Phase& phase : workload.phases) {
    if (!phase.name.starts_with("read-") && !phase.name.starts_with("map-")) continue;
    EXPECT_THAT(run_phase(phase, root).error, HasSubstr("wrong byte")) << phase.name;
  }
}

TEST_F(WorkloadTest, TreeWalkDetectsExtraAndMissingEntries) {
  const Workload workload = make_small_applications_workload();
  run_workload(workload, root);
  std::ofstream(root / "tree/rank0/part-1/extra") << "data";
  fs::remove_all(root / "tree/rank1/part-2");
  EXPECT_THAT(run_phase(find_phase(workload, "walk-tree"), root).error,
              AllOf(HasSubstr("extra: unexpected entry"), HasSubstr("part-2: missing")));
}

TEST(ScansTest, EveryOrderReadsEachProjectionOnce) {
  const Scans scans = {.directory = "raw", .projections_per_scan = 7};
  std::set<std::string> paths;
  for (uint64_t position = 0; position < scans.get_projection_count(); ++position) {
    const uint64_t index = scans.get_index_at({2, kRankCount}, position);
    ASSERT_LT(index, scans.get_projection_count());
    paths.insert(scans.get_projection(index).path);
  }
  EXPECT_EQ(paths.size(), scans.get_projection_count());
}

}  // namespace
}  // namespace mayfly::bench
