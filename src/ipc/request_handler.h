#pragma once

#include <absl/container/btree_map.h>

#include "ipc/context.h"
#include "ipc/path_walk.h"
#include "ipc/protocol.h"
#include "ipc/session_watches.h"

namespace mayfly::ipc {

/// Executes the requests of one client, and owns its handles. Methods run on the executor.
class RequestHandler {
 public:
  /// Further files of the client use the mount.
  static constexpr size_t kMaxHandleCount = 1024;

  RequestHandler(const Context& context, WatchTable& watches)
      : context_(context), watches_(watches) {}

  /// `request` may hold any values. `buffer` reaches from the request's part to the end of the
  /// client's buffer, whose contents may change at any time.
  Task<Reply> handle_request(Request request, std::span<std::byte> buffer);

  /// Returns whether a handle has modified its file.
  bool has_modified_files() const;

  /// Records for the files of those handles that the client has died from a signal.
  Task<> mark_modified_files(bool was_terminated);

  /// Closes all handles and removes all watches. No request may be in progress.
  Task<> release_resources();

 private:
  struct OwnFile {
    FileId id;
    bool is_synchronous = false;  ///< O_DSYNC.
    bool is_unsynced = false;
    bool was_synced = false;  ///< An fsync or O_DSYNC has covered a modification.
  };

  void record_write(FileHandle handle);
  void record_sync(FileHandle handle);

  Task<Result<Reply>> handle_path_request(const Request& request, std::span<std::byte> buffer);
  Task<Result<Reply>> handle_file_request(const Request& request, std::span<std::byte> buffer);
  Reply handle_watch_request(const Request& request);

  /// Returns the entry that a request changes. Fails with `kUseMount` if that raises inotify
  /// events.
  Task<Result<EntryName>> resolve_changed_entry(PathWalk& walk);

  Task<Result<Reply>> open_path(const Request& request, PathWalk& walk);
  Task<Result<OpenedFile>> create_new_file(const Request& request, PathWalk& walk);
  Task<Result<OpenedFile>> open_existing_file(const Request& request, PathWalk& walk);
  Task<Result<Reply>> read_pinned_file(const Request& request, std::span<std::byte> output);
  Task<Result<Reply>> read_file(const Request& request, FileHandle handle,
                                std::span<std::byte> output);
  Task<Result<Reply>> write_file(const Request& request, std::span<const std::byte> bytes);

  const Context& context_;
  absl::btree_map<FileHandle, OwnFile> files_;
  SessionWatches watches_;
};

}  // namespace mayfly::ipc
