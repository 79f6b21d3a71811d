#include <ctime>

#include "file_system_fixture.h"
#include "fs/cache/file_cache.h"

namespace mayfly {
namespace {

TEST_F(FileSystemTest, ReportOfHoldsDoesNotVisitTheOpenFilesOfOtherShards) {
  const auto measure_processor_time = [&] {
    Endpoint& endpoint = cluster.get_node(kObserver).get_endpoint();
    const ReportHolds request{cluster.find_shard(kOtherShard)};
    const std::clock_t start_time = std::clock();
    for (int count = 0; count < 2000; ++count) {
      EXPECT_THAT(observer.start_task(endpoint.call(kClient, request)).get().files,
                  testing::IsEmpty());
    }
    return std::clock() - start_time;
  };
  const std::clock_t time_without_files = measure_processor_time();
  FileCache& cache = cluster.get_node(kClient).get_stack().get_file_cache();
  const ShardId shard = cluster.find_shard(kMainShard);
  std::vector<FileRef> files;
  for (uint64_t serial = 1; serial <= 200'000; ++serial) {
    files.push_back(cache.get_file(make_file_id(shard, serial)));
  }
  // Visiting them takes several hundred times as long.
  EXPECT_LT(measure_processor_time(), 20 * time_without_files);
}

}  // namespace
}  // namespace mayfly
