#include <fcntl.h>

#include "frontend/fuse/operations/file_operations.h"
#include "frontend/fuse/operations/namespace_operations.h"
#include "fuse/fake_kernel.h"
#include "fuse/simulated_store.h"

namespace mayfly {
namespace {

constexpr Caller kUser = {.user = 1000};

class PermissionsTest : public SimulatedStoreTest {
 protected:
  void set_mode(FileId id, uint32_t mode) {
    EXPECT_TRUE(remote.run_task(remote_files.set_attributes(id, {.mode = mode})));
  }

  int get_code(auto task) { return local.run_task(std::move(task)).get_code(); }

  const FileId file = create_file("file");
  PathResolver resolver{local.get_executor(), local_files};
  FakeKernel kernel;
  PageCache page_cache{local.get_executor(), local_files, kernel, kernel, kMiB};
  NamespaceOperations names{local.get_executor(), local_files, resolver, page_cache,
                            local.get_stack().get_client_memory()};
  FileOperations files{local_files, resolver, page_cache};
};

TEST_F(PermissionsTest, ReadOnlyFileChangesOnlyThroughAnOpenDescriptor) {
  const FileHandle handle =
      local.run_task(local_files.open_file(file, {.is_writable = true}))->handle;
  set_mode(file, 0400);
  EXPECT_EQ(get_code(files.open_file(kUser, file, O_RDWR)), EACCES);
  EXPECT_EQ(get_code(names.set_attributes(kUser, file, {}, FUSE_SET_ATTR_SIZE, {})), EACCES);
  EXPECT_EQ(get_code(names.set_attributes(kUser, file, {}, FUSE_SET_ATTR_SIZE, handle)), 0);
  EXPECT_EQ(get_code(files.open_file(kUser, file, O_RDONLY)), 0);
}

TEST_F(PermissionsTest, CreateThatLosesARaceChecksTheModeOfTheExistingFile) {
  const auto create_file = [&](Caller caller, const std::string& name, int flags) {
    return get_code(files.create_file(caller, kRootDirectory, name, 0, flags));
  };
  ASSERT_TRUE(remote.run_task(remote_files.set_attributes(file, {.mode = 0400, .size = 1})));
  EXPECT_EQ(create_file(kUser, "file", O_WRONLY | O_TRUNC), EACCES);
  EXPECT_EQ(remote.run_task(remote_files.get_attributes(file))->size, 1);
  EXPECT_EQ(create_file(kUser, "file", O_WRONLY | O_EXCL), EEXIST);
  set_mode(file, 0200);
  EXPECT_EQ(create_file(kUser, "file", O_RDONLY), EACCES);
  EXPECT_EQ(create_file(kUser, "file", O_WRONLY), 0);
  set_mode(file, 0);
  EXPECT_EQ(create_file({.user = 0}, "file", O_WRONLY), 0);
  EXPECT_EQ(create_file(kUser, "new", O_WRONLY), 0);
}

TEST_F(PermissionsTest, DirectoryModeGuardsItsEntries) {
  constexpr FileId kRoot = kRootDirectory;
  set_mode(kRoot, 0100);
  EXPECT_EQ(get_code(files.create_file(kUser, kRoot, "new", 0600, O_WRONLY)), EACCES);
  EXPECT_EQ(get_code(names.make_node(kUser, kRoot, "new", S_IFREG)), EACCES);
  EXPECT_EQ(get_code(names.make_directory(kUser, kRoot, "new", 0700)), EACCES);
  EXPECT_EQ(get_code(names.make_symlink(kUser, kRoot, "new", "file")), EACCES);
  EXPECT_EQ(get_code(names.rename_entry(kUser, kRoot, "file", kRoot, "new", 0, {})), EACCES);
  EXPECT_EQ(get_code(names.unlink_file(kUser, kRoot, "file")), EACCES);
  EXPECT_EQ(get_code(names.remove_directory(kUser, kRoot, "file", {})), EACCES);
  EXPECT_EQ(get_code(names.open_directory(kUser, kRoot, kRoot)), EACCES);
  EXPECT_EQ(get_code(names.look_up(kUser, kRoot, "file")), 0);
  set_mode(kRoot, 0600);
  EXPECT_EQ(get_code(names.look_up(kUser, kRoot, "file")), EACCES);
}

}  // namespace
}  // namespace mayfly
