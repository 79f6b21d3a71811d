#pragma once

#include <mutex>
#include <span>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "frontend/fuse/mount/message.h"
#include "frontend/fuse/mount/reopen_interface.h"
#include "frontend/fuse/operations/file_operations.h"

namespace mayfly {

/// Serves the reopens of reopen_interface.h. The kernel knows each reopened file by an alias, which
/// this class replaces by the handle, so that the operations see one open file. Thread-safe.
class ReopenedFiles {
 public:
  ReopenedFiles(Executor& executor, int device, FileOperations& files)
      : executor_(executor), device_(device), files_(files) {}

  /// Returns whether it has taken over the request. Otherwise `message` names no alias afterwards.
  bool process_message(std::span<std::byte> message);

 private:
  using HandleKey = std::pair<uint64_t, uint64_t>;  ///< The kernel's node, and a handle.

  struct PreparedHandle {
    int access_mode = O_RDONLY;
    size_t reference_count = 1;  ///< The kernel's open files, including the first.
    bool is_replaced = false;
  };

  struct Alias {
    ReopenPurpose purpose = ReopenPurpose::kMapping;
    int access_mode = O_RDONLY;
    uint64_t handle = 0;                    ///< 0 until `kAttachCommand`.
    std::optional<uint32_t> moving_thread;  ///< Its next FLUSH ends the move of a replacement.
  };

  bool process_open(std::span<const std::byte> message);

  /// These return the errno value or 0 of the reply, or nothing to pass the request on.
  std::optional<int> translate_request(const fuse_in_header& header, uint64_t& handle);
  std::optional<int> release_reference(HandleKey key);

  void prepare_reopen(const fuse_in_header& header, uint64_t handle, ReopenPurpose purpose);
  void attach_alias(const fuse_in_header& header, uint64_t alias_id, uint64_t handle);
  void send_ioctl_reply(uint64_t request_id, int code, std::optional<uint64_t> output = {}) const;

  Executor& executor_;
  const int device_;
  FileOperations& files_;
  std::mutex mutex_;
  absl::btree_map<HandleKey, PreparedHandle> handles_;
  absl::flat_hash_map<uint64_t, Alias> aliases_;
  uint64_t alias_count_ = 0;
};

}  // namespace mayfly
