#pragma once

#include <string>

#include <absl/container/inlined_vector.h>

#include "ipc/context.h"
#include "metadata/records.h"

namespace mayfly::ipc {

/// Resolves one path as the kernel would on the mount, and exports each step to the mirror.
///
/// Fails with `kUseMount` where the answer depends on more than the store (an absolute symlink,
/// ".." above the start), and for the rare forms whose errors differ from call to call.
class PathWalk {
 public:
  PathWalk(const Context& context, FileId start, std::string path)
      : context_(context), start_(start), path_(std::move(path)) {}
  PathWalk(const PathWalk&) = delete;
  PathWalk& operator=(const PathWalk&) = delete;

  /// Returns the file that the path names. With `follows_symlink`, that is never a symlink.
  Task<Result<Attributes>> resolve_file(bool follows_symlink);

  /// Selects a variant of `FileSystem::look_up` for what the caller does next.
  using LookUpMethod = decltype(&FileSystem::look_up);
  void set_look_up_method(LookUpMethod method) { look_up_ = method; }

  /// Returns the last component and its directory, which the user may change. `resolve_file` may
  /// be called afterwards.
  Task<Result<EntryName>> resolve_writable_entry();

  /// Returns the directory of the last resolved component, or `FileId()` if there was none.
  FileId get_directory() const { return directory_; }

 private:
  /// Walks until `remaining_` is empty or, with `stops_at_parent`, has one component.
  Task<Status> walk_components(bool stops_at_parent, bool follows_symlink);
  Task<Status> follow_symlink(FileId symlink);
  Status check_directory(int access) const;

  const Context& context_;
  const FileId start_;
  std::string path_;
  std::string_view remaining_ = path_;
  absl::InlinedVector<Attributes, 4> ancestry_;  ///< From the start to the current file.
  FileId directory_;
  int symlink_count_ = 0;
  LookUpMethod look_up_ = &FileSystem::look_up;
};

}  // namespace mayfly::ipc
