#include "bench/applications.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <random>

#include "bench/phases.h"
#include "bench/scans.h"
#include "bench/tree_suite.h"

namespace mayfly::bench {
namespace {

constexpr uint64_t kRowSize = 3000;
constexpr uint64_t kProjectionsPerSlice = 4;

using SlabReader = std::function<Status(const FileTree&, const FileSpec&, ByteRange)>;

struct SlabRead {
  uint64_t projection_index = 0;
  ByteRange slab;
};

Scans make_scans(std::string directory, const ApplicationsOptions& options) {
  return {std::move(directory), options.seed,
          divide_rounding_up(options.projection_count, Scans::kScanCount),
          std::max(options.projection_size / kRowSize, Scans::kMinRowCount), kRowSize};
}

FileSet distribute_projections(const Scans& scans) {
  return distribute_files(scans.get_projection_count(),
                          [=](uint64_t index) { return scans.get_projection(index); });
}

Phase make_tiff_write_phase(std::string name, const FileSet& files) {
  return make_file_phase(std::move(name), files, [](const auto& context, const auto& file) {
    return write_tiff(context.tree, file);
  });
}

std::vector<Phase> make_input_phases(const Scans& scans) {
  return {
      make_mkdir_phase(fmt::format("prepare-{}-root", scans.directory), scans.get_directories()),
      make_tiff_write_phase("prepare-" + scans.directory, distribute_projections(scans))};
}

SlabReader make_mapping_reader(int access_mode) {
  return [=](const FileTree& tree, const FileSpec& file, ByteRange slab) {
    return map_tiff_slab(tree, file, slab, access_mode);
  };
}

Phase make_tiff_slab_phase(std::string name, const Scans& scans, uint64_t pass_count,
                           SlabReader read_slab,
                           std::function<SlabRead(const Rank&, uint64_t step_index)> select_slab) {
  const auto run_step = [=](const StepContext& context, uint64_t step_index) {
    const SlabRead read = select_slab(context.rank, step_index);
    const FileSpec file = scans.get_projection(read.projection_index);
    return context.statistics.measure_operation(
        read.slab.length, [&] { return read_slab(context.tree, file, read.slab); });
  };
  return {std::move(name), make_fixed_count(pass_count * scans.get_projection_count()), run_step};
}

/// In each pass, each rank reads a slab of its own from every projection.
Phase make_sinogram_phase(std::string name, const Scans& scans, uint64_t pass_count,
                          SlabReader read_slab) {
  const auto select_slab = [=](const Rank& rank, uint64_t step_index) {
    const uint64_t count = scans.get_projection_count();
    const uint64_t index = scans.get_index_at(rank, step_index % count);
    return SlabRead{index, scans.get_slab(index, rank, step_index / count, pass_count)};
  };
  return make_tiff_slab_phase(std::move(name), scans, pass_count, read_slab, select_slab);
}

/// As a search for the axis of rotation, which every rank runs on the same slab.
Phase make_same_rows_phase(const Scans& scans, uint64_t pass_count) {
  const auto select_slab = [=](const Rank& rank, uint64_t step_index) {
    const uint64_t index = scans.get_index_at(rank, step_index);
    return SlabRead{index, scans.get_slab(index, rank.count * pass_count)};
  };
  return make_tiff_slab_phase("read-same-rows", scans, 1, read_tiff_slab, select_slab);
}

std::vector<Phase> make_reconstruction_suite(const ApplicationsOptions& options) {
  const Scans raw = make_scans("projections", options);
  Scans normalized = make_scans("normalized", options);
  normalized.row_size *= 2;  // From 16-bit to 32-bit samples.
  const FileSet slices = distribute_files(
      divide_rounding_up(raw.get_projection_count(), kProjectionsPerSlice), [=](uint64_t index) {
        return FileSpec{fmt::format("slices/recon_{:05}.tiff", index), raw.get_projection(0).size,
                        raw.seed};
      });
  const auto read_projection = [](const StepContext& context, const FileSpec& file) {
    return read_tiff(context.tree, file);
  };
  std::vector<std::string> output_directories = normalized.get_directories();
  output_directories.emplace_back("slices");

  Workload suite;
  suite.add_phases(make_input_phases(raw));
  suite.add_phases(
      {make_mkdir_phase("prepare-outputs", output_directories),
       make_sinogram_phase("read-slabs", raw, options.pass_count, read_tiff_slab),
       make_same_rows_phase(raw, options.pass_count),
       make_file_phase("read-projections", get_peer_files(distribute_projections(raw), 1),
                       read_projection),
       make_tiff_write_phase("write-normalized", distribute_projections(normalized)),
       make_sinogram_phase("map-slabs", normalized, options.pass_count,
                           make_mapping_reader(O_RDONLY)),
       make_tiff_write_phase("write-slices", slices),
       make_file_phase("read-slices", get_peer_files(slices, 1), read_projection)});
  return suite.phases;
}

std::vector<Phase> make_slabs_suite(const ApplicationsOptions& options) {
  const Scans scans = make_scans("slabs", options);
  std::vector<Phase> phases = make_input_phases(scans);
  phases.push_back(
      make_sinogram_phase("read-slabs-alone", scans, options.pass_count, read_tiff_slab));
  return phases;
}

/// Unlike in the other suites, each step both reads and writes.
std::vector<Phase> make_pipeline_suite(const ApplicationsOptions& options) {
  const Scans raw = make_scans("pipeline", options);
  Scans normalized = make_scans("pipeline-normalized", options);
  normalized.row_size *= 2;
  const Scans slices = make_scans("pipeline-slices", options);
  const auto make_stage = [](std::string name, const Scans& source, const Scans& target) {
    const auto run_step = [=](const StepContext& context, uint64_t step_index) {
      const uint64_t index = context.rank.get_item_index(step_index);
      const FileSpec input =
          source.get_projection((index + context.rank.node_stride) % source.get_projection_count());
      const FileSpec output = target.get_projection(index);
      return context.statistics.measure_operation(input.size + output.size, [&]() -> Status {
        RETURN_IF_ERROR(read_tiff(context.tree, input));
        return write_tiff(context.tree, output);
      });
    };
    const auto get_step_count = [=](const Rank& rank) {
      return rank.get_item_count(source.get_projection_count());
    };
    return Phase{std::move(name), get_step_count, run_step};
  };
  std::vector<Phase> phases = make_input_phases(raw);
  phases.push_back(make_mkdir_phase("prepare-normalized-root", normalized.get_directories()));
  phases.push_back(make_mkdir_phase("prepare-slices-root", slices.get_directories()));
  phases.push_back(make_stage("normalize", raw, normalized));
  phases.push_back(make_stage("reconstruct", normalized, slices));
  return phases;
}

std::vector<Phase> make_rdwr_suite(const ApplicationsOptions& options) {
  const Scans scans = make_scans("rdwr", options);
  std::vector<Phase> phases = make_input_phases(scans);
  phases.push_back(make_sinogram_phase("map-slabs-rdwr", scans, options.pass_count,
                                       make_mapping_reader(O_RDWR)));
  return phases;
}

/// The file of popularity rank `k`, in a random ranking, is read with a probability of about `1/k`.
std::vector<Phase> make_zipf_suite(const ApplicationsOptions& options) {
  const Scans scans = make_scans("zipf", options);
  std::vector<uint64_t> ranking(scans.get_projection_count());
  std::iota(ranking.begin(), ranking.end(), 0);
  std::ranges::shuffle(ranking, std::mt19937_64(options.seed));
  std::vector<double> cumulative_weights;
  for (double sum = 0; cumulative_weights.size() < ranking.size();) {
    sum += 1 / static_cast<double>(cumulative_weights.size() + 1);
    cumulative_weights.push_back(sum);
  }
  const auto select_slab = [=](const Rank& rank, uint64_t step_index) {
    const uint64_t value = get_random_value(scans.seed, rank.get_item_index(step_index));
    const double weight =
        static_cast<double>(value % UINT32_MAX) / UINT32_MAX * cumulative_weights.back();
    const uint64_t index =
        ranking[std::ranges::lower_bound(cumulative_weights, weight) - cumulative_weights.begin()];
    return SlabRead{index, scans.get_slab(index, get_random_value(value, 0))};
  };
  std::vector<Phase> phases = make_input_phases(scans);
  phases.push_back(make_tiff_slab_phase("read-slabs-zipf", scans, options.pass_count,
                                        read_tiff_slab, select_slab));
  return phases;
}

/// All projections are one contiguous dataset, so a slab is a strided read.
std::vector<Phase> make_hdf5_suite(const ApplicationsOptions& options) {
  const Scans scans = make_scans("hdf5", options);
  const uint64_t count = scans.get_projection_count();
  const uint64_t size = scans.row_count * scans.row_size;
  const FileSpec stack = {"hdf5/stack.h5", kHdf5HeaderSize + count * size, options.seed};
  const auto get_projections = [=](const Rank& rank) {
    return Records{stack, size, rank.get_item_count(count), kHdf5HeaderSize + rank.index * size,
                   rank.count * size};
  };
  const auto read_pass = [=](const StepContext& context, uint64_t pass) {
    return read_hdf5(context.tree, stack, [&](CheckedFile& file) -> Status {
      for (uint64_t index = 0; index < count; ++index) {
        const ByteRange slab = scans.get_slab(index, context.rank, pass, options.pass_count);
        const uint64_t offset = kHdf5HeaderSize + index * size + slab.offset - kTiffHeaderSize;
        RETURN_IF_ERROR(context.statistics.measure_operation(
            slab.length, [&] { return file.read_range(offset, slab.length); }));
      }
      return {};
    });
  };
  return {make_mkdir_phase("prepare-hdf5-root", {scans.directory}),
          make_write_phase("prepare-hdf5-header",
                           make_single_file_set({stack.path, kHdf5HeaderSize, stack.seed})),
          make_record_write_phase("prepare-hdf5", get_projections),
          {"read-hdf5-slabs", make_fixed_count(options.pass_count), read_pass}};
}

struct Suite {
  const char* name;
  std::vector<Phase> (*make_phases)(const ApplicationsOptions&);
};

constexpr std::array<Suite, 7> kSuites = {{{"reconstruction", make_reconstruction_suite},
                                           {"slabs", make_slabs_suite},
                                           {"pipeline", make_pipeline_suite},
                                           {"rdwr", make_rdwr_suite},
                                           {"zipf", make_zipf_suite},
                                           {"hdf5", make_hdf5_suite},
                                           {"tree", [](const ApplicationsOptions& options) {
                                              return make_tree_suite(
                                                  "tree", options.tree_file_count, options.seed);
                                            }}}};

}  // namespace

std::vector<std::string> get_application_suite_names() {
  std::vector<std::string> names;
  std::ranges::transform(kSuites, std::back_inserter(names), &Suite::name);
  return names;
}

Workload make_applications_workload(const ApplicationsOptions& options) {
  Workload workload = {
      fmt::format("applications --seed {} --suites {} --projections {} --projection-size {} "
                  "--passes {} --tree-files {}",
                  options.seed, fmt::join(options.suites, ","), options.projection_count,
                  options.projection_size, options.pass_count, options.tree_file_count),
      kMiB};
  for (const Suite& suite : kSuites) {
    if (std::ranges::count(options.suites, suite.name) > 0) {
      workload.add_phases(suite.make_phases(options));
    }
  }
  return workload;
}

}  // namespace mayfly::bench
