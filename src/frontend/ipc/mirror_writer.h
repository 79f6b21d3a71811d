#pragma once

#include "client/protocol/mirror_layout.h"
#include "frontend/fuse/operations/kernel_files.h"
#include "fs/api/cache_observer.h"

namespace mayfly::ipc {

/// `attributes` are those of `file` at some instant.
AttributeEntry make_attribute_entry(const FileState& file, const Attributes& attributes);

/// The daemon's side of the mirror region. Methods run on the executor.
class MirrorWriter final : public CacheObserver {
 public:
  /// `region` is zeroed, and outlives the thread that calls `bind_to_thread`. The mirror omits the
  /// files whose mappings `kernel_files` has yet to update.
  explicit MirrorWriter(std::span<std::byte> region, const KernelFiles* kernel_files = nullptr);

  /// Makes clients consider the daemon alive until the calling thread exits.
  void bind_to_thread();

  /// Clients ignore the mirror after `lease.expiry`.
  void publish_lease(MirroredLease lease);

  void publish_attributes(const FileState& file) override;
  void publish_name(const EntryName& name, FileId file) override;
  void withdraw_attributes(FileId file) override;
  void withdraw_name(const EntryName& name) override;
  void set_stale_locks(bool has_stale_locks) override;

 private:
  MirrorLayout layout_;
  const KernelFiles* const kernel_files_;
  bool has_stale_locks_ = false;
};

}  // namespace mayfly::ipc
