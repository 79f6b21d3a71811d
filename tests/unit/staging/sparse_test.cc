#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "staging/stage_in/overlapped_stage_in.h"
#include "staging/staging_cluster.h"

namespace mayfly {
namespace {

Transfer make_transfer() { return {Direction::kStageIn, "/sparse", "/data"}; }

/// Adds a file whose data and holes have random lengths around multiples of the chunk size.
Tree add_sparse_file(StagingCluster& cluster) {
  const uint64_t chunk_size = ClusterOptions().chunk_size;
  Simulation& random = cluster.get_simulation();
  TreeEntry file = cluster.make_random_file(0);
  for (int index = 0; index < 12; ++index) {
    const uint64_t end_index = file.contents.size() / chunk_size + random.draw_element({2, 3, 20});
    file.contents.resize(end_index * chunk_size + random.draw_element({-1, 0, 1, 5000}));
    const auto length = random.draw_element<uint64_t>({0, 1, 2, chunk_size, 2 * chunk_size + 1});
    file.contents.append(length, 'x');
  }
  const Tree tree{{"file", file}};
  cluster.get_archive().add_tree("/sparse", tree);
  return tree;
}

class SparseStagingTest : public testing::TestWithParam<uint64_t> {
 protected:
  StagingCluster cluster{4, GetParam()};
  const Tree tree = add_sparse_file(cluster);
};

TEST_P(SparseStagingTest, RoundTripKeepsContentsAndChecksum) {
  ASSERT_TRUE(check_success(cluster.run_transfer(make_transfer())));
  EXPECT_TRUE(cluster.compare_report(tree));
  ASSERT_TRUE(check_success(cluster.stage_out()));
  EXPECT_TRUE(cluster.compare_report(tree));
  EXPECT_TRUE(compare_trees(cluster.get_output(), tree));
}

TEST_P(SparseStagingTest, OverlappedStageInKeepsContents) {
  OverlappedStageIn stage_in(cluster.make_connector(), {make_transfer()},
                             cluster.make_client_options());
  ASSERT_TRUE(check_success(stage_in.begin_imports()));
  ASSERT_TRUE(check_success(stage_in.wait_for_imports()));
  EXPECT_TRUE(compare_trees(cluster.read_store(), tree));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SparseStagingTest, testing::Range<uint64_t>(0, 6));

TEST(SparseStagingRuleTest, StageOutDoesNotTakeUnimportedDataForHole) {
  const auto is_copied = [] {
    StagingCluster cluster(4, 1, {.bytes_per_second = kMiB});
    const Tree tree{{"file", cluster.make_random_file(20 * ClusterOptions().chunk_size)}};
    cluster.get_archive().add_tree("/sparse", tree);
    OverlappedStageIn stage_in(cluster.make_connector(), {make_transfer()},
                               cluster.make_client_options());
    return stage_in.begin_imports() && cluster.stage_out() && cluster.get_output() == tree;
  };
  EXPECT_TRUE(is_copied());
  EXPECT_FALSE(run_with_bug("search_ignores_import", is_copied));
}

}  // namespace
}  // namespace mayfly
