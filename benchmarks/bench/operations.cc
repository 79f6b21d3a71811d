#include "bench/operations.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <random>

#include "bench/dataset.h"
#include "bench/phases.h"

namespace mayfly::bench {
namespace {

constexpr uint64_t kSmallFileSize = 3901;
constexpr uint64_t kTransferSize = kMiB;
constexpr uint64_t kRandomReadSize = 8 * kKiB;
constexpr Duration kRandomReadTimeLimit = 3s;

// As in mdtest, each phase after the first addresses the files of yet another node, so that no
// client's cache can answer it.

std::vector<Phase> make_empty_suite(const std::string& directory,
                                    const OperationsOptions& options) {
  const FileSet files = make_files_per_rank(directory, options.empty_file_count, 0, options.seed);
  const auto stat_file = [](const StepContext& context, const FileSpec& file) {
    return context.tree.stat_file(file);
  };
  return {make_write_phase("create-empty", files),
          make_file_phase("stat-empty", get_peer_files(files, 1), stat_file),
          make_unlink_phase("remove-empty", get_peer_files(files, 2))};
}

std::vector<Phase> make_makedirs_suite(const std::string& directory,
                                       const OperationsOptions& options) {
  const FileSet files = make_files_per_rank(directory, options.empty_file_count, 0, options.seed);
  const auto create_file = [=](const StepContext& context, const FileSpec& file) -> Status {
    RETURN_IF_ERROR(context.tree.ensure_directory(directory));
    return context.tree.write_file(file);
  };
  return {make_file_phase("create-makedirs", files, create_file),
          make_unlink_phase("remove-makedirs", get_peer_files(files, 1))};
}

std::vector<Phase> make_small_suite(const std::string& directory,
                                    const OperationsOptions& options) {
  const FileSet files =
      make_files_per_rank(directory, options.small_file_count, kSmallFileSize, options.seed);
  // Not read_file: mdtest does not call fstat.
  const auto read_file = [](const StepContext& context, const FileSpec& file) {
    return context.tree.read_slab(file, 0, file.size);
  };
  return {make_write_phase("write-small", files),
          make_file_phase("read-small", get_peer_files(files, 1), read_file),
          make_unlink_phase("remove-small", get_peer_files(files, 2))};
}

/// Reads each block of the file once, in random order, until the time limit.
Status read_random_blocks(const StepContext& context, const FileSpec& spec) {
  std::vector<uint64_t> block_indexes(spec.size / kRandomReadSize);
  std::iota(block_indexes.begin(), block_indexes.end(), 0);
  std::ranges::shuffle(block_indexes,
                       std::mt19937_64(get_random_value(spec.seed, context.rank.index)));

  const TimePoint deadline = std::chrono::steady_clock::now() + kRandomReadTimeLimit;
  ASSIGN_OR_RETURN(CheckedFile file, context.tree.open_file(spec, O_RDONLY));
  for (const uint64_t index : block_indexes) {
    RETURN_IF_ERROR(context.statistics.measure_operation(kRandomReadSize, [&] {
      return file.read_range(index * kRandomReadSize, kRandomReadSize);
    }));
    if (std::chrono::steady_clock::now() >= deadline) break;
  }
  return file.close();
}

std::vector<Phase> make_large_suite(const std::string& directory,
                                    const OperationsOptions& options) {
  const uint64_t record_count = divide_rounding_up(options.large_file_size, kTransferSize);
  const FileSet files =
      make_files_per_rank(directory, 1, record_count * kTransferSize, options.seed);
  const RecordLayout layout = [=](const Rank& rank) {
    return Records{.file = files.get_file(rank, 0),
                   .size = kTransferSize,
                   .count = record_count,
                   .stride = kTransferSize};
  };
  const auto read_random = [=](const StepContext& context, uint64_t) {
    return read_random_blocks(context, files.get_file(context.rank.get_peer(2), 0));
  };
  return {make_record_write_phase("write-large", layout),
          make_record_read_phase("read-large", layout),
          Phase{"read-random", make_fixed_count(1), read_random},
          make_unlink_phase("remove-large", files)};
}

std::vector<Phase> make_shared_suite(const std::string& directory,
                                     const OperationsOptions& options) {
  const std::string path = directory + "/records";
  const RecordLayout layout = make_shared_layout(path, options.shared_record_count, options.seed);
  return {make_shared_create_phase("create-shared", path),
          make_record_write_phase("write-shared", layout),
          make_record_read_phase("read-shared", layout),
          make_unlink_phase("remove-shared", make_single_file_set({path}))};
}

/// The first checkpoint is the longer one, so that the size check detects a missing truncate.
std::vector<Phase> make_checkpoint_suite(const std::string& directory,
                                         const OperationsOptions& options) {
  const std::string path = directory + "/records";
  const auto created = make_shared_layout(path, options.shared_record_count + 1, options.seed);
  const auto truncated = make_shared_layout(path, options.shared_record_count, options.seed + 1);
  Workload suite;
  suite.add_phases({make_record_write_phase("write-created", created),
                    make_record_read_phase("read-created", created)});
  suite.add_phases(make_truncating_write_phases("open-truncated", "write-truncated", truncated));
  suite.add_phases({make_record_read_phase("read-truncated", truncated),
                    make_unlink_phase("remove-checkpoint", make_single_file_set({path}))});
  return suite.phases;
}

std::vector<Phase> make_cached_suite(const std::string& directory,
                                     const OperationsOptions& options) {
  const FileSpec file = {directory + "/projection", Dataset().mean_projection_size, options.seed};
  const auto get_file = [=](const auto&...) -> const FileSpec& { return file; };
  return {make_write_phase("write-cached", make_single_file_set(file)),
          make_read_phase("load-cached", {make_fixed_count(1), get_file}),
          make_slab_phase("read-cached", options.cached_read_count, 1, get_file),
          make_unlink_phase("remove-cached", make_single_file_set(file))};
}

struct Suite {
  const char* name;  ///< Also the name of its directory.
  std::vector<Phase> (*make_phases)(const std::string& directory, const OperationsOptions&);
};

constexpr std::array<Suite, 7> kSuites = {{{"empty", make_empty_suite},
                                           {"makedirs", make_makedirs_suite},
                                           {"small", make_small_suite},
                                           {"large", make_large_suite},
                                           {"shared", make_shared_suite},
                                           {"cached", make_cached_suite},
                                           {"checkpoint", make_checkpoint_suite}}};

}  // namespace

std::vector<std::string> get_suite_names() {
  std::vector<std::string> names;
  std::ranges::transform(kSuites, std::back_inserter(names), &Suite::name);
  return names;
}

Workload make_operations_workload(const OperationsOptions& options) {
  Workload workload = {
      fmt::format("operations --seed {} --suites {} --empty-files {} --small-files {} "
                  "--large-size {} --shared-records {} --cached-reads {}",
                  options.seed, fmt::join(options.suites, ","), options.empty_file_count,
                  options.small_file_count, options.large_file_size, options.shared_record_count,
                  options.cached_read_count),
      kTransferSize};
  std::vector<std::string> directories;
  for (const Suite& suite : kSuites) {
    if (std::ranges::find(options.suites, suite.name) == options.suites.end()) continue;
    directories.emplace_back(suite.name);
    workload.add_phases(suite.make_phases(suite.name, options));
  }
  workload.phases.insert(workload.phases.begin(), make_mkdir_phase("mkdir", directories));
  workload.phases.push_back(make_rmdir_phase("rmdir", directories));
  return workload;
}

}  // namespace mayfly::bench
