#pragma once

#include "staging/transfer/copier.h"

namespace mayfly::staging {

EntryType get_entry_type(FileType type);

/// The steps of a `DirectoryWork` that read a directory of the store. By itself it writes nothing.
class StoreDirectory : public DirectoryCopier {
 public:
  /// The arguments must outlive the object.
  StoreDirectory(FileSystem& file_system, const Attempt& attempt, const DirectoryWork& work)
      : attempt_(attempt), work_(work), file_system_(file_system) {}

  Task<Status> open_source() override;
  Task<Status> create_destination() override { co_return {}; }
  FileId get_store_directory() const override { return cursor_.directory; }
  Task<Result<std::vector<ListedEntry>>> read_entries() override;
  Task<Result<ListedEntry>> look_up_entry(const std::string& name) override;
  Task<> discard_attempt(AttemptId, const std::vector<ListedEntry>&) override { co_return; }
  Task<Status> finish_destination() override { co_return {}; }

 protected:
  const Attempt& get_attempt() const { return attempt_; }
  const DirectoryWork& get_work() const { return work_; }
  PreservedAttributes get_attributes() const { return attributes_; }

  /// Returns 0 until the first `read_entries`, and for a directory that it has not sampled.
  uint64_t get_estimated_entry_count() const { return estimated_entry_count_; }

  /// Returns the hidden name of the directory's copy while it has precopies but does not exist in
  /// the archive. A move or a change of the mode changes that name, because the copy's group, ACL
  /// and layout were fixed when it was created.
  std::string get_hidden_name() const;

 private:
  Task<Result<Attributes>> look_up_source();
  Task<Result<std::vector<DirectoryEntry>>> read_source_page();
  Task<Result<std::vector<DirectoryEntry>>> read_first_pages();

  const Attempt& attempt_;
  const DirectoryWork& work_;
  FileSystem& file_system_;
  DirectoryCursor cursor_;
  Status listing_status_;  ///< The error that has followed the entries of `read_first_pages`.
  std::optional<DirectoryEntry> source_file_;  ///< If set, it counts as the only entry.
  uint64_t estimated_entry_count_ = 0;
  bool is_source_file_listed_ = false;
  PreservedAttributes attributes_;
};

}  // namespace mayfly::staging
