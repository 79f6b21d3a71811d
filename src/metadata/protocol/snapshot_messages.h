#pragma once

// Calls with which one node examines and keeps the many files of a checkpoint. Each concerns all
// shards of its receiver, and makes the sender no holder, so no later change has to recall it.

#include "metadata/protocol/attributes.h"
#include "rpc/transport.h"

namespace mayfly {

/// Returns the attributes of each of `files` that is no directory, has no writer, and whose shard
/// the receiver can read without waiting. The others need a `GetInode`.
struct GetSettledInodes {
  static constexpr std::string_view kName = "metadata.get_settled_inodes";
  static constexpr Channel kChannel = Channel::kMetadata;
  static constexpr size_t kMaxFileCount = 256;
  using Reply = std::vector<Attributes>;

  Epoch epoch;
  std::vector<FileId> files;

  bool is_valid() const { return files.size() <= kMaxFileCount; }
};

/// Names a set of pins. They end with the lease of `node`.
struct PinOwner {
  NodeId node;
  LeaseId lease;
  uint64_t id = 0;  ///< Random.
};

/// Keeps the receiver, whenever it is their primary, from freeing `files` after their last unlink.
/// A *pin* is only in memory, so it goes to the backup too.
struct PinInodes {
  static constexpr std::string_view kName = "metadata.pin_inodes";
  static constexpr Channel kChannel = Channel::kMetadata;
  static constexpr size_t kMaxFileCount = 4096;
  using Reply = Empty;

  PinOwner owner;
  std::vector<FileId> files;

  bool is_valid() const { return files.size() <= kMaxFileCount; }
};

/// Ends the pins of `files`. Without `files`, it ends all present and later pins of `owner`.
struct UnpinInodes {
  static constexpr std::string_view kName = "metadata.unpin_inodes";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  PinOwner owner;
  std::vector<FileId> files;

  bool is_valid() const { return files.size() <= PinInodes::kMaxFileCount; }
};

}  // namespace mayfly
