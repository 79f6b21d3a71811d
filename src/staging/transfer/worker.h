#pragma once

#include "staging/transfer/copier.h"
#include "staging/transfer/moved_copies.h"
#include "staging/transfer/worker_context.h"

namespace mayfly::staging {

/// Executes the work that any job sends to this node.
class Worker {
 public:
  explicit Worker(const StagingEnvironment& environment);

  Scheduler& get_scheduler() { return context_.scheduler; }
  WorkerContext& get_context() { return context_; }
  JobLocks& get_locks() { return context_.locks; }

  /// Walks the staged directory of a job. Fails only if `attempt` is cancelled.
  Task<Result<Totals>> walk_root_directory(Attempt& attempt,
                                           std::vector<std::string> selected_paths);

 private:
  std::shared_ptr<FileSystem> get_fenced_file_system(LeaseId lease);
  std::unique_ptr<Copier> create_copier(Attempt& attempt, FileSystem& file_system);
  Task<Result<WorkResult>> run_work(Attempt& attempt, const Work& work);
  bool is_movable(const Job& job, const Work& work);
  Task<Result<std::variant<WorkQueue::Turn, NodeId>>> wait_for_turn(Attempt& attempt,
                                                                    const Work& work);
  Task<Totals> precopy_batch(Attempt& attempt, FileSystem& file_system, Copier& copier,
                             const BatchWork& batch);
  Task<std::vector<FileRecord>> copy_batch(const Attempt& attempt, Copier& copier,
                                           const BatchWork& batch, WorkQueue::Turn turn);
  Task<Result<FileRecord>> copy_with_retries(const Attempt& attempt, Copier& copier,
                                             const BatchWork& batch, const ListedEntry& entry,
                                             Credit file_slot);

  WorkerContext context_;
  MovedCopies moved_copies_{context_.environment, context_.published_copies};
  JobId last_job_;
  LeaseId fenced_lease_;
  std::shared_ptr<FileSystem> fenced_file_system_;
};

}  // namespace mayfly::staging
