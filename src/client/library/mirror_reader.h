#pragma once

#include "client/protocol/mirror_layout.h"

namespace mayfly::client {

/// A client's side of the mirror region. It needs no `CallScope`.
class MirrorReader {
 public:
  /// The daemon's clock is ahead of this process's by at most `max_clock_offset`.
  MirrorReader(std::span<std::byte> region, Duration max_clock_offset)
      : layout_(region), max_clock_offset_(max_clock_offset) {}

  bool is_daemon_alive() const { return layout_.header->is_daemon_alive(); }
  uid_t get_owner() const { return layout_.header->owner; }

  /// Returns the earliest time, on the daemon's clock, that is certainly not in the past.
  TimePoint get_daemon_time() const;

  /// Returns the result of `search(layout)` if each entry that it has found was current at that
  /// instant, and otherwise nothing.
  template <typename Search>
  std::invoke_result_t<Search, const ipc::MirrorLayout&> search_under_lease(Search search) const {
    // The lease is read first: a later one does not vouch for what the tables held in between.
    const std::optional<ipc::MirroredLease> lease = layout_.header->lease.load();
    auto result = search(layout_);
    if (!lease || get_daemon_time() >= lease->expiry || !is_daemon_alive()) return {};
    return result;
  }

  /// Finds only files that have no writer.
  std::optional<ipc::AttributeEntry> find_attributes(FileId file) const;

 private:
  const ipc::MirrorLayout layout_;
  const Duration max_clock_offset_;
};

}  // namespace mayfly::client
