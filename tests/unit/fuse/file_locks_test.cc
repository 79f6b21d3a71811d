#include "frontend/fuse/operations/file_locks.h"

#include "fuse/fake_kernel.h"
#include "fuse/simulated_store.h"

namespace mayfly {
namespace {

using enum LockType;

constexpr LockOwner kOwner{LockKind::kPosix, 7};
constexpr uint64_t kClosingProcess = 8;

class FileLocksTest : public SimulatedStoreTest {
 protected:
  KernelFile open_file() {
    const OpenedFile opened = *local.run_task(local_files.open_file(file, {}));
    const KernelFile kernel_file{file, opened.handle};
    EXPECT_TRUE(local.run_task(page_cache.add_file(kernel_file, opened.attributes, false)));
    return kernel_file;
  }

  void set_lock(KernelFile opened, LockRange range, uint32_t process_id = 0) {
    EXPECT_TRUE(local.run_task(locks.set_lock(opened, {kOwner, range, process_id}, {})));
  }

  void flush_file(KernelFile opened, uint64_t owner_id) {
    EXPECT_TRUE(local.run_task(locks.release_process_locks(opened, owner_id)));
  }

  void release_file(KernelFile opened) {
    local.run_task(page_cache.remove_file(opened));
    EXPECT_TRUE(local.run_task(local_files.close_file(opened.handle)));
    local.run_task(locks.remove_handle(opened));
  }

  std::optional<FileLock> find_lock(uint64_t offset) {
    return *remote.run_task(
        remote_files.test_lock(remote_handle, {.range = {kExclusive, offset, offset + 1}}));
  }

  const FileId file = create_file("file");
  const FileHandle remote_handle = remote.run_task(remote_files.open_file(file, {}))->handle;
  FakeKernel kernel;
  PageCache page_cache{local.get_executor(), local_files, kernel, kernel, kMiB};
  FileLocks locks{local_files, page_cache};
  const KernelFile first = open_file();
  const KernelFile second = open_file();
};

TEST_F(FileLocksTest, LateReleaseEndsTheLocksThatAReusedOwnerIdHasInherited) {
  set_lock(first, {kExclusive, 0, 30});
  flush_file(first, kClosingProcess);
  simulation.run_for(10s);  // A mapping or a readahead keeps the file open.
  set_lock(second, {kShared, 10, 20});
  release_file(first);
  EXPECT_FALSE(find_lock(9));
  EXPECT_FALSE(find_lock(20));
  EXPECT_EQ(find_lock(10).value_or(FileLock()).range.type, kShared);
  release_file(second);
  EXPECT_FALSE(find_lock(10));
}

TEST_F(FileLocksTest, LateReleaseSparesWhatAProcessHasLockedSinceItsClose) {
  set_lock(first, {kExclusive, 0, 30});
  flush_file(first, kOwner.id);
  set_lock(second, {kExclusive, 10, 20});
  release_file(first);
  EXPECT_TRUE(find_lock(10));
}

TEST_F(FileLocksTest, PartialUnlockKeepsTheProcessId) {
  set_lock(first, {kExclusive, 0, 30}, /*process_id=*/1234);
  set_lock(first, {kUnlocked, 0, 10});
  EXPECT_EQ(find_lock(10).value_or(FileLock()).process_id, 1234);
}

}  // namespace
}  // namespace mayfly
