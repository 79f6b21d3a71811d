#include <fcntl.h>
#include <linux/fuse.h>

#include "frontend/fuse/mount/reopen_interface.h"
#include "frontend/fuse/operations/file_operations.h"
#include "fuse/fake_kernel.h"
#include "fuse/simulated_store.h"

namespace mayfly {
namespace {

class OpenModesTest : public SimulatedStoreTest {
 protected:
  /// Returns the FOPEN flags of an open that is released at once.
  uint32_t open_and_release(int flags) {
    const OpenReply reply = *local.run_task(files.open_file({}, file, flags));
    EXPECT_TRUE(local.run_task(files.release_file({.fh = reply.handle})));
    local.run_task(sleep_for(1s));  // The polling of read-only files ends.
    return encode_open_flags(reply);
  }

  const FileId file = create_file("file");
  PathResolver resolver{local.get_executor(), local_files};
  FakeKernel kernel;
  PageCache page_cache{local.get_executor(), local_files, kernel, kernel, kMiB};
  FileOperations files{local_files, resolver, page_cache};
};

TEST_F(OpenModesTest, OnlyATruncatingOpenDropsThePages) {
  EXPECT_EQ(open_and_release(O_RDWR), FOPEN_KEEP_CACHE);
  EXPECT_EQ(open_and_release(O_RDWR | O_TRUNC), 0);
  EXPECT_EQ(open_and_release(O_WRONLY | O_TRUNC), FOPEN_DIRECT_IO);
}

TEST_F(OpenModesTest, FlagOfTheLibraryBypassesThePageCache) {
  for (const int access_mode : {O_RDONLY, O_RDWR}) {
    EXPECT_EQ(open_and_release(access_mode), FOPEN_KEEP_CACHE);
    EXPECT_EQ(open_and_release(access_mode | kDirectOpenFlag), FOPEN_KEEP_CACHE | FOPEN_DIRECT_IO);
  }
}

}  // namespace
}  // namespace mayfly
