#pragma once

#include "client/protocol/mirror_layout.h"
#include "fs/api/cache_observer.h"

namespace mayfly::ipc {

/// The daemon's side of the mirror region. Methods run on the executor.
class MirrorWriter final : public CacheObserver {
 public:
  /// `region` is zeroed, and outlives the thread that calls `bind_to_thread`.
  explicit MirrorWriter(std::span<std::byte> region) : layout_(region) {}

  /// Makes clients consider the daemon alive until the calling thread exits.
  void bind_to_thread();

  /// Clients ignore the mirror after `lease.expiry`.
  void publish_lease(MirroredLease lease);

  void publish_attributes(const Attributes& attributes) override;
  void withdraw_attributes(FileId file) override;

 private:
  MirrorLayout layout_;
};

}  // namespace mayfly::ipc
