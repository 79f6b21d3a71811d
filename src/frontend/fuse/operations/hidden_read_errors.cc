#include "frontend/fuse/operations/hidden_read_errors.h"

#include <unistd.h>

namespace mayfly {
namespace {

constexpr size_t kMaxThreadCount = 4096;

/// Stands for several offsets of one thread. No read covers it.
constexpr uint64_t kSeveralOffsets = UINT64_MAX;

}  // namespace

void HiddenReadErrors::record_success(const ReadRequest& request, uint64_t read_length) {
  if (request.is_direct) {
    if (continuations_.size() == kMaxThreadCount) {
      old_continuations_ = std::exchange(continuations_, {});
    }
    continuations_[request.thread] = {request.handle, request.offset + read_length};
  }
  const auto offsets = failed_offsets_.find(request.handle);
  if (offsets == failed_offsets_.end()) return;
  absl::erase_if(offsets->second, [&](const auto& entry) {
    return request.offset <= entry.second && entry.second < request.offset + request.length;
  });
}

void HiddenReadErrors::record_failure(const ReadRequest& request) {
  // After a failed readahead, the kernel requests each page that a call needs on its own.
  const bool may_be_hidden = request.is_direct
                                 ? take_continuation(request) || request.thread == 0
                                 : std::cmp_less_equal(request.length, ::getpagesize());
  if (may_be_hidden && request.offset > 0) {
    const auto entry =
        failed_offsets_[request.handle].emplace(request.thread, request.offset).first;
    if (entry->second != request.offset) entry->second = kSeveralOffsets;
  } else if (const auto offsets = failed_offsets_.find(request.handle);
             request.is_direct && offsets != failed_offsets_.end()) {
    offsets->second.erase(request.thread);  // The thread now gets an error.
  }
}

Status HiddenReadErrors::take_close_error(FileHandle handle, pid_t thread) {
  const auto offsets = failed_offsets_.find(handle);
  if (offsets == failed_offsets_.end() || offsets->second.empty()) return {};
  if (thread != 0) offsets->second.erase(thread);
  return Error{EIO};
}

bool HiddenReadErrors::take_continuation(const ReadRequest& request) {
  const auto old_entry = old_continuations_.extract(request.thread);
  const auto entry = continuations_.extract(request.thread);
  const auto& latest = entry ? entry : old_entry;
  return latest && latest.mapped() == std::pair(request.handle, request.offset);
}

}  // namespace mayfly
