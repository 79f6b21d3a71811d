#pragma once

#include "staging/drain_cluster.h"

namespace mayfly {

/// A running job that has restored `restored` from /saved to /state, and commits it there.
class MarkerCluster : public DrainCluster {
 public:
  using Contents = std::map<std::string, std::string>;

  struct Options {
    std::string marker = "DONE";  ///< Empty for none.
    uint64_t seed = 1;
    ArchiveLimits limits;
    Contents restored;
    std::string allowed_unclosed;
    Duration interval = 60s;
    uint32_t node_count = 4;
  };

  explicit MarkerCluster(const Options& options);
  MarkerCluster() : MarkerCluster(Options()) {}

  void set_clock_offset(NodeId node, Duration offset) {
    get_nodes().get_node(node).get_executor().set_wall_clock_offset(offset);
  }

  /// Returns what a restart would restore if the job were killed after `delay`, with
  /// `--allow-unclosed '*'`.
  Contents get_checkpoint_after(Duration delay);

  /// Returns the unclosed files of the last commit in `archive`, or in the cluster's archive.
  static std::vector<std::string> list_unclosed_paths(SimulatedArchive& archive);
  std::vector<std::string> list_unclosed_paths();

  /// Runs `mayfly recover --commit` on `archive`, and returns the checkpoint's files.
  Result<Contents> select_commit(SimulatedArchive& archive, KeptCommit commit);

  /// As above, on a copy of the cluster's archive.
  Result<Contents> select_commit(KeptCommit commit);

  /// Prepares a restart with `--allow-unclosed pattern` from a copy of the archive.
  Status check_restart(const std::string& pattern = "");

  // The paths of these are relative to /state.
  void save_file(const std::string& path, const std::string& contents,
                 NodeId node = SeededFault::kSurvivor);
  FileHandle open_file(const std::string& path, const std::string& contents,
                       NodeId node = SeededFault::kSurvivor);
  FileHandle reopen_file(const std::string& path, NodeId node = SeededFault::kSurvivor);
  void mark_killed_writer(const std::string& path, bool was_terminated = false);

  /// Runs `task` on the survivor, and expects its success.
  void run_call(Task<Status> task) { EXPECT_TRUE(check_success(run_on_survivor(std::move(task)))); }
};

/// Writes `contents` at the start or the end of the file `path`, which it creates if it is missing.
Task<Status> overwrite_store_file(FileSystem& file_system, std::string path, std::string contents);
Task<Status> append_to_store_file(FileSystem& file_system, std::string path, std::string contents);

Task<Status> write_text_at(FileSystem& file_system, FileHandle handle, uint64_t offset,
                           std::string text);
Task<Status> make_store_directory(FileSystem& file_system, std::string path);

/// Removes a file or an empty directory.
Task<Status> remove_store_entry(FileSystem& file_system, std::string path);

/// Atomically makes `path` a symlink to `target`.
Task<Status> replace_store_symlink(FileSystem& file_system, std::string path, std::string target);

}  // namespace mayfly
