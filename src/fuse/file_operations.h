#pragma once

#include <atomic>
#include <string>

#include <absl/container/flat_hash_map.h>

#include "fuse/channel.h"
#include "fuse/page_cache.h"
#include "fuse/path_resolver.h"
#include "fuse/reply.h"

namespace mayfly {

/// The FUSE operations on regular files. Methods run on the executor.
///
/// Files are opened for direct I/O: a `read` or `write` is then one request, and nothing stale is
/// cached. Before Linux 6.6 such a file cannot have a shared mapping, so there the readable ones
/// use the page cache, which the kernel revalidates with a GETATTR at each `read`.
class FileOperations {
 public:
  FileOperations(FileSystem& file_system, PathResolver& resolver, PageCache& page_cache)
      : file_system_(file_system), resolver_(resolver), page_cache_(page_cache) {}

  /// Records that the kernel can map a file that is open for direct I/O. Thread-safe.
  void enable_direct_mappings() { has_direct_mappings_ = true; }

  Task<Result<CreateReply>> create_file(Caller caller, FileId directory, std::string name,
                                        mode_t mode, int flags);
  Task<Result<OpenReply>> open_file(Caller caller, FileId file, int flags);
  Task<Result<ReadReply>> read_file(fuse_file_info info, uint64_t offset, uint64_t length);
  Task<Result<size_t>> write_file(fuse_file_info info, uint64_t offset,
                                  FuseChannel::Payload payload);
  Task<Status> sync_file(fuse_file_info info);
  Task<Status> release_file(fuse_file_info info);

 private:
  OpenReply register_file(const OpenedFile& opened, int flags);

  FileSystem& file_system_;
  PathResolver& resolver_;
  PageCache& page_cache_;
  std::atomic<bool> has_direct_mappings_ = false;
  absl::flat_hash_map<uint64_t, KernelFile> files_;  ///< By handle.
};

}  // namespace mayfly
