#include <algorithm>

#include "simulator/checker/checks.h"

namespace mayfly::checker {
namespace {

using enum OperationKind;

/// Returns whether `update` can leave a range without data at `offset`, within the file's size.
bool may_leave_hole(const History& history, const Operation& update, uint64_t offset) {
  if (update.kind == kTruncate) return update.offset > offset;
  if (update.kind != kWrite && update.kind != kAppend) return false;
  const bool may_be_partial = !update.has_succeeded() || history.was_evicted_during(update, update);
  if (update.kind == kAppend) return may_be_partial;
  return (may_be_partial || update.is_allocation ? get_end_offset(update) : update.offset) > offset;
}

}  // namespace

Status check_holes(const FileHistory& file) {
  for (const Operation* read : file.operations) {
    if (read->kind != kRead || !read->has_succeeded()) continue;
    // A sole survivor does not wait for writes that cannot end.
    if (file.history->was_alone_during(*read)) continue;
    const size_t index = read->data.rfind('\0');  // The workload's data has no zeros.
    if (index == std::string::npos) continue;
    const uint64_t offset = read->offset + index;
    const auto explains_hole = [&](const Operation* update) {
      return update->start.tick < read->end.tick && may_leave_hole(*file.history, *update, offset);
    };
    if (std::ranges::none_of(file.operations, explains_hole)) {
      return make_error(EINVAL, "hole: no writer made the one at offset {} in {}", offset,
                        read->to_string());
    }
  }
  return {};
}

}  // namespace mayfly::checker
