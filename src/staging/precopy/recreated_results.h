#pragma once

// A resumed job that creates the path of a withheld result (see staging/report/withheld_results.h)
// anew does not rely on that result. It may rename or remove the new file before any pass finds it,
// so the nodes watch for the creation. If one dies with that knowledge, the result stays withheld.

#include <map>
#include <set>

#include "staging/job/drain_context.h"

namespace mayfly::staging {

/// Returns a decorator of `target` that serves `RecreatedResults`.
std::unique_ptr<FileSystem> create_recreation_watcher(FileSystem& target,
                                                      const StagingEnvironment& environment);

/// The drain leader's part, for one stage-out.
class RecreatedResults {
 public:
  using ArchiveCaller = std::function<Task<Status>(std::function<Status(Archive&)>)>;

  /// The arguments must outlive the object.
  RecreatedResults(const DrainContext& context, const Transfer& stage_out)
      : context_(context), stage_out_(stage_out) {}

  /// Makes all nodes watch the withheld results, and dismisses those that one has seen created. The
  /// next call repeats what fails.
  Task<> poll_nodes(ArchiveCaller call_archive);

  /// Returns whether COMMAND may start.
  bool is_ready() const { return stage_out_.withheld_directories.empty() || has_polled_; }

 private:
  using CopyPaths = std::map<std::string, std::vector<std::string>>;

  /// What a node has been told and has reported under `lease`.
  struct NodeProgress {
    LeaseId lease;
    size_t sent_path_count = 0;  ///< Of `watched_paths_`.
    uint64_t received_path_count = 0;
  };

  Result<CopyPaths> read_copy_paths() const;
  Task<Status> poll_node(NodeId node);
  Status dismiss_created_results(Archive& archive);

  const DrainContext& context_;
  const Transfer& stage_out_;
  std::optional<CopyPaths> copy_paths_;  ///< By store path.
  std::vector<std::string> watched_paths_;
  std::set<std::string> created_paths_;  ///< Those that are still to be dismissed.
  std::map<NodeId, NodeProgress> node_progress_;
  bool has_polled_ = false;
};

}  // namespace mayfly::staging
