#pragma once

#include <functional>
#include <optional>
#include <string>

#include <absl/container/flat_hash_map.h>

#include "base/condition.h"
#include "frontend/fuse/inspection/caller.h"
#include "frontend/fuse/inspection/system_call.h"
#include "fs/api/file_system.h"
#include "metadata/protocol/records.h"

namespace mayfly {

/// Detects that another node has moved a file between the kernel's lookups of the two names of a
/// `rename`. The kernel would take the names for hard links, and report success without a request.
///
/// If /proc hides the call, the kernel must repeat it, or the server must first get the lock of the
/// old name's directory, which a `rename` holds until its end. Methods run on the executor.
class MovedFiles {
 public:
  /// See `find_rename_call`.
  using RenameQuery = std::function<Task<std::optional<RenameCall>>(pid_t thread)>;

  struct KernelEntries {
    /// See `Notifier::wait_for_directory_lock`.
    std::function<Task<bool>(EntryName)> wait_for_lock;
    std::function<bool(const EntryName&)> may_be_cached;  ///< See `DirectoryNodes::may_have_entry`.
  };

  /// The last two make the kernel send the RENAME, which the store decides by names.
  enum class Answer : uint8_t {
    kFile,
    kStale,   ///< The kernel repeats the call, unless that creates the name.
    kAlias,   ///< Right for either name of the call. See `DirectoryNodes`.
    kAbsent,  ///< Only for the new name. With RENAME_NOREPLACE, the kernel refuses any entry there.
  };

  MovedFiles(Executor& executor, FileSystem& file_system, RenameQuery find_rename_call)
      : executor_(executor),
        file_system_(file_system),
        find_rename_call_(std::move(find_rename_call)) {}

  /// Without them, no hidden call counts as a `rename`.
  void set_kernel_entries(KernelEntries entries) { kernel_entries_ = std::move(entries); }

  /// `file` is empty if the lookup has failed.
  void record_lookup(Caller caller, EntryName name, std::optional<FileId> file);
  void forget_lookups(Caller caller) { lookups_.erase(caller.thread); }

  /// Records a RENAME request, whose caller has the lock of the directory of `source`.
  void record_rename(const EntryName& source);

  /// Returns the answer to the last lookup of `caller`, which has found `file` as `name`.
  Task<Answer> select_answer(Caller caller, EntryName name, Attributes file, bool may_repeat_call);

 private:
  struct Lookup {
    EntryName name;
    std::optional<FileId> file;
  };

  /// The names differ. The kernel looks up a name twice if its cached entry is outdated.
  struct RecentLookups {
    Lookup previous;
    Lookup last;
  };

  /// The wait for a directory's lock.
  struct Barrier {
    bool has_passed = false;
    Condition passed;
  };

  /// A name under which a hidden `rename` may have found its file. It is forgotten only once that
  /// call cannot hold the lock of its directory any more.
  struct HiddenSource {
    EntryName name;
    uint64_t serial = 0;
    std::shared_ptr<Barrier> barrier;
    std::vector<EntryName> excluded_targets;  ///< Names that are not the target of that call.
  };

  using Links = std::vector<std::pair<FileId, EntryName>>;

  static constexpr size_t kMinThreadLimit = 4096;

  std::vector<EntryName> list_previous_names(Caller caller, const EntryName& name,
                                             FileId file) const;
  Task<Answer> answer_moved_file(Caller caller, EntryName name, EntryName previous, Attributes file,
                                 bool may_repeat_call);
  Task<Answer> answer_hidden_call(EntryName name, EntryName previous, Attributes file,
                                  bool may_repeat_call);
  void record_hidden_lookup(FileId file, const EntryName& name);
  HiddenSource& get_hidden_source(FileId file, const EntryName& name);
  void erase_hidden_source(FileId file, const EntryName& name, const Barrier* barrier);
  void retire_old_sources();

  /// Forgets `sources`, which are in one directory, once the server has had its lock.
  std::shared_ptr<Barrier> start_barrier(Links sources);
  Task<> pass_barrier(Links sources, std::shared_ptr<Barrier> barrier);

  Executor& executor_;
  FileSystem& file_system_;
  std::optional<KernelEntries> kernel_entries_;
  RenameQuery find_rename_call_;
  absl::flat_hash_map<pid_t, RecentLookups> lookups_;
  size_t thread_limit_ = kMinThreadLimit;  ///< At this size, `lookups_` drops the ended threads.
  /// Has each lookup of the threads with the id 0, which cannot be told apart.
  absl::flat_hash_map<FileId, std::vector<HiddenSource>> hidden_sources_;
  absl::flat_hash_map<std::pair<FileId, std::string>, FileId> hidden_files_;  ///< The inverse.
  uint64_t hidden_lookup_count_ = 0;
};

}  // namespace mayfly
