#pragma once

#include <functional>
#include <string>
#include <vector>

#include "bench/workload.h"

// The kinds of phase from which the workloads are composed.

namespace mayfly::bench {

/// The size of 16 detector rows, and not a multiple of the page size.
inline constexpr uint64_t kSlabSize = 48'000;

/// Returns a function that gives every rank the same step count or file count.
inline auto make_fixed_count(uint64_t count) {
  return [count](const Rank&) { return count; };
}

/// Files, each of which belongs to one rank.
struct FileSet {
  std::function<uint64_t(const Rank&)> get_file_count;
  std::function<FileSpec(const Rank&, uint64_t index)> get_file;
};

/// Assigns the files 0 to `file_count` - 1 to the ranks round-robin.
FileSet distribute_files(uint64_t file_count, std::function<FileSpec(uint64_t index)> get_file);

/// Assigns `file` to rank 0.
FileSet make_single_file_set(const FileSpec& file);

/// Gives each rank `file_count` files of `file_size` bytes, all in one directory.
FileSet make_files_per_rank(const std::string& directory, uint64_t file_count, uint64_t file_size,
                            uint64_t seed);

/// Gives each rank the files of its peer `node_distance` nodes further on.
FileSet get_peer_files(const FileSet& files, uint64_t node_distance);

// Phases with one step and one measured operation for each file.

using FileOperation = std::function<Status(const StepContext&, const FileSpec&)>;
Phase make_file_phase(std::string name, const FileSet& files, FileOperation operation);
Phase make_write_phase(std::string name, const FileSet& files,
                       SyncMode sync_mode = SyncMode::kNone);
Phase make_read_phase(std::string name, const FileSet& files);
Phase make_unlink_phase(std::string name, const FileSet& files);

/// A rank's equally spaced records in one file: record `i` starts at `offset + i * stride`.
struct Records {
  FileSpec file;
  uint64_t size = 0;
  uint64_t count = 0;
  uint64_t offset = 0;
  uint64_t stride = 0;
};
using RecordLayout = std::function<Records(const Rank&)>;

/// Not a multiple of the page size, so that neighbouring ranks write to the same page.
inline constexpr uint64_t kSharedRecordSize = 47'008;

/// Interleaves `record_count` records of each rank in the file `path`.
RecordLayout make_shared_layout(const std::string& path, uint64_t record_count, uint64_t seed);

/// Rank 0 creates the empty file `path` before the ranks open it, as MPI-IO does: some file systems
/// fail concurrent O_CREAT opens of a new file with EEXIST.
Phase make_shared_create_phase(std::string name, const std::string& path);

// Phases with one step for each rank and one measured operation for each record.

/// Each rank opens the file with O_CREAT, writes its records, calls fsync and closes the file.
Phase make_record_write_phase(std::string name, RecordLayout layout);
/// Two phases: each rank opens the file with O_CREAT and O_TRUNC, and after the barrier continues
/// as above on that descriptor. Without the barrier, a late open would erase other ranks' records.
std::vector<Phase> make_truncating_write_phases(std::string open_name, std::string write_name,
                                                RecordLayout layout);
/// Each rank checks the file's size and the records of its peer on the next node.
Phase make_record_read_phase(std::string name, RecordLayout layout);

/// Each rank cycles through the same `file_count` files, `read_count` times opening one, reading a
/// slab and closing it. Neighbouring ranks read neighbouring slabs, and the next ones in each
/// cycle.
Phase make_slab_phase(std::string name, uint64_t read_count, uint64_t file_count,
                      std::function<FileSpec(uint64_t index)> get_file);

/// A phase in which rank 0 executes `operation` once.
Phase make_serial_phase(std::string name, std::function<Status(const StepContext&)> operation);

/// Creates `path` in `tree`. It must not exist, so that no earlier run's data can pass a check.
Status create_directory(const StepContext& context, const FileTree& tree, const std::string& path);

// Phases in which rank 0 creates or removes `paths` in order.

Phase make_mkdir_phase(std::string name, std::vector<std::string> paths);
Phase make_rmdir_phase(std::string name, std::vector<std::string> paths);

}  // namespace mayfly::bench
