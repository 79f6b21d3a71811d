#pragma once

#include <array>
#include <functional>

#include <absl/container/flat_hash_map.h>

#include "frontend/fuse/inspection/caller.h"
#include "frontend/fuse/mount/announced_call.h"
#include "fs/api/file_system.h"
#include "metadata/protocol/records.h"

namespace mayfly {

/// Keeps the `AnnouncedCall` of each thread, whose requests then need no other node while the
/// kernel holds the lock of their directory. See journal/directory-locks.md. Methods run on the
/// executor.
class AnnouncedCalls {
 public:
  struct Removal {
    EntryName name;
    /// From before the removal. Without them, the kernel gets a placeholder: see `DirectoryNodes`.
    std::optional<Attributes> file;
    /// Another thread has looked the name up, as it does before it creates it again.
    bool is_contended = false;
  };

  /// See `kCreateDeferred`.
  struct DeferredCreate {
    EntryName name;
    uint32_t mode = 0;
    OpenOptions options;
    std::optional<OpenedFile> file;  ///< Is set by `kCreateAheadCommand`.
    bool has_raised_event = false;   ///< By the CREATE of another thread.
  };

  /// Closes the file of a create that no open will take. `has_process_ended` is false if its thread
  /// has withdrawn the announcement.
  using AbandonHandler = std::function<void(DeferredCreate create, bool has_process_ended)>;
  void set_abandon_handler(AbandonHandler handler) { abandon_handler_ = std::move(handler); }

  /// `may_be_cached` is `DirectoryNodes::may_have_entry`. Without it, no lookup is skipped.
  void set_entry_filter(std::function<bool(const EntryName&)> may_be_cached) {
    may_be_cached_ = std::move(may_be_cached);
  }

  /// Returns false only if the kernel has never had a file as `name`.
  bool may_be_cached(const EntryName& name) const {
    return !may_be_cached_ || may_be_cached_(name);
  }

  /// Returns whether `thread` must change `name` under the kernel's lock, because a watcher is
  /// known or another thread contends for the name. Only the kernel raises inotify events.
  bool needs_exact_events(pid_t thread, const EntryName& name) const;
  void record_watch() { has_watcher_ = true; }

  /// Returns whether another thread than `thread` changes `name` ahead of its system call.
  bool has_early_change(pid_t thread, const EntryName& name) const;

  /// Waits for those system calls, which need the directory's lock: the request of `thread` must
  /// not hold it. Gives up after a timeout, since their process may be stopped.
  Task<> wait_for_early_changes(pid_t thread, EntryName name);

  /// Ends the call of `thread`. If that is a create, its plain repetition then overtakes no early
  /// change.
  Task<> withdraw_call(pid_t thread);

  /// Records that a CREATE of `thread` has succeeded, and ends its call.
  void finish_create(pid_t thread, const EntryName& name);

  /// Returns the name of the last lookup of `thread` if a deferred create had that name. The
  /// creator replaces the kernel's entry, which an open file must therefore not use.
  std::optional<EntryName> take_early_lookup(pid_t thread);

  /// An announcement lasts at most as long as the directory `handle` through which it was made.
  void add_create(pid_t thread, uint64_t handle, std::string name, AnnouncedCall::Kind kind);
  void add_removal(pid_t thread, uint64_t handle, Removal removal);
  void remove_call(pid_t thread);
  void remove_handle(uint64_t handle);

  /// Records a lookup. Returns whether it may answer ENOENT, which the CREATE then verifies.
  bool skips_lookup(pid_t thread, const EntryName& name);

  /// Returns `kNone` unless `thread` has announced a create.
  AnnouncedCall::Kind get_create_kind(pid_t thread) const;

  const Removal* find_removal(pid_t thread) const;

  /// Keeps `create` if `thread` has announced it, and other threads would wait long for it.
  bool try_defer_create(pid_t thread, const DeferredCreate& create);
  void record_create_duration(Duration duration);
  DeferredCreate* find_deferred_create(pid_t thread);

  /// Returns the deferred create of `thread` if it has its file.
  const DeferredCreate* find_created_file(pid_t thread);

  /// Ends the call of `thread`, for which `find_created_file` has a result.
  DeferredCreate take_created_file(pid_t thread);

 private:
  struct Call {
    uint64_t handle = 0;
    std::string created_name;
    std::optional<FileId> created_directory;  ///< Is set by the lookup of `created_name`.
    AnnouncedCall::Kind create_kind = AnnouncedCall::Kind::kNone;
    bool may_defer = false;
    std::optional<Removal> removal;
    std::optional<DeferredCreate> deferred;

    bool changes_early(const EntryName& name) const {
      return (removal && removal->name == name) || (deferred && deferred->name == name);
    }
  };

  void mark_contended(const EntryName& name);
  void abandon_call(Call& call, bool has_process_ended);

  bool has_watcher_ = false;
  std::array<uint64_t, 256> contended_names_ = {};  ///< Hashes, in a direct-mapped table.
  AbandonHandler abandon_handler_;
  Duration mean_create_duration_ = 1ms;
  std::function<bool(const EntryName&)> may_be_cached_;
  absl::flat_hash_map<pid_t, Call> calls_;
  absl::flat_hash_map<pid_t, EntryName> early_lookups_;
};

}  // namespace mayfly
