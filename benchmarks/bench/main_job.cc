#include "bench/main_job.h"

#include <filesystem>
#include <functional>

#include "bench/phases.h"

namespace mayfly::bench {
namespace {

/// Image libraries transfer a whole projection in one call, and most projections fit in this.
constexpr uint64_t kTransferSize = 4 * kMiB;
/// A worker loads the flat and the dark field again for each batch of this many projections.
constexpr uint64_t kProjectionsPerBatch = 8;
constexpr char kCheckpointDirectory[] = "checkpoints";

FileSet get_inputs(const Dataset& dataset) {
  return distribute_files(dataset.get_input_count(), std::bind_front(&Dataset::get_input, dataset));
}

FileSet get_results(const Dataset& dataset) {
  return distribute_files(dataset.get_result_count(),
                          std::bind_front(&Dataset::get_result, dataset));
}

Phase make_projection_phase(const Dataset& dataset) {
  const auto run_step = [=](const StepContext& context, uint64_t step_index) -> Status {
    const auto read_file = [&](const FileSpec& file) {
      return context.statistics.measure_operation(file.size,
                                                  [&] { return context.tree.read_file(file); });
    };
    const uint64_t index = context.rank.get_item_index(step_index);
    if (step_index % kProjectionsPerBatch == 0) {
      const uint64_t scan_index = index / Dataset::kProjectionsPerScan;
      for (uint64_t field_index = 0; field_index < Dataset::kFieldsPerScan; ++field_index) {
        RETURN_IF_ERROR(read_file(dataset.get_field(scan_index, field_index)));
      }
    }
    return read_file(dataset.get_projection(index));
  };
  return {"read-projections",
          [=](const Rank& rank) { return rank.get_item_count(dataset.projection_count); },
          run_step};
}

/// Measures what the coordinator's messages cost in each phase in which all ranks have work.
Phase make_barrier_phase() {
  return {"barrier", [](const Rank&) { return 1; },
          [](const StepContext& context, uint64_t) {
            return context.statistics.measure_operation(0, [] { return Status(); });
          }};
}

std::vector<Phase> make_worker_phases(const MainJobOptions& options) {
  const Dataset& dataset = options.dataset;
  const FileSet intermediates = distribute_files(
      dataset.projection_count, std::bind_front(&Dataset::get_intermediate, dataset));
  const FileSet checkpoints =
      make_files_per_rank(kCheckpointDirectory, 1, options.checkpoint_size, dataset.seed);
  const std::string shared_path = fmt::format("{}/shared", kCheckpointDirectory);
  const RecordLayout shared_checkpoint = make_shared_layout(
      shared_path, divide_rounding_up(options.checkpoint_size, kSharedRecordSize), dataset.seed);
  return {
      make_barrier_phase(),
      make_mkdir_phase("mkdir", {kIntermediateDirectory, kCheckpointDirectory, kResultDirectory}),
      make_projection_phase(dataset),
      make_slab_phase("read-slabs", options.slab_read_count, dataset.projection_count,
                      std::bind_front(&Dataset::get_projection, dataset)),
      make_write_phase("write-intermediates", intermediates),
      make_read_phase("read-intermediates", get_peer_files(intermediates, 1)),
      make_write_phase("write-checkpoints", checkpoints, SyncMode::kFsync),
      make_shared_create_phase("create-shared-checkpoint", shared_path),
      make_record_write_phase("write-shared-checkpoint", shared_checkpoint),
      make_read_phase("read-checkpoints", get_peer_files(checkpoints, 1)),
      make_record_read_phase("read-shared-checkpoint", shared_checkpoint),
      make_write_phase("write-results", get_results(dataset)),
      make_unlink_phase("remove-intermediates", get_peer_files(intermediates, 1)),
      // Succeeds only if every unlink took effect.
      make_rmdir_phase("rmdir", {kIntermediateDirectory}),
  };
}

std::vector<Phase> make_copy_in_phases(const Dataset& dataset, const std::string& archive) {
  const auto copy_file = [=](const StepContext& context, const FileSpec& file) {
    return context.tree.with_root(archive).copy_file(file, context.tree);
  };
  return {make_mkdir_phase("mkdir-copy-in", dataset.get_input_directories()),
          make_file_phase("copy-in", get_inputs(dataset), copy_file)};
}

std::vector<Phase> make_copy_out_phases(const Dataset& dataset, const std::string& archive) {
  const auto create_result_directory = [=](const StepContext& context) {
    return create_directory(context, context.tree.with_root(archive), kResultDirectory);
  };
  const auto archive_file = [=](const StepContext& context, const FileSpec& file) {
    return context.tree.archive_file(file, context.tree.with_root(archive));
  };
  return {make_serial_phase("mkdir-copy-out", create_result_directory),
          make_file_phase("copy-out", get_results(dataset), archive_file)};
}

Status check_entry_count(const std::string& directory, uint64_t expected_count) {
  std::error_code error;
  uint64_t count = 0;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    ++count;
  }
  if (error) return make_system_error(error.value(), fmt::format("readdir {}", directory));
  if (count == expected_count) return {};
  return make_error(EBADMSG, "{}: expected {} entries, found {}", directory, expected_count, count);
}

}  // namespace

Workload make_generate_workload(const Dataset& dataset) {
  return {"generate " + dataset.to_string(),
          kTransferSize,
          {make_mkdir_phase("mkdir", dataset.get_input_directories()),
           make_write_phase("write-inputs", get_inputs(dataset))}};
}

Workload make_main_job_workload(const MainJobOptions& options) {
  Workload workload = {
      fmt::format("run {} --slab-reads {} --checkpoint-size {}", options.dataset.to_string(),
                  options.slab_read_count, options.checkpoint_size),
      kTransferSize};
  if (!options.copy_in_archive.empty()) {
    workload.description += " --copy-in";
    workload.add_phases(make_copy_in_phases(options.dataset, options.copy_in_archive));
  }
  workload.add_phases(make_worker_phases(options));
  if (!options.copy_out_archive.empty()) {
    workload.description += " --copy-out";
    workload.add_phases(make_copy_out_phases(options.dataset, options.copy_out_archive));
  }
  return workload;
}

Workload make_check_workload(const Dataset& dataset) {
  const auto list_results = [=](const StepContext& context) {
    return check_entry_count(context.tree.resolve_path(kResultDirectory),
                             dataset.get_result_count());
  };
  return {"check " + dataset.to_string(),
          kTransferSize,
          {make_read_phase("read-results", get_results(dataset)),
           make_serial_phase("list-results", list_results)}};
}

}  // namespace mayfly::bench
