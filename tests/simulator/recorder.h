#pragma once

#include <map>

#include "checker/history.h"
#include "simulator/simulated_cluster.h"

namespace mayfly {

/// Executes operations on one node's `FileSystem` and appends them to a history.
class Recorder {
 public:
  Recorder(const Simulation& simulation, SimulatedNode& node, checker::History& history)
      : simulation_(simulation), node_(node), history_(history) {}

  /// `request` has its kind and arguments set. Returns its record, which includes the results.
  Task<const checker::Operation*> execute_operation(checker::Operation request);

 private:
  checker::Instant take_instant();
  Task<Status> call_file_system(checker::Operation& operation);
  Task<Status> call_on_handle(checker::Operation& operation);
  Task<Status> set_lock(checker::Operation& operation, FileHandle handle);
  Task<Status> list_directory(checker::Operation& operation);
  Status store_handle(checker::Operation& operation, const Result<OpenedFile>& opened);

  const Simulation& simulation_;
  SimulatedNode& node_;
  checker::History& history_;
  std::map<checker::Tick, FileHandle> handles_;  ///< By the start of the opening operation.
};

}  // namespace mayfly
