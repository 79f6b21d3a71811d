#pragma once

// The kernel uses and changes its cached pages without a request, so the primary has the mounts of
// the nodes that have a file open update them. That takes no latch, and concurrent requests share
// one round of calls.
//
// A sync calls a mount only if that may have a page in a changed range, or has not been told of the
// new size. The size concerns a mount without pages too: a page fault beyond the kernel's size
// raises SIGBUS without a request. Only a node without a readable descriptor can do without it.

#include "metadata/metadata_shard.h"
#include "metadata/protocol/mount_update.h"

namespace mayfly {

/// Returns once each member that has `file` open has performed `action`.
struct UpdateMounts {
  MAYFLY_SHARD_REQUEST("metadata.update_mounts", kMetadata, kReadRecords);
  using Reply = Empty;

  FileId file;
  MountAction action = MountAction::kWriteBack;
  FileChanges changes;

  bool is_valid() const { return changes.min_size <= kMaxFileSize; }
};

struct UpdateMount {
  static constexpr std::string_view kName = "metadata.update_mount";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = MountState;

  MountUpdate update;
  LeaseId lease;  ///< See `EndDeferral`.
};

/// Returns whether a member other than the sender may have `file` open.
bool is_open_elsewhere(MetadataOperation operation, FileId file, const Inode& inode);

Task<Status> serve_request(MetadataOperation operation, const UpdateMounts& request);

}  // namespace mayfly
