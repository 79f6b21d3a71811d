#pragma once

#include <vector>

#include "fs/cache_observer.h"
#include "ipc/mirror_layout.h"

namespace mayfly::ipc {

/// The daemon's side of the mirror region. Methods run on the executor.
///
/// Pins are hazard pointers. A client stores a pin and then finds the file's attributes; the daemon
/// withdraws the attributes and then searches for pins. So one of the two sees the other.
class MirrorWriter final : public CacheObserver {
 public:
  /// `region` is zeroed, and outlives the thread that calls `bind_to_thread`.
  explicit MirrorWriter(std::span<std::byte> region) : layout_(region) {}

  /// Makes clients consider the daemon alive until the calling thread exits.
  void bind_to_thread();

  /// Clients ignore the mirror after `lease.expiry`.
  void publish_lease(MirroredLease lease);

  WatchTable& get_watches() const { return layout_.header->watches; }

  void add_pin_table(PinTable& table, CallingProcess process = {}) {
    pin_tables_.emplace_back(&table, process);
  }
  void remove_pin_table(PinTable& table) {
    std::erase_if(pin_tables_, [&](const auto& entry) { return entry.first == &table; });
  }

  void publish_name(FileId directory, std::string_view name, FileId file) override;
  void publish_attributes(const Attributes& attributes, TimePoint times_expiry) override;
  void withdraw_name(FileId directory, std::string_view name) override;
  void withdraw_attributes(FileId file) override;
  bool is_file_pinned(FileId file) const override;
  bool is_file_locked(FileId file) const override { return is_file_pinned(make_lock_pin(file)); }
  std::vector<ObservedLock> list_locks() const override;

 private:
  MirrorLayout layout_;
  std::vector<std::pair<PinTable*, CallingProcess>> pin_tables_;
};

}  // namespace mayfly::ipc
