#pragma once

#include "client/protocol/mirror_layout.h"

namespace mayfly::client {

/// A client's side of the mirror region.
class MirrorReader {
 public:
  /// The daemon's clock is ahead of this process's by at most `max_clock_offset`.
  MirrorReader(std::span<std::byte> region, Duration max_clock_offset)
      : layout_(region), max_clock_offset_(max_clock_offset) {}

  bool is_daemon_alive() const { return layout_.header->is_daemon_alive(); }

  /// May return an earlier lease id of the node, or 0.
  LeaseId get_lease_id() const { return get_lease().id; }

  /// Finds only files that have no writer, and only while the node has the lease `lease_id`. The
  /// result was current at some instant during the call.
  std::optional<ipc::AttributeEntry> find_attributes(FileId file, LeaseId lease_id) const;

 private:
  ipc::MirroredLease get_lease() const;

  const ipc::MirrorLayout layout_;
  const Duration max_clock_offset_;
};

}  // namespace mayfly::client
