#include "frontend/s3/permissions.h"

#include "fs/api/forwarding_file_system.h"
#include "fs/api/posix_attributes.h"

namespace mayfly::s3 {
namespace {

constexpr int kChangeEntries = W_OK | X_OK;

class PermissionCheckingFileSystem final : public ForwardingFileSystem {
 public:
  PermissionCheckingFileSystem(FileSystem& target, uid_t user)
      : ForwardingFileSystem(target), user_(user) {}

  Task<Result<Attributes>> look_up(FileId directory, std::string name) override {
    return run_if_granted(directory, X_OK, &FileSystem::look_up, directory, std::move(name));
  }

  Task<Result<Attributes>> look_up_for_reading(FileId directory, std::string name) override {
    return run_if_granted(directory, X_OK, &FileSystem::look_up_for_reading, directory,
                          std::move(name));
  }

  Task<Result<DirectoryPage>> read_sorted_entries(FileId directory, std::string after_name,
                                                  uint32_t max_count) override {
    return run_if_granted(directory, R_OK, &FileSystem::read_sorted_entries, directory,
                          std::move(after_name), max_count);
  }

  Task<Result<OpenedFile>> open_file(FileId file, OpenOptions options) override {
    return run_if_granted(file, options.is_writable ? W_OK : R_OK, &FileSystem::open_file, file,
                          options);
  }

  Task<Result<Attributes>> set_attributes(FileId file, AttributeChange change) override {
    return run_if_granted(file, W_OK, &FileSystem::set_attributes, file, std::move(change));
  }

  Task<Result<Attributes>> make_directory(FileId directory, std::string name,
                                          uint32_t mode) override {
    return run_if_granted(directory, kChangeEntries, &FileSystem::make_directory, directory,
                          std::move(name), mode);
  }

  Task<Status> remove_directory(FileId directory, std::string name) override {
    return run_if_granted(directory, kChangeEntries, &FileSystem::remove_directory, directory,
                          std::move(name));
  }

  Task<Status> remove_unannotated_directory(FileId directory, std::string name) override {
    return run_if_granted(directory, kChangeEntries, &FileSystem::remove_unannotated_directory,
                          directory, std::move(name));
  }

  Task<Status> unlink_file_if(FileId directory, std::string name,
                              EntryCondition condition) override {
    return run_if_granted(directory, kChangeEntries, &FileSystem::unlink_file_if, directory,
                          std::move(name), condition);
  }

  Task<Status> rename_file_if(FileId directory, std::string name, FileId new_directory,
                              std::string new_name, EntryCondition condition,
                              PathLeaseFlag was_path_leased) override {
    return run_if_granted(new_directory, kChangeEntries, &FileSystem::rename_file_if, directory,
                          std::move(name), new_directory, std::move(new_name), condition,
                          std::move(was_path_leased));
  }

  Task<Status> link_file(FileHandle handle, FileId directory, std::string name,
                         std::string annotation, EntryCondition condition,
                         PathLeaseFlag was_path_leased) override {
    return run_if_granted(directory, kChangeEntries, &FileSystem::link_file, handle, directory,
                          std::move(name), std::move(annotation), condition,
                          std::move(was_path_leased));
  }

 private:
  template <typename Method, typename... Arguments>
  std::invoke_result_t<Method, FileSystem&, Arguments...> run_if_granted(FileId file, int access,
                                                                         Method method,
                                                                         Arguments... arguments) {
    const Result<Attributes> attributes = co_await get_target().get_attributes_for_opening(file);
    // Each method has its own result for a file that has been freed.
    if (!attributes && attributes.get_code() != ESTALE) co_return attributes.get_error();
    if (attributes && !is_access_granted(user_, *attributes, access)) {
      co_return make_error(EACCES, "a file or directory of the key has mode {:04o}",
                           attributes->mode);
    }
    co_return co_await std::invoke(method, get_target(), std::move(arguments)...);
  }

  const uid_t user_;
};

}  // namespace

std::unique_ptr<FileSystem> create_permission_checking_file_system(FileSystem& file_system,
                                                                   uid_t user) {
  return std::make_unique<PermissionCheckingFileSystem>(file_system, user);
}

}  // namespace mayfly::s3
