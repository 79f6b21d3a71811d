#pragma once

#include <absl/container/flat_hash_map.h>

#include "frontend/fuse/page_cache/page_cache.h"
#include "fs/io/append_call.h"

namespace mayfly {

/// Keeps the requests of one appending call adjacent in the file.
///
/// No request marks the end of its call, but the call holds the kernel's inode lock until then. So
/// an `AppendCall` stands for all calls until another node waits for the turn and the server has
/// got that lock. Methods run on the executor.
class AppendTurns {
 public:
  AppendTurns(FileSystem& file_system, PageCache& page_cache, KernelDescriptors& descriptors)
      : file_system_(file_system), page_cache_(page_cache), descriptors_(descriptors) {}

  /// Returns whether no other node can have appended since the last request, barring an eviction.
  bool has_turn(FileId file) const;

  /// As `FileSystem::append_file`, for a WRITE request.
  Task<Result<uint64_t>> append_bytes(KernelFile file, std::span<const std::byte> bytes,
                                      std::optional<ByteRange>* stored_prefix,
                                      bool may_use_reserve);

  /// Ends the turn in the background, once the call that has it has returned.
  void request_call_end(FileId file);

  /// Records that no call is appending to `file`.
  void end_call(FileId file);

 private:
  Task<> wait_for_call_end(FileId file, std::weak_ptr<AppendCall> call);

  FileSystem& file_system_;
  PageCache& page_cache_;
  KernelDescriptors& descriptors_;
  absl::flat_hash_map<FileId, std::shared_ptr<AppendCall>> calls_;
};

}  // namespace mayfly
