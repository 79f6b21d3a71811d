#include "fs/io/allocation.h"

#include "base/planted_bug.h"
#include "fs/io/writes.h"

namespace mayfly {

Status check_allocation(const Allocation& allocation) {
  if (allocation.length == 0 || allocation.offset > kMaxFileSize) return Error{EINVAL};
  if (allocation.length > kMaxFileSize - allocation.offset) return Error{EFBIG};
  return {};
}

FileSystemUsage estimate_usage(const Client& client) {
  const GetApplicationSpace::Reply sample = client.space.get_last_sample();
  // Retired nodes take the copies for which there is no storage member.
  const uint64_t node_count =
      std::max(client.node.get_view().get_storage_member_count(), kMinMemberCount);
  return {sample.limit_bytes * node_count / 2, sample.unused_bytes * node_count / 2};
}

Task<Status> check_space(Client& client, FileState& file, const Allocation& allocation,
                         RequestScope scope) {
  if (allocation.is_hole) co_return {};
  const bool is_sample_current = (co_await client.space.sample_application_space()).is_ok();
  const FileSystemUsage usage = estimate_usage(client);
  // Whatever lies within the size is assumed to be stored.
  const auto count_missing_bytes = [&] {
    const uint64_t end = allocation.offset + allocation.length;
    return end - std::clamp(file.get_attributes().size, allocation.offset, end);
  };
  if (count_missing_bytes() > usage.available_bytes) {
    CO_RETURN_IF_ERROR(co_await get_measured_attributes(client, file, scope));
  }
  if (count_missing_bytes() <= usage.available_bytes) co_return {};
  if (!is_sample_current && !is_bug_planted("stale_sample_refuses_allocation")) {
    co_return Error{client.shards.is_store_read_only() ? EROFS : kConflict};
  }
  co_return make_error(ENOSPC, "file {} needs {} more bytes, and the store has {} available",
                       file.get_id(), count_missing_bytes(), usage.available_bytes);
}

Task<Status> apply_allocation(Client& client, FileState& file, const Allocation& allocation,
                              RequestScope scope) {
  const FileRange range{file.get_id(), allocation.offset, allocation.offset + allocation.length};
  if (allocation.erases_data) {
    co_return co_await erase_data(client, file, range, !allocation.keeps_size, scope);
  }
  if (allocation.keeps_size) co_return {};
  co_return co_await extend_file(client, file, range.end, scope);
}

}  // namespace mayfly
