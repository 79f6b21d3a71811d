#pragma once

#include "frontend/fuse/mount/reply.h"
#include "frontend/fuse/read_mount/node_pages.h"

namespace mayfly {

/// The reply to a LOOKUP or GETATTR.
struct NodeReply {
  FileId node_id;
  Attributes attributes;
  bool is_ignored = false;  ///< `stat` reports them, but the inode must not adopt them.
};

/// `kernel_owner` encodes the address of an open file description, which an open of a later node
/// may reuse.
uint64_t get_flock_owner(uint64_t node_id, uint64_t kernel_owner);

/// The FUSE operations of the read mount. Methods run on the executor, for their calling thread.
class ReadOperations {
 public:
  ReadOperations(FileSystem& file_system, PageCache& page_cache, ReadNodes& nodes, NodePages& pages)
      : file_system_(file_system), page_cache_(page_cache), nodes_(nodes), pages_(pages) {}

  Task<Result<NodeReply>> look_up(std::string name);

  /// `is_for_descriptor` is set for `read` and `lseek`.
  Task<Result<NodeReply>> get_attributes(uint64_t node_id, bool is_for_descriptor);
  Task<Result<ReadReply>> read_pages(uint64_t node_id, uint64_t offset, uint64_t length);

  /// Serves `kTakeReadErrorCommand`. All descriptors share the pages, so the error stays.
  Task<Result<IoctlReply>> get_read_error(uint64_t node_id);

  /// Also serves `ipc::kLockProbeOffset`.
  Task<Result<std::optional<FileLock>>> test_lock(uint64_t node_id, FileLock lock);

  /// Without a FLUSH or RELEASE, a lock lasts until its unlock or until the node's last descriptor
  /// is closed. So later opens get another node.
  Task<Status> set_lock(uint64_t node_id, FileLock lock, std::stop_token wait);

 private:
  Result<NodePointer> get_node(uint64_t id) const;
  Task<bool> is_private_call() const;

  FileSystem& file_system_;
  PageCache& page_cache_;
  ReadNodes& nodes_;
  NodePages& pages_;
};

}  // namespace mayfly
