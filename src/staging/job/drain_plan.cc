#include "staging/job/drain_plan.h"

#include "staging/archive/path_aliases.h"
#include "staging/precopy/hidden_names.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

bool is_within(const std::string& path, const std::string& directory) {
  return directory == "/" || is_path_within(path, directory);
}

/// Returns whether `other` has a file of `checkpoint` among its sources or destinations.
bool is_conflicting(const Transfer& checkpoint, const Transfer& other) {
  const bool has_checkpoint = is_within(checkpoint.store_path, other.store_path);
  const bool is_in_checkpoint = is_within(other.store_path, checkpoint.store_path);
  if (other.direction == Direction::kStageIn) return is_in_checkpoint;
  if (is_within(other.archive_directory, checkpoint.archive_directory)) return true;
  if (other.is_checkpoint) return is_in_checkpoint;
  return has_checkpoint &&
         join_path(other.archive_directory,
                   strip_directory(checkpoint.store_path, other.store_path)) ==
             checkpoint.archive_directory &&
         !other.filter.is_excluded(strip_directory(checkpoint.store_path, other.store_path), true);
}

}  // namespace

Status check_checkpoint_paths(const std::vector<Transfer>& transfers) {
  for (const Transfer& checkpoint : transfers) {
    if (!checkpoint.is_checkpoint) continue;
    for (const Transfer& other : transfers) {
      if (&other == &checkpoint || !is_conflicting(checkpoint, other)) continue;
      return make_error(EINVAL, "--checkpoint {:?} {:?} overlaps the staging between {:?} and {:?}",
                        checkpoint.store_path, checkpoint.archive_directory, other.store_path,
                        other.archive_directory);
    }
  }
  return {};
}

void enable_drain(StageOutPlan& plan, const ClientRuntime& runtime) {
  if (plan.drain_id == 0) plan.drain_id = make_drain_id(runtime);
  for (Transfer& transfer : plan.transfers) {
    transfer.has_committed_precopies =
        std::ranges::any_of(plan.transfers, &Transfer::is_checkpoint);
    // Only the final stage-out decides whether and how ARCHIVE_DIR is created.
    transfer.precopy_directory =
        transfer.is_checkpoint
            ? join_path(transfer.archive_directory, staging::kCheckpointControlName)
            : join_path(find_existing_ancestor(transfer.archive_directory).native(),
                        staging::make_precopy_directory_name(runtime.get_random()));
  }
}

Transfer make_restore_transfer(const Transfer& checkpoint) {
  return {.direction = Direction::kStageIn,
          .archive_directory = checkpoint.archive_directory,
          .store_path = checkpoint.store_path,
          .filter = checkpoint.filter,
          .is_checkpoint = true};
}

void exclude_checkpoint_sources(Transfer& stage_in, const std::vector<Transfer>& stage_outs) {
  for (const Transfer& checkpoint : stage_outs) {
    if (!checkpoint.is_checkpoint) continue;
    const auto path = find_relative_path(checkpoint.archive_directory, stage_in.archive_directory);
    if (!path || path->empty()) continue;
    const auto copies_back = [&](const Transfer& other) {
      const auto target = find_relative_path(checkpoint.archive_directory, other.archive_directory);
      return !other.is_checkpoint && target && !other.filter.is_excluded(*target, true) &&
             join_path(other.store_path, *target) == join_path(stage_in.store_path, *path);
    };
    if (std::ranges::any_of(stage_outs, copies_back))
      stage_in.filter.excluded_paths.push_back(*path);
  }
}

}  // namespace mayfly
