#pragma once

#include "fs/api/file_system.h"

namespace mayfly {

/// The base of a decorator: passes each call to `target`, which must outlive it.
class ForwardingFileSystem : public FileSystem {
 public:
  explicit ForwardingFileSystem(FileSystem& target) : target_(target) {}

  Task<Result<Attributes>> look_up(FileId directory, std::string name) override {
    return target_.look_up(directory, std::move(name));
  }
  Task<Result<Attributes>> get_attributes(FileId file) override {
    return target_.get_attributes(file);
  }
  Task<Result<Attributes>> look_up_for_reading(FileId directory, std::string name) override {
    return target_.look_up_for_reading(directory, std::move(name));
  }
  Task<Result<Attributes>> look_up_for_opening(FileId directory, std::string name) override {
    return target_.look_up_for_opening(directory, std::move(name));
  }
  Task<Result<Attributes>> get_attributes_for_opening(FileId file) override {
    return target_.get_attributes_for_opening(file);
  }
  Task<Result<bool>> are_hard_links(FileId directory, std::string name, FileId other_directory,
                                    std::string other_name) override {
    return target_.are_hard_links(directory, std::move(name), other_directory,
                                  std::move(other_name));
  }
  Task<Result<AnnotatedAttributes>> get_annotated_attributes(FileId file) override {
    return target_.get_annotated_attributes(file);
  }
  Task<Result<Attributes>> measure_attributes(FileId file) override {
    return target_.measure_attributes(file);
  }
  Task<Result<Attributes>> collect_attributes(FileId file) override {
    return target_.collect_attributes(file);
  }
  Task<Status> update_mounts(FileId file, MountAction action) override {
    return target_.update_mounts(file, action);
  }
  Task<Result<Attributes>> set_attributes(FileId file, AttributeChange change) override {
    return target_.set_attributes(file, change);
  }
  Task<Result<Attributes>> make_directory(FileId directory, std::string name,
                                          uint32_t mode) override {
    return target_.make_directory(directory, std::move(name), mode);
  }
  Task<Result<Attributes>> make_symlink(FileId directory, std::string name,
                                        std::string target) override {
    return target_.make_symlink(directory, std::move(name), std::move(target));
  }
  Task<Result<Attributes>> make_special_file(FileId directory, std::string name, FileType type,
                                             uint32_t mode) override {
    return target_.make_special_file(directory, std::move(name), type, mode);
  }
  Task<Result<Attributes>> make_link(FileId directory, std::string name, FileId file) override {
    return target_.make_link(directory, std::move(name), file);
  }
  Task<Result<std::string>> read_symlink(FileId file) override {
    return target_.read_symlink(file);
  }
  Task<Status> unlink_file(FileId directory, std::string name) override {
    return target_.unlink_file(directory, std::move(name));
  }
  Task<Status> remove_directory(FileId directory, std::string name) override {
    return target_.remove_directory(directory, std::move(name));
  }
  Task<Status> remove_directory_if(FileId directory, std::string name, FileId expected) override {
    return target_.remove_directory_if(directory, std::move(name), expected);
  }
  Task<Status> replace_entry(FileId directory, std::string name, FileId new_directory,
                             std::string new_name, FileId expected) override {
    return target_.replace_entry(directory, std::move(name), new_directory, std::move(new_name),
                                 expected);
  }
  Task<Status> unlink_file_if(FileId directory, std::string name,
                              EntryCondition condition) override {
    return target_.unlink_file_if(directory, std::move(name), condition);
  }
  Task<Status> remove_unannotated_directory(FileId directory, std::string name) override {
    return target_.remove_unannotated_directory(directory, std::move(name));
  }
  Task<Status> rename_file_if(FileId directory, std::string name, FileId new_directory,
                              std::string new_name, EntryCondition condition,
                              PathLeaseFlag was_path_leased) override {
    return target_.rename_file_if(directory, std::move(name), new_directory, std::move(new_name),
                                  condition, std::move(was_path_leased));
  }
  Task<Status> rename_entry(FileId directory, std::string name, FileId new_directory,
                            std::string new_name, bool may_replace) override {
    return target_.rename_entry(directory, std::move(name), new_directory, std::move(new_name),
                                may_replace);
  }
  Task<Status> rename_file(FileId directory, std::string name, FileId new_directory,
                           std::string new_name, bool may_replace) override {
    return target_.rename_file(directory, std::move(name), new_directory, std::move(new_name),
                               may_replace);
  }
  Task<Result<std::vector<DirectoryEntry>>> read_directory(DirectoryCursor& cursor) override {
    return target_.read_directory(cursor);
  }
  Task<Result<DirectoryPage>> read_sorted_entries(FileId directory, std::string after_name,
                                                  uint32_t max_count) override {
    return target_.read_sorted_entries(directory, std::move(after_name), max_count);
  }
  Task<Result<OpenedFile>> create_file(FileId directory, std::string name, uint32_t mode,
                                       OpenOptions options) override {
    return target_.create_file(directory, std::move(name), mode, options);
  }
  Task<Result<OpenedFile>> open_file(FileId file, OpenOptions options) override {
    return target_.open_file(file, options);
  }
  Task<Status> create_whole_file(FileId directory, std::string name, WholeFile file) override {
    return target_.create_whole_file(directory, std::move(name), file);
  }
  Result<FileHandle> open_directory(FileId directory) override {
    return target_.open_directory(directory);
  }
  Task<Result<OpenedFile>> create_unnamed_file(FileId directory, std::string name,
                                               uint32_t mode) override {
    return target_.create_unnamed_file(directory, std::move(name), mode);
  }
  Task<Status> link_file(FileHandle handle, FileId directory, std::string name,
                         std::string annotation, EntryCondition condition,
                         PathLeaseFlag was_path_leased) override {
    return target_.link_file(handle, directory, std::move(name), std::move(annotation), condition,
                             std::move(was_path_leased));
  }
  Task<Result<ReadResult>> read_file(FileHandle handle, uint64_t offset, uint64_t length) override {
    return target_.read_file(handle, offset, length);
  }
  Task<Result<ReadResult>> read_for_comparison(FileHandle handle, uint64_t offset,
                                               uint64_t length) override {
    return target_.read_for_comparison(handle, offset, length);
  }
  Task<Result<DataMap>> find_data(FileId file, ByteRange range) override {
    return target_.find_data(file, range);
  }
  Task<Status> write_file(FileHandle handle, uint64_t offset, std::span<const std::byte> bytes,
                          ChainedWrite* link) override {
    return target_.write_file(handle, offset, bytes, link);
  }
  Task<Status> write_masked_bytes(FileHandle handle, uint64_t offset,
                                  std::span<const std::byte> bytes, const ByteMask& mask) override {
    return target_.write_masked_bytes(handle, offset, bytes, mask);
  }
  Task<Status> write_file_if(FileHandle handle, uint64_t offset, std::span<const std::byte> bytes,
                             WriteCondition condition) override {
    return target_.write_file_if(handle, offset, bytes, condition);
  }
  Task<Result<uint64_t>> append_file(FileHandle handle, std::span<const std::byte> bytes,
                                     std::optional<ByteRange>* stored_prefix) override {
    return target_.append_file(handle, bytes, stored_prefix);
  }
  void set_append_call(FileHandle handle, std::shared_ptr<AppendCall> call) override {
    target_.set_append_call(handle, std::move(call));
  }
  bool has_write_behind() const override { return target_.has_write_behind(); }
  Task<Status> allocate_range(FileHandle handle, Allocation allocation) override {
    return target_.allocate_range(handle, allocation);
  }
  Task<Result<Attributes>> truncate_file(FileHandle handle, AttributeChange change) override {
    return target_.truncate_file(handle, std::move(change));
  }

  Task<Status> flush_file(FileHandle handle) override { return target_.flush_file(handle); }
  Task<Status> flush_last_descriptor(FileHandle handle) override {
    return target_.flush_last_descriptor(handle);
  }

  Task<Status> sync_file(FileHandle handle) override { return target_.sync_file(handle); }
  Task<Status> close_file(FileHandle handle) override { return target_.close_file(handle); }
  Task<Status> set_lock(FileHandle handle, FileLock lock, std::stop_token wait) override {
    return target_.set_lock(handle, lock, std::move(wait));
  }
  Task<Result<std::optional<FileLock>>> test_lock(FileHandle handle, FileLock lock) override {
    return target_.test_lock(handle, lock);
  }
  Task<Result<FileSystemUsage>> get_usage() override { return target_.get_usage(); }
  Task<Status> declare_checkpoint() override { return target_.declare_checkpoint(); }

 protected:
  FileSystem& get_target() const { return target_; }

 private:
  FileSystem& target_;
};

}  // namespace mayfly
