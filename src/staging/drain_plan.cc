#include "staging/drain_plan.h"

#include "staging/hidden_names.h"
#include "staging/path_aliases.h"
#include "staging/paths.h"
#include "staging/temporary_name.h"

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

/// Returns a pattern of `PathFilter` that matches only `path`.
std::string make_exact_pattern(const std::string& path) {
  const bool has_wildcard = path.find_first_of("*?[") != std::string::npos;
  std::string pattern = "/";
  for (const char character : path) {
    if (has_wildcard) pattern += '\\';
    pattern += character;
  }
  return pattern;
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

uint64_t compute_input_digest(const Transfer& checkpoint, const std::vector<Transfer>& stage_ins) {
  uint64_t digest = 0;
  for (const Transfer& stage_in : stage_ins) {
    if (!is_within(checkpoint.store_path, stage_in.store_path)) continue;
    const std::string prefix = strip_directory(checkpoint.store_path, stage_in.store_path);
    const std::string directory = join_path(stage_in.archive_directory, prefix);
    const uint64_t seed =
        staging::hash_name(stage_in.filter.compute_digest() + checkpoint.filter.compute_digest());
    std::error_code error;
    for (std::filesystem::recursive_directory_iterator entry(directory, error), end;
         !error && entry != end; entry.increment(error)) {
      const std::string path = strip_directory(entry->path().native(), directory);
      std::error_code type_error;
      const bool is_directory = !entry->is_symlink(type_error) && entry->is_directory(type_error);
      if (stage_in.filter.is_excluded(join_path(prefix, path), is_directory) ||
          checkpoint.filter.is_excluded(path, is_directory)) {
        entry.disable_recursion_pending();
      } else {
        digest += staging::hash_name(path, seed);
      }
    }
    if (error && error.value() != ENOENT) return 0;
  }
  return digest;
}

void exclude_restored_files(Transfer& stage_in, const Transfer& restore,
                            const std::set<std::string>& omitted_paths) {
  if (stage_in.is_checkpoint || !is_within(restore.store_path, stage_in.store_path)) return;
  PathFilter::Subtree subtree{strip_directory(restore.store_path, stage_in.store_path),
                              restore.filter.rules};
  const std::string directory = join_path(stage_in.archive_directory, subtree.path);
  for (const std::string& path : omitted_paths) {
    using std::filesystem::file_type;
    std::error_code error;
    const auto type = std::filesystem::symlink_status(join_path(directory, path), error).type();
    if (type != file_type::not_found && type != file_type::directory)
      subtree.rules.insert(subtree.rules.begin(), {false, make_exact_pattern(path)});
  }
  stage_in.filter.excluded_subtrees.push_back(std::move(subtree));
}

}  // namespace mayfly
