#pragma once

// The kernel uses and changes its cached pages without a request, so the primary has the mounts of
// the nodes that have a file open update them. That takes no latch, and concurrent requests share
// one round of calls.

#include "metadata/metadata_shard.h"
#include "metadata/protocol/mount_action.h"

namespace mayfly {

/// Returns once each member that has `file` open has performed `action`.
struct UpdateMounts {
  MAYFLY_SHARD_REQUEST("metadata.update_mounts", kMetadata, kReadRecords);
  using Reply = Empty;

  FileId file;
  MountAction action = MountAction::kWriteBack;
};

struct UpdateMount {
  static constexpr std::string_view kName = "metadata.update_mount";
  static constexpr Channel kChannel = Channel::kMetadata;
  struct Reply {
    bool has_readers = false;
  };

  FileId file;
  LeaseId lease;  ///< See `EndDeferral`.
  MountAction action = MountAction::kWriteBack;
};

/// Returns whether a member other than the sender may have `file` open.
bool is_open_elsewhere(MetadataOperation operation, FileId file, const Inode& inode);

Task<Status> serve_request(MetadataOperation operation, const UpdateMounts& request);

}  // namespace mayfly
