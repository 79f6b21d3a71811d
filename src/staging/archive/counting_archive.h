#pragma once

#include <atomic>

#include "staging/archive/archive.h"

namespace mayfly::staging {

/// Counts the calls of an archive that have returned, which shows the progress within one blocking
/// function. The arguments must outlive it.
class CountingArchive final : public Archive {
 public:
  CountingArchive(Archive& target, std::atomic<uint64_t>& call_count)
      : target_(target), call_count_(call_count) {}

  void discard_cached_names() override { target_.discard_cached_names(); }
  Result<ArchiveAttributes> get_attributes(const std::string& path) override {
    return count_call(target_.get_attributes(path));
  }
  Status set_mtime(const std::string& path, int64_t mtime_ns) override {
    return count_call(target_.set_mtime(path, mtime_ns));
  }
  Result<std::unique_ptr<ArchiveFile>> open_file(const std::string& path, OpenMode mode) override {
    return count_call(target_.open_file(path, mode));
  }
  Result<std::unique_ptr<ArchiveFile>> create_file(const std::string& path,
                                                   uint32_t mode) override {
    return count_call(target_.create_file(path, mode));
  }
  Status set_mode(const std::string& path, uint32_t mode) override {
    return count_call(target_.set_mode(path, mode));
  }
  Result<bool> would_lose_setgid(const std::string& path) override {
    return count_call(target_.would_lose_setgid(path));
  }
  Result<std::string> read_symlink(const std::string& path) override {
    return count_call(target_.read_symlink(path));
  }
  Status make_symlink(const std::string& path, const std::string& target) override {
    return count_call(target_.make_symlink(path, target));
  }
  Status make_link(const std::string& path, const std::string& new_path) override {
    return count_call(target_.make_link(path, new_path));
  }
  Status rename_file(const std::string& path, const std::string& new_path) override {
    return count_call(target_.rename_file(path, new_path));
  }
  Status unlink_file(const std::string& path) override {
    return count_call(target_.unlink_file(path));
  }
  Status make_directory(const std::string& path, std::optional<uint32_t> mode) override {
    return count_call(target_.make_directory(path, mode));
  }
  Status remove_directory(const std::string& path) override {
    return count_call(target_.remove_directory(path));
  }
  Result<std::unique_ptr<ArchiveListing>> open_directory(const std::string& path,
                                                         HiddenEntries hidden) override {
    return count_call(target_.open_directory(path, hidden));
  }
  Status sync_directory(const std::string& path, DirectoryUpdate update) override {
    return count_call(target_.sync_directory(path, update));
  }

 private:
  template <typename Value>
  Value count_call(Value value) {
    ++call_count_;
    return value;
  }

  Archive& target_;
  std::atomic<uint64_t>& call_count_;
};

}  // namespace mayfly::staging
