#include <algorithm>

#include "checker/checks.h"

namespace mayfly::checker {
namespace {

using enum OperationKind;

/// Returns whether `update` can leave a range without data at `offset`, within the file's size.
bool may_leave_hole(const Operation& update, uint64_t offset) {
  if (update.kind == kTruncate) return update.offset > offset;
  if (update.kind != kWrite) return false;
  return (update.is_allocation ? get_end_offset(update) : update.offset) > offset;
}

}  // namespace

Status check_holes(const FileHistory& file) {
  for (const Operation* read : file.operations) {
    if (read->kind != kRead || !read->has_succeeded()) continue;
    const size_t index = read->data.rfind('\0');  // The workload's data has no zeros.
    if (index == std::string::npos) continue;
    const uint64_t offset = read->offset + index;
    const auto explains_hole = [&](const Operation* update) {
      return update->start.tick < read->end.tick && may_leave_hole(*update, offset);
    };
    if (std::ranges::none_of(file.operations, explains_hole)) {
      return make_error(EINVAL, "hole: no writer made the one at offset {} in {}", offset,
                        read->to_string());
    }
  }
  return {};
}

}  // namespace mayfly::checker
