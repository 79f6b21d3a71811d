#pragma once

#include <string>

#include <absl/container/node_hash_map.h>

#include "frontend/fuse/mount/announced_call.h"
#include "frontend/fuse/mount/reply.h"
#include "frontend/fuse/operations/directory_stream.h"
#include "frontend/fuse/operations/path_resolver.h"
#include "frontend/fuse/page_cache/page_cache.h"

namespace mayfly {

/// The FUSE operations on names, attributes and directories: each checks permissions, translates
/// its arguments and calls the file system. Methods run on the executor.
class NamespaceOperations {
 public:
  NamespaceOperations(Executor& executor, FileSystem& file_system, PathResolver& resolver,
                      PageCache& page_cache, ClientMemory& client_memory)
      : executor_(executor),
        file_system_(file_system),
        resolver_(resolver),
        page_cache_(page_cache),
        client_memory_(client_memory) {}

  Task<Result<EntryReply>> look_up(Caller caller, FileId directory, std::string name);
  Task<Result<SymlinkReply>> read_symlink(Caller caller, FileId file);

  /// Applies the `values` that the FUSE_SET_ATTR bits in `fields` select. `handle` is set for
  /// ftruncate, which depends on the descriptor's access mode and not on the file's mode.
  Task<Result<Attributes>> set_attributes(Caller caller, FileId file, struct stat values,
                                          int fields, std::optional<FileHandle> handle);

  /// Creates a regular file, a FIFO or a socket; fails with EPERM if `mode` names a device.
  Task<Result<EntryReply>> make_node(Caller caller, FileId directory, std::string name,
                                     mode_t mode);
  Task<Result<EntryReply>> make_directory(Caller caller, FileId directory, std::string name,
                                          mode_t mode);
  Task<Result<EntryReply>> make_symlink(Caller caller, FileId directory, std::string name,
                                        std::string target);
  Task<Result<EntryReply>> make_link(Caller caller, FileId directory, std::string name,
                                     FileId file);
  Task<Status> unlink_file(Caller caller, FileId directory, std::string name);

  // `target` is the directory that the kernel has found under the removed or replaced name. After
  // the reply it lists that as empty, so the call is repeated if the name refers to another now.
  Task<Status> remove_directory(Caller caller, FileId directory, std::string name,
                                std::optional<FileId> target);
  Task<Status> rename_entry(Caller caller, FileId directory, std::string name, FileId new_directory,
                            std::string new_name, unsigned flags, std::optional<FileId> target);

  /// `parent` is the `d_ino` of ".." in the listing.
  Task<Result<OpenReply>> open_directory(Caller caller, FileId directory, FileId parent,
                                         int flags = 0);
  Task<Result<ListingReply>> read_directory(uint64_t handle, uint64_t offset, size_t max_size);
  Task<Status> release_directory(uint64_t handle);

  /// Serves `kAnnounceCallCommand` for the directory stream `handle`.
  Task<Result<IoctlReply>> announce_call(Caller caller, uint64_t handle, AnnouncedCall call);

  void record_watch() { resolver_.get_announced_calls().record_watch(); }

  /// Serves `kDeclareCheckpointCommand`.
  Task<Result<IoctlReply>> declare_checkpoint();

  /// Serves `kLockDirectoryCommand`. The lock lasts until `handle` is released.
  Task<Result<IoctlReply>> lock_directory(FileId directory, uint64_t handle, int operation,
                                          std::stop_token interruption);

 private:
  Task<Status> remove_ahead(Caller caller, uint64_t handle, EntryName name);
  Task<Result<EntryReply>> look_up_removed_name(AnnouncedCalls::Removal removal);
  Task<Result<EntryReply>> look_up_created_name(AnnouncedCalls::DeferredCreate create);

  Executor& executor_;
  FileSystem& file_system_;
  PathResolver& resolver_;
  PageCache& page_cache_;
  ClientMemory& client_memory_;
  absl::node_hash_map<uint64_t, DirectoryStream> streams_;
  absl::flat_hash_map<uint64_t, FileHandle> lock_handles_;  ///< By the handle of a stream.
  uint64_t next_stream_handle_ = 1;
};

}  // namespace mayfly
