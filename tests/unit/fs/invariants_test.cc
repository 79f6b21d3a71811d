// The assertions on a node's volatile state, which abort that node.

#include "file_system_fixture.h"
#include "fs/cache/file_cache.h"

namespace mayfly {
namespace {

class FileCacheDeathTest : public FileSystemTest {
 protected:
  FileCache& cache = cluster.get_node(kClient).get_stack().get_file_cache();
};

TEST_F(FileCacheDeathTest, FileIsReleasedDuringAMutation) {
  FileRef state = cache.get_file(file.id);
  const MutationGuard guard(*state);
  EXPECT_DEATH(state.reset(), "mutation_count == 0");
}

TEST_F(FileCacheDeathTest, FileIsForgottenWhileItIsExported) {
  // The check ends the process before anything calls the observer.
  const auto forget_file = [&] {
    cache.get_file(file.id)->observer = reinterpret_cast<CacheObserver*>(&cache);
  };
  EXPECT_DEATH(forget_file(), "observer == nullptr");
}

}  // namespace
}  // namespace mayfly
