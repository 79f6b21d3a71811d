#pragma once

#include "checker/history.h"
#include "metadata/imports/import_source.h"
#include "simulator/scenario.h"

namespace mayfly {

/// A random tree that the store imports into its root while the workload runs, and the slow source
/// from which all nodes read it.
///
/// The history records the tree as if a client had created it before the run. So the ordinary
/// checks require that no operation can tell an overlapped stage-in from a completed one.
class ImportedInput final : public ImportSource {
 public:
  /// `history` must have no operations yet.
  ImportedInput(Simulation& simulation, const Scenario& scenario, checker::History& history);

  /// Runs the simulation until clients may start.
  void begin_import(SimulatedCluster& cluster);

  /// Runs the simulation until nothing remains to be imported, or returns false after `timeout`.
  /// Until then it must run only here, where the history learns the ids of the tree's inodes.
  bool run_until_imported(SimulatedCluster& cluster, Duration timeout);

  /// Makes the source fast from now on.
  void end_delays() { max_entry_delay_ = max_read_delay_ = {}; }

  Task<Status> list_directory(SourceFile directory, NameHandler on_name) override;
  Task<Result<SourceEntry>> read_entry(std::string path, std::string filter,
                                       bool is_demanded) override;
  Task<Result<uint64_t>> read_range(SourceFile file, uint64_t begin, uint64_t end,
                                    std::stop_token promotion, BlockHandler on_blocks) override;

 private:
  struct Member {
    SourceEntry source;  ///< Its mtime is unique.
    const Member* parent = nullptr;
    FileId id;
    std::vector<checker::Operation*> operations;  ///< The creation, and any write and close.
  };

  void add_members(const std::string& path, const Member* parent, int depth);
  void record_creation(Member& member);
  void record_operation(Member& member, checker::Operation operation);
  void update_ids(SimulatedCluster& cluster);
  bool has_ample_space() const;
  Duration draw_delay(Duration maximum);

  Simulation& random_;
  const Scenario& scenario_;
  checker::History& history_;
  std::map<std::string, Member> members_;  ///< By path.
  Duration max_entry_delay_;
  Duration max_read_delay_;
  bool is_root_listed_ = false;
};

/// Returns an input for a part of the scenarios, and otherwise null.
std::unique_ptr<ImportedInput> draw_input(Simulation& simulation, const Scenario& scenario,
                                          checker::History& history);

}  // namespace mayfly
