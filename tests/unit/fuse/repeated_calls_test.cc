// The kernel repeats a call once after ESTALE. These tests change the name before both attempts.

#include <fcntl.h>

#include "frontend/fuse/operations/file_operations.h"
#include "frontend/fuse/operations/namespace_operations.h"
#include "fuse/fake_kernel.h"
#include "fuse/simulated_store.h"

namespace mayfly {
namespace {

constexpr Caller kCaller = {.thread = 42};

class RepeatedCallsTest : public SimulatedStoreTest {
 protected:
  FileId make_directory(const std::string& name) {
    return remote.run_task(remote_files.make_directory(kRootDirectory, name, 0700))->id;
  }

  /// Returns the error codes of both attempts.
  std::pair<int, int> call_twice(auto make_task) {
    const int first_code = local.run_task(make_task()).get_code();
    resolver.begin_retry(kCaller);
    const int second_code = local.run_task(make_task()).get_code();
    resolver.end_retry(kCaller);
    return {first_code, second_code};
  }

  PathResolver resolver{local.get_executor(), local_files};
  FakeKernel kernel;
  PageCache page_cache{local.get_executor(), local_files, kernel, kernel, kMiB};
  NamespaceOperations names{local.get_executor(), local_files, resolver, page_cache,
                            local.get_stack().get_client_memory()};
  FileOperations files{local_files, resolver, page_cache};
};

TEST_F(RepeatedCallsTest, CreateThatMeetsASymlinkGivesEagain) {
  ASSERT_TRUE(remote.run_task(remote_files.make_symlink(kRootDirectory, "name", "target")));
  EXPECT_EQ(call_twice(
                [&] { return files.create_file(kCaller, kRootDirectory, "name", 0600, O_WRONLY); }),
            std::pair(ESTALE, EAGAIN));
}

TEST_F(RepeatedCallsTest, OnlyTheKernelsDirectoryIsRemovedOrReplaced) {
  const FileId moved = make_directory("moved");
  const FileId successor = make_directory("name");
  make_directory("source");
  EXPECT_EQ(
      call_twice([&] { return names.remove_directory(kCaller, kRootDirectory, "name", moved); }),
      std::pair(ESTALE, EBUSY));
  EXPECT_EQ(call_twice([&] {
              return names.rename_entry(kCaller, kRootDirectory, "source", kRootDirectory, "name",
                                        0, moved);
            }),
            std::pair(ESTALE, EBUSY));
  EXPECT_TRUE(remote.run_task(remote_files.get_attributes(successor)));
}

TEST_F(RepeatedCallsTest, SuccessorOfARemovedDirectoryIsRemovedAtTheSecondAttempt) {
  const FileId removed = make_directory("name");
  ASSERT_TRUE(remote.run_task(remote_files.remove_directory(kRootDirectory, "name")));
  make_directory("name");
  EXPECT_EQ(
      call_twice([&] { return names.remove_directory(kCaller, kRootDirectory, "name", removed); }),
      std::pair(ESTALE, 0));
}

TEST_F(RepeatedCallsTest, RepeatedRenameToANameThatIsNowAbsentSucceeds) {
  const FileId moved = make_directory("moved");
  make_directory("source");
  resolver.begin_retry(kCaller);
  EXPECT_EQ(local.run_task(names.look_up(kCaller, kRootDirectory, "name")).get_code(), ENOENT);
  EXPECT_TRUE(local.run_task(
      names.rename_entry(kCaller, kRootDirectory, "source", kRootDirectory, "name", 0, moved)));
}

}  // namespace
}  // namespace mayfly
