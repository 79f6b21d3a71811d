#pragma once

#include <optional>
#include <string>

#include <absl/container/flat_hash_map.h>

#include "frontend/fuse/inspection/caller.h"
#include "frontend/fuse/operations/announced_calls.h"
#include "frontend/fuse/operations/moved_files.h"
#include "frontend/fuse/operations/retained_attributes.h"
#include "fs/api/file_system.h"

namespace mayfly {

/// Answers the requests of a path walk so that a concurrent replacing rename never fails it.
///
/// The kernel looks up a name and uses its inode in separate requests. If the inode is freed in
/// between, ESTALE makes the kernel repeat the system call, but only once. So after a thread has
/// got ESTALE, each of its lookups pins its result until the repeated call ends. Other lookups pay
/// nothing. Methods run on the executor.
///
/// All threads outside the daemon's PID namespace have the id 0. After one of them has got ESTALE,
/// the lookups of all of them pin their results, and no request ends those pins.
class PathResolver {
 public:
  /// Ends a retry whose last request never arrives, as after an open with O_PATH.
  static constexpr Duration kRetryTimeout = 10s;

  /// Bounds the pins of the threads with the id 0. The least recently used one ends first.
  static constexpr size_t kMaxHiddenPinCount = 1024;

  PathResolver(
      Executor& executor, FileSystem& file_system,
      MovedFiles::RenameQuery find_rename_call = [](pid_t) -> Task<std::optional<RenameCall>> {
        co_return std::nullopt;
      })
      : executor_(executor),
        file_system_(file_system),
        moved_files_(executor, file_system, std::move(find_rename_call)) {}

  /// The size may be old, since the kernel asks again for `stat`, and `PageCache` corrects an open.
  Task<Result<Attributes>> look_up(Caller caller, FileId directory, std::string name);
  Task<Result<Attributes>> get_attributes(Caller caller, FileId file);
  Task<Result<std::string>> read_symlink(Caller caller, FileId file);

  /// Awaits `query`. If `file` was freed after the repeated call of `caller` had looked it up,
  /// returns the attributes of that lookup: the call then counts as having preceded the removal.
  Task<Result<Attributes>> use_pin_if_freed(Caller caller, FileId file,
                                            Task<Result<Attributes>> query);

  /// Applies `check_permission` to the current mode of `file`.
  Task<Status> check_access(Caller caller, FileId file, int access);

  /// Records that a request of `caller` failed with ESTALE, and returns the errno to send. That is
  /// ENOENT during a retry: the inode is then not reached by a name, like a removed working
  /// directory. The thread 0 always gets ESTALE.
  int begin_retry(Caller caller);

  /// Returns whether the call of `caller` may be the repetition of one that has got ESTALE.
  bool is_retrying(Caller caller) const;

  /// Returns whether the call of `caller` is known to be that repetition.
  bool is_last_attempt(Caller caller) const { return caller.thread != 0 && is_retrying(caller); }

  /// Returns whether the latest lookup of that repetition has found no entry.
  bool has_retry_found_no_entry(Caller caller) const {
    return is_last_attempt(caller) && retries_.at(caller.thread).has_found_no_entry;
  }

  /// Records that a request has completed a system call of `caller`.
  void end_retry(Caller caller);

  /// As `end_retry`, but after `get_attributes` the pin stays until the next request of `caller`:
  /// `chown` and `execve` continue after their GETATTR.
  void finish_request(Caller caller);

  RetainedAttributes& get_retained_attributes() { return retained_attributes_; }
  AnnouncedCalls& get_announced_calls() { return announced_calls_; }
  MovedFiles& get_moved_files() { return moved_files_; }

 private:
  struct PinnedInode {
    Attributes attributes;
    std::string symlink_target;
    std::optional<FileHandle> handle;
  };

  struct Retry {
    TimerId timer;
    PinnedInode pinned;
    bool has_pending_getattr = false;
    bool has_found_no_entry = false;  ///< In its latest lookup.
    bool may_have_ended = false;      ///< A further lookup or ESTALE belongs to another call.
  };

  struct HiddenPin {
    PinnedInode pinned;
    TimerId timer;
    TimePoint expiry_time;
  };

  Task<Status> pin_for_hidden_callers(Attributes attributes);
  void remove_hidden_pin(FileId file);
  Task<Result<PinnedInode>> pin_inode(Attributes attributes);
  Task<> close_handle(FileHandle handle);
  void record_retry(Caller caller, PinnedInode pinned);
  const PinnedInode* find_pinned_inode(Caller caller, FileId file) const;

  Executor& executor_;
  FileSystem& file_system_;
  MovedFiles moved_files_;
  AnnouncedCalls announced_calls_;
  absl::flat_hash_map<pid_t, Retry> retries_;
  absl::flat_hash_map<FileId, HiddenPin> hidden_pins_;
  TimePoint hidden_retry_deadline_;
  RetainedAttributes retained_attributes_;
};

}  // namespace mayfly
