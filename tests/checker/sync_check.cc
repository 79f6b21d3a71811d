#include <algorithm>

#include "checker/checks.h"

namespace mayfly::checker {
namespace {

using enum OperationKind;

bool is_modification(const Operation& operation) {
  return operation.kind == kWrite || operation.kind == kAppend || operation.kind == kCreate ||
         operation.truncates;
}

/// Returns whether a flush or close of its handle followed `modification` before its node was
/// evicted. With `observer`, only a close before that counts.
bool is_synced(const FileHistory& file, const Operation& modification,
               const Operation* observer = nullptr) {
  return modification.has_succeeded() &&
         std::ranges::any_of(file.operations, [&](const Operation* sync) {
           if (observer && (sync->kind != kClose || sync->end.tick > observer->start.tick))
             return false;
           return (sync->kind == kFlush || sync->kind == kClose) && sync->has_succeeded() &&
                  sync->opener->is_writable &&
                  (sync->opener == modification.opener || sync->opener == &modification) &&
                  is_ordered_before(modification, *sync) &&
                  !file.history->was_alone_during(*sync) &&
                  !file.history->was_evicted_during(modification, *sync);
         });
}

/// Returns whether a create that returned no handle may have made the file of `observer`.
bool may_have_unclosed_create(const FileHistory& file, const Operation& observer) {
  const auto is_creator = [](const Operation* create) {
    return create->kind == kCreate && create->is_exclusive && create->has_succeeded();
  };
  if (std::ranges::any_of(file.operations, is_creator)) return false;
  const Tick first_use_tick = file.operations.front()->end.tick;
  std::set<EntryKey> names = find_possible_names(*file.history, observer.attributes->id);
  for (size_t previous_count = 0; std::exchange(previous_count, names.size()) < names.size();) {
    for (const Operation& rename : file.history->operations) {
      if (rename.kind == kRename && rename.may_take_effect() &&
          rename.start.tick < first_use_tick && names.contains(rename.new_entry)) {
        names.insert(rename.entry);
      }
    }
  }
  return std::ranges::any_of(file.history->operations, [&](const Operation& create) {
    return create.kind == kCreate && !create.has_succeeded() && create.may_take_effect() &&
           create.start.tick < first_use_tick && names.contains(create.entry);
  });
}

/// Returns whether `observer` overlaps a create with O_TRUNC on its node that has a modified handle
/// of the file until it is refused.
bool may_see_refused_truncate(const FileHistory& file, const Operation& observer) {
  const std::set<EntryKey> names = find_possible_names(*file.history, observer.attributes->id);
  return std::ranges::any_of(file.history->operations, [&](const Operation& create) {
    return create.kind == kCreate && create.truncates && !create.may_take_effect() &&
           create.is_on_same_daemon(observer) && create.start.tick < observer.end.tick &&
           observer.start.tick < create.end.tick && names.contains(create.entry);
  });
}

/// Returns whether a sole survivor may have answered `observer` before the other node had closed
/// `modification`. It treats that node as evicted.
bool is_lost_to_survivor(const FileHistory& file, const Operation& modification,
                         const Operation& observer) {
  const auto has_answered = [&](const SoleSurvival& survival) {
    return survival.node != modification.node && survival.begin <= observer.end.time &&
           observer.start.time <= survival.end;
  };
  return std::ranges::any_of(file.history->sole_survivals, has_answered) &&
         !is_synced(file, modification, &observer);
}

Status check_lost_writer(const FileHistory& file, const Operation& observer) {
  const auto is_unsynced = [&](const Operation* operation) {
    return is_modification(*operation) && operation->start.tick < observer.end.tick &&
           (!is_synced(file, *operation) || is_lost_to_survivor(file, *operation, observer));
  };
  if (!file.possible_truncates.empty() || std::ranges::any_of(file.operations, is_unsynced) ||
      may_have_unclosed_create(file, observer)) {
    return {};
  }
  return make_error(EINVAL, "sync: all writes were synced, but a writer is lost in {}",
                    observer.to_string());
}

Status check_unclosed_writes(const FileHistory& file, const Operation& observer) {
  const auto is_unclosed = [&](const Operation* operation) {
    return is_modification(*operation) && operation->start.tick < observer.end.tick &&
           !is_synced(file, *operation, &observer);
  };
  if (!file.possible_truncates.empty() || std::ranges::any_of(file.operations, is_unclosed) ||
      may_have_unclosed_create(file, observer) || may_see_refused_truncate(file, observer)) {
    return {};
  }
  return make_error(EINVAL, "sync: all writes were closed, but some are unclosed in {}",
                    observer.to_string());
}

Status check_unchanged(const FileHistory& file, const Operation& first, const Operation& second) {
  const auto get_state = [](const Attributes& attributes) {
    return std::tuple(attributes.sync_count, attributes.truncate_count, attributes.size);
  };
  if (get_state(*first.attributes) != get_state(*second.attributes)) return {};
  for (const Operation* write : file.writes) {
    if (write->has_succeeded() && !write->data.empty() && first.end.tick < write->start.tick &&
        write->end.tick < second.start.tick) {
      return make_error(EINVAL, "sync: {} is invisible in {}", write->to_string(),
                        second.to_string());
    }
  }
  return {};
}

}  // namespace

Status check_syncs(const FileHistory& file) {
  std::vector<const Operation*> collections;
  for (const Operation* operation : file.operations) {
    if (!operation->attributes) continue;
    if (operation->attributes->has_lost_writer)
      RETURN_IF_ERROR(check_lost_writer(file, *operation));
    if (operation->attributes->has_unclosed_writes && !operation->attributes->has_writer)
      RETURN_IF_ERROR(check_unclosed_writes(file, *operation));
    if (operation->kind != kCollectAttributes || operation->attributes->has_unsynced_writes)
      continue;
    for (const Operation* earlier : collections) {
      RETURN_IF_ERROR(check_unchanged(file, *earlier, *operation));
    }
    collections.push_back(operation);
  }
  return {};
}

}  // namespace mayfly::checker
