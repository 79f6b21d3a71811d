#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "fs/api/file_system.h"

namespace mayfly {

/// The last request of a call that may append further ones. The kernel raises its size to `end`
/// only when the call returns, so that size proves the return, unless the server has given it.
struct OpenAppend {
  uint64_t end = 0;
  bool is_end_announced = false;
  bool has_returned = false;
  std::function<void()> on_end_announced;

  void record_kernel_size(uint64_t size) { has_returned |= size == end && !is_end_announced; }

  void record_announcement(uint64_t size) {
    if (size == end && !has_returned && !std::exchange(is_end_announced, true)) on_end_announced();
  }
};

/// What is known of the kernel's size of a file without a measurement.
struct KernelSize {
  uint64_t minimum = 0;       ///< A call that begins now finds at least this size.
  uint64_t expected = 0;      ///< Only a hint.
  bool is_confirmed = false;  ///< `expected` derives from a size that the kernel has had.
  /// The server changes the size without the inode lock, so also during a call. This counts the
  /// beginnings and the ends of such changes.
  uint64_t serial = 0;
  size_t pending_change_count = 0;
  std::optional<OpenAppend> append;
  /// The kernel sets its size to 0 at an unknown time after the reply to an open with O_TRUNC. Only
  /// a later use of that handle proves that it has. Until then `minimum` stays 0.
  absl::flat_hash_set<FileHandle> emptying_handles;
  uint64_t emptying_count = 0;  ///< Of all such opens.

  void raise_minimum(uint64_t size) {
    if (emptying_handles.empty()) minimum = std::max(minimum, size);
  }

  bool is_unchanged_since(uint64_t earlier_serial) const {
    return serial == earlier_serial && pending_change_count == 0;
  }
};

/// Follows the changes of the sizes that have a user. Methods run on the executor.
class KernelSizes {
 public:
  /// Lasts while the server may change a size.
  class Change {
   public:
    Change(KernelSizes& sizes, FileId file) : size_(sizes.get_size(file)) {}
    Change(const Change&) = delete;
    Change& operator=(const Change&) = delete;
    ~Change() {
      if (!is_pending_) return;
      --size_->pending_change_count;
      ++size_->serial;
    }

    /// These precede the kernel's adoption of `size`.
    void announce_size(uint64_t size) {
      announced_size_ = size;
      if (size_->append) size_->append->record_announcement(size);
      record_size(size);
    }
    void announce_minimum(uint64_t size) {
      if (size_->append) size_->append->record_announcement(size);
      if (size > size_->minimum) mark_pending();
    }

    /// These follow it.
    void confirm_size(uint64_t size) {
      // Another size than the announced one is the kernel's own, which has ignored the server's.
      if (size_->append && announced_size_.value_or(size) == size)
        size_->append->record_announcement(size);
      record_size(size);
      size_->expected = size;
      size_->is_confirmed = true;
    }
    void confirm_minimum(uint64_t size) { size_->expected = std::max(size_->expected, size); }

   private:
    void record_size(uint64_t size) {
      size_->minimum = std::min(size_->minimum, size);
      if (size != size_->expected || !size_->is_confirmed) mark_pending();
    }

    void mark_pending() {
      if (std::exchange(is_pending_, true)) return;
      ++size_->pending_change_count;
      ++size_->serial;
    }

    const std::shared_ptr<KernelSize> size_;
    std::optional<uint64_t> announced_size_;
    bool is_pending_ = false;
  };

  /// The result may outlive this object.
  std::shared_ptr<KernelSize> get_size(FileId file) {
    std::weak_ptr<KernelSize>& row = (*sizes_)[file];
    if (std::shared_ptr<KernelSize> size = row.lock()) return size;
    std::shared_ptr<KernelSize> size(new KernelSize, [sizes = sizes_, file](KernelSize* unused) {
      delete unused;
      sizes->erase(file);
    });
    row = size;
    return size;
  }

 private:
  using Table = absl::flat_hash_map<FileId, std::weak_ptr<KernelSize>>;

  const std::shared_ptr<Table> sizes_ = std::make_shared<Table>();
};

}  // namespace mayfly
