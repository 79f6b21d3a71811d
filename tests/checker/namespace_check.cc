#include <algorithm>

#include "checker/checks.h"
#include "checker/linearizability.h"

namespace mayfly::checker {
namespace {

using enum OperationKind;

std::set<char> collect_names(const History& history) {
  std::set<char> names;
  for (const Operation& operation : history.operations) {
    if (operation.is_on_entry()) names.insert(operation.entry.name);
    if (operation.kind == kRename) names.insert(operation.new_entry.name);
  }
  return names;
}

/// A listing is no snapshot: it is equivalent to concurrent lookups of all names.
Status append_lookups(const Operation& listing, const std::set<char>& names,
                      std::vector<Operation>& output) {
  size_t found_count = 0;
  for (const char name : names) {
    Operation lookup{.node = listing.node, .start = listing.start, .end = listing.end};
    lookup.entry = {listing.file, name};
    const auto found = std::ranges::find(listing.entries, std::string{name}, &DirectoryEntry::name);
    if (found == listing.entries.end()) {
      lookup.error = ENOENT;
    } else {
      ++found_count;
      lookup.file = found->id;
      lookup.attributes = {.id = found->id, .type = found->type};
    }
    output.push_back(std::move(lookup));
  }
  if (found_count == listing.entries.size()) return {};
  return make_error(EINVAL, "namespace: a name is repeated or unknown in {}", listing.to_string());
}

bool has_link_operation(const History& history, FileId file) {
  return std::ranges::any_of(history.operations, [&](const Operation& operation) {
    return operation.kind == kMakeLink && operation.file == file;
  });
}

/// Returns whether `observer` has the id of an imported file only from another sole survivor, whose
/// copy may be the only one to show the import. An application would have to look the name up.
bool misses_uncommitted_import(const History& history, const Operation& observer) {
  if (observer.error != ESTALE || observer.is_on_entry()) return false;
  bool is_imported = false;
  bool is_seen_by_peer = false;
  for (const Operation& source : history.operations) {
    if (source.file != observer.file || !source.attributes) continue;
    if (source.end.epoch == Epoch{}) {
      is_imported = true;  // No node has executed the creation of an imported file.
    } else if (source.end.tick < observer.end.tick) {
      if (!source.end.is_sole_survivor || source.node == observer.node) return false;
      is_seen_by_peer = true;
    }
  }
  return is_imported && is_seen_by_peer;
}

/// When the last two members lose contact, each serves its own copies, and only one of them may
/// have received a mutation that is still in flight.
bool may_see_uncommitted_mutation(const History& history, const Operation& observer) {
  if (!observer.end.is_sole_survivor || observer.is_entry_mutation()) return false;
  if (misses_uncommitted_import(history, observer)) return true;
  return std::ranges::any_of(history.operations, [&](const Operation& mutation) {
    const bool is_relevant = !observer.is_on_entry() || mutation.entry == observer.entry ||
                             mutation.new_entry == observer.entry;
    // The observer's eviction reverts the mutation, and its retry on the next primary may fail.
    const bool may_be_pending =
        mutation.may_take_effect() || history.was_evicted_during(observer, mutation);
    return mutation.is_entry_mutation() && is_relevant && may_be_pending &&
           !is_ordered_before(mutation, observer) && !is_ordered_before(observer, mutation);
  });
}

/// Removes the observations that may be of an uncommitted mutation. A lookup of a directory or of a
/// file that gets linked becomes indeterminate instead: it may be the only source of the id that
/// later operations use.
std::vector<Operation> relax_survivor_observations(const History& history,
                                                   std::vector<Operation> operations) {
  std::vector<Operation> relaxed;
  for (Operation& operation : operations) {
    if (may_see_uncommitted_mutation(history, operation)) {
      const bool provides_id = operation.kind == kLookUp && operation.attributes &&
                               (operation.attributes->type == FileType::kDirectory ||
                                has_link_operation(history, operation.file));
      if (!provides_id) continue;
      operation.end = {};
    }
    relaxed.push_back(std::move(operation));
  }
  return relaxed;
}

bool reports_removed_file(const History& history, const Operation& operation) {
  if (operation.attributes) return !operation.attributes->is_linked;
  if (operation.error == EIO) return !is_io_error_justified(history, operation);
  return operation.error == ESTALE || operation.error == ENOENT;
}

/// The source of a rename cannot learn the outcome from a lost shard, and keeps its entry.
bool may_restore_old_name(const History& history, const Operation& operation) {
  return operation.kind == kRename && operation.is_indeterminate() &&
         history.lost_entries.contains(operation.new_entry);
}

Operation make_reversal(const History& history, Operation rename) {
  std::swap(rename.entry, rename.new_entry);
  rename.is_exclusive = true;
  rename.start.tick = std::max(rename.start.tick, history.data_loss_tick);
  rename.end = {};
  return rename;
}

}  // namespace

Status check_namespace(const History& history) {
  const std::set<char> names = collect_names(history);
  std::vector<Operation> operations;
  for (const Operation& operation : history.operations) {
    if (operation.error == ENOSPC || operation.error == EROFS) continue;
    if (operation.kind == kLookUp && operation.is_indeterminate()) continue;
    if (operation.is_on_entry()) {
      operations.push_back(operation);
      if (may_restore_old_name(history, operation))
        operations.push_back(make_reversal(history, operation));
    } else if (operation.kind == kList && operation.has_succeeded()) {
      RETURN_IF_ERROR(append_lookups(operation, names, operations));
    } else if (reports_removed_file(history, operation)) {
      operations.push_back(operation);
      // This EIO is an observation that must be explained, not an unknown outcome.
      if (operation.error == EIO) operations.back().error = ESTALE;
    }
    if (operation.attributes && !operation.ignores_size &&
        has_link_operation(history, operation.file)) {
      // A lookup reads the entry and the inode at different moments.
      operations.emplace_back(operation).kind = kStat;
    }
  }
  return check_linearizability(relax_survivor_observations(history, std::move(operations)));
}

Status check_symlinks(const History& history) {
  for (const Operation& read : history.operations) {
    if (read.kind != kReadSymlink || !read.has_succeeded()) continue;
    const bool is_explained = std::ranges::any_of(history.operations, [&](const Operation& create) {
      return create.kind == kMakeSymlink && create.data == read.data &&
             (create.file == read.file || create.is_indeterminate());
    });
    if (!is_explained) {
      return make_error(EINVAL, "symlink: wrong target \"{}\" in {}", read.data, read.to_string());
    }
  }
  return {};
}

}  // namespace mayfly::checker
