#include "checker/file_history.h"

#include <algorithm>

namespace mayfly::checker {
namespace {

using enum OperationKind;

bool exists_after(const FileHistory& file, const Operation& earlier) {
  return std::ranges::any_of(file.operations, [&](const Operation* operation) {
    return operation->start.tick > earlier.get_effect_limit() && operation->has_succeeded() &&
           (operation->attributes || operation->transfers_data());
  });
}

/// An open with O_TRUNC may have truncated a file that it did not return: if it is indeterminate,
/// or if the file was freed before the open had a handle.
void add_possible_truncates(FileHistory& file) {
  const std::set<EntryKey> names =
      find_possible_names(*file.history, file.operations.front()->file);
  for (const Operation& open : file.history->operations) {
    if (!open.truncates || std::ranges::count(file.truncates, &open) > 0 ||
        exists_after(file, open)) {
      continue;
    }
    if (open.kind == kCreate ? names.contains(open.entry)
                             : open.file == file.operations.front()->file) {
      Operation& truncate = file.possible_truncates.emplace_back(open);
      truncate.error = EIO;
      file.truncates.push_back(&truncate);
    }
  }
}

}  // namespace

std::set<EntryKey> find_possible_names(const History& history, FileId file) {
  std::set<EntryKey> names;
  for (const Operation& operation : history.operations) {
    if (operation.is_on_entry() && operation.file == file) names.insert(operation.entry);
  }
  const auto first = std::ranges::find(history.operations, file, &Operation::file);
  for (size_t previous_count = 0; previous_count < names.size();) {
    previous_count = names.size();
    for (const Operation& rename : history.operations) {
      if (rename.kind == kRename && rename.may_take_effect() && names.contains(rename.entry) &&
          !is_ordered_before(rename, *first)) {
        names.insert(rename.new_entry);
      }
    }
  }
  return names;
}

bool FileHistory::may_restart(const Operation& append) const {
  return std::ranges::any_of(truncates, [&](const Operation* truncate) {
    return !is_ordered_before(*truncate, append) && !is_ordered_before(append, *truncate);
  });
}

std::vector<const Operation*> FileHistory::find_unlocated_appends(Tick begin, Tick end) const {
  std::vector<const Operation*> appends;
  for (const Operation* append : operations) {
    if (append->kind != kAppend || append->start.tick > end) continue;
    if (!append->has_succeeded() || (append->end.tick > begin && may_restart(*append))) {
      appends.push_back(append);
    }
  }
  return appends;
}

std::vector<FileHistory> split_by_file(const History& history) {
  std::map<FileId, FileHistory> files;
  std::set<FileId> other_types = {FileId{}};
  for (const Operation& operation : history.operations) {
    if (operation.attributes && operation.attributes->type != FileType::kRegular) {
      other_types.insert(operation.file);
    }
    FileHistory& file = files[operation.file];
    file.operations.push_back(&operation);
    if (operation.kind == kWrite || (operation.kind == kAppend && operation.has_succeeded())) {
      file.writes.push_back(&operation);
    } else if ((operation.kind == kTruncate || operation.truncates) &&
               operation.may_take_effect()) {
      file.truncates.push_back(&operation);
    }
  }
  std::vector<FileHistory> regular_files;
  for (auto& [id, file] : files) {
    if (other_types.contains(id)) continue;
    file.history = &history;
    add_possible_truncates(file);
    regular_files.push_back(std::move(file));
  }
  return regular_files;
}

bool are_conflicting_locks(const Operation& first, const Operation& second) {
  const LockRange& left = first.lock.range;
  const LockRange& right = second.lock.range;
  return first.opener != second.opener && first.lock.owner.kind == second.lock.owner.kind &&
         left.begin < right.end && right.begin < left.end &&
         (left.type == LockType::kExclusive || right.type == LockType::kExclusive);
}

bool is_ordered_by_locks(const Operation& first, const Operation& second) {
  // The success of `second` proves that its lock was still held, so the other lock had ended.
  return first.held_lock && second.held_lock && first.error == 0 && second.has_succeeded() &&
         second.transfers_data() && first.held_lock->end.tick < second.held_lock->end.tick &&
         are_conflicting_locks(*first.held_lock, *second.held_lock);
}

CurrentUpdates find_current_updates(std::vector<const Operation*> updates,
                                    const Operation& reader) {
  std::vector<const Operation*> completed;
  std::copy_if(updates.rbegin(), updates.rend(), std::back_inserter(completed),
               [&](const Operation* update) {
                 return update->has_succeeded() && is_ordered_before(*update, reader);
               });
  std::erase_if(updates, [&](const Operation* update) {
    const auto replaces = [&](const Operation* later) {
      return is_ordered_before(*update, *later);
    };
    return is_ordered_before(reader, *update) || std::ranges::any_of(completed, replaces);
  });
  return {std::move(updates), completed.empty()};
}

}  // namespace mayfly::checker
