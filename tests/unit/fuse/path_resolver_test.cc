#include "frontend/fuse/operations/path_resolver.h"

#include <gtest/gtest-spi.h>

#include "fuse/simulated_store.h"

namespace mayfly {
namespace {

constexpr Caller kCaller = {.thread = 42};

class PathResolverTest : public SimulatedStoreTest {
 protected:
  /// Looks up "name" and then removes it, as a concurrent rename would.
  FileId look_up_and_unlink(Caller caller = kCaller) {
    const FileId id = local.run_task(resolver.look_up(caller, kRootDirectory, "name"))->id;
    EXPECT_TRUE(remote.run_task(remote_files.unlink_file(kRootDirectory, "name")));
    return id;
  }

  bool is_freed(FileId id) {
    simulation.run_for(PathResolver::kRetryTimeout / 2);
    return local.run_task(local_files.get_attributes(id)).get_code() == ESTALE;
  }

  PathResolver resolver{local.get_executor(), local_files};
};

TEST_F(PathResolverTest, OrdinaryLookupPinsNothing) {
  create_file("name");
  resolver.begin_retry({.thread = kCaller.thread + 1});
  EXPECT_TRUE(is_freed(look_up_and_unlink()));
}

TEST_F(PathResolverTest, RetryPinsAFileUntilItEnds) {
  create_file("name");
  EXPECT_EQ(resolver.begin_retry(kCaller), ESTALE);
  const FileId id = look_up_and_unlink();
  EXPECT_FALSE(is_freed(id));
  local.get_executor().post([&] { resolver.end_retry(kCaller); });
  EXPECT_TRUE(is_freed(id));
}

TEST_F(PathResolverTest, AbandonedRetryExpires) {
  create_file("name");
  resolver.begin_retry(kCaller);
  const FileId id = look_up_and_unlink();
  simulation.run_for(PathResolver::kRetryTimeout);
  EXPECT_TRUE(is_freed(id));
}

TEST_F(PathResolverTest, HiddenCallersDoNotEndEachOthersRetries) {
  constexpr Caller kHiddenCaller = {.thread = 0};
  create_file("name");
  for (int count = 0; count < 2; ++count) EXPECT_EQ(resolver.begin_retry(kHiddenCaller), ESTALE);
  const FileId id = look_up_and_unlink(kHiddenCaller);
  local.get_executor().post([&] { resolver.finish_request(kHiddenCaller); });
  EXPECT_FALSE(is_freed(id));
  simulation.run_for(PathResolver::kRetryTimeout);
  EXPECT_TRUE(is_freed(id));
  create_file("name");
  EXPECT_TRUE(is_freed(look_up_and_unlink(kHiddenCaller)));
}

// An expected failure: see journal/bugs/mount-hidden-lookup-keeps-space.md.
TEST_F(PathResolverTest, FinishedCallOfAHiddenCallerPinsNothing) {
  constexpr Caller kHiddenCaller = {.thread = 0};
  create_file("name");
  resolver.begin_retry(kHiddenCaller);
  const FileId id = look_up_and_unlink(kHiddenCaller);
  local.get_executor().post([&] { resolver.end_retry(kHiddenCaller); });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_freed(id)), "is_freed");
}

TEST_F(PathResolverTest, RetryRemembersAFreedSymlink) {
  ASSERT_TRUE(remote.run_task(remote_files.make_symlink(kRootDirectory, "name", "target")));
  resolver.begin_retry(kCaller);
  const FileId id = look_up_and_unlink();
  ASSERT_TRUE(is_freed(id));
  EXPECT_EQ(*local.run_task(resolver.read_symlink(kCaller, id)), "target");
  EXPECT_EQ(local.run_task(resolver.get_attributes(kCaller, id))->type, FileType::kSymlink);
}

}  // namespace
}  // namespace mayfly
