#include "simulator/checker/file_history.h"

#include <algorithm>

namespace mayfly::checker {
namespace {

using enum OperationKind;

/// Returns a superset of the names that the file had after it was first observed.
std::set<EntryKey> find_possible_names(const FileHistory& file) {
  std::set<EntryKey> names;
  for (const Operation* operation : file.operations) {
    if (operation->is_on_entry()) names.insert(operation->entry);
  }
  for (size_t previous_count = 0; previous_count < names.size();) {
    previous_count = names.size();
    for (const Operation& rename : file.history->operations) {
      if (rename.kind == kRename && rename.may_take_effect() && names.contains(rename.entry) &&
          !is_ordered_before(rename, *file.operations.front())) {
        names.insert(rename.new_entry);
      }
    }
  }
  return names;
}

/// An indeterminate create with O_TRUNC returned no file id, so it counts for every file that it
/// may have found.
void add_indeterminate_creates(FileHistory& file) {
  for (const Operation& create : file.history->operations) {
    if (create.kind == kCreate && create.truncates && create.is_indeterminate() &&
        find_possible_names(file).contains(create.entry)) {
      file.truncates.push_back(&create);
    }
  }
}

}  // namespace

std::vector<FileHistory> split_by_file(const History& history) {
  std::map<FileId, FileHistory> files;
  std::set<FileId> other_types = {FileId{}};
  for (const Operation& operation : history.operations) {
    if (operation.attributes && operation.attributes->type != FileType::kRegular) {
      other_types.insert(operation.file);
    }
    FileHistory& file = files[operation.file];
    file.operations.push_back(&operation);
    if (operation.kind == kAppend && !operation.has_succeeded()) {
      file.failed_appends.push_back(&operation);
    } else if (operation.kind == kAppend || operation.kind == kWrite) {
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
    add_indeterminate_creates(file);
    regular_files.push_back(std::move(file));
  }
  return regular_files;
}

CurrentUpdates find_current_updates(std::vector<const Operation*> updates,
                                    const Operation& reader) {
  Tick latest_start = 0;
  for (const Operation* update : updates) {
    if (update->has_succeeded() && is_ordered_before(*update, reader)) {
      latest_start = std::max(latest_start, update->start.tick);
    }
  }
  std::erase_if(updates, [&](const Operation* update) {
    return is_ordered_before(reader, *update) || update->get_effect_limit() < latest_start;
  });
  return {std::move(updates), latest_start == 0};
}

}  // namespace mayfly::checker
