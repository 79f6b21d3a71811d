#include "bench/dataset.h"

#include <algorithm>
#include <numeric>
#include <set>

#include <gtest/gtest.h>

namespace mayfly::bench {
namespace {

TEST(DatasetTest, ProjectionSizesHaveTheMeanAndAHeavyTail) {
  const Dataset dataset = {.projection_count = 50'000};
  std::vector<double> sizes(dataset.projection_count);
  for (size_t index = 0; index < sizes.size(); ++index) {
    sizes[index] = static_cast<double>(dataset.get_projection(index).size);
  }
  std::ranges::sort(sizes);
  const double mean = std::reduce(sizes.begin(), sizes.end()) / static_cast<double>(sizes.size());
  EXPECT_NEAR(mean, 3'750'000, 10'000);
  EXPECT_LT(sizes[sizes.size() / 2], 0.75 * mean);
  EXPECT_GT(sizes[sizes.size() * 99 / 100], 4.5 * mean);
  EXPECT_LT(sizes.back(), 33 * mean);
}

TEST(DatasetTest, SizesDependOnTheSeed) {
  EXPECT_NE(Dataset{.seed = 1}.get_projection(0).size, Dataset{.seed = 2}.get_projection(0).size);
}

TEST(DatasetTest, InputsAreTheProjectionsAndTwoFieldsForEachScan) {
  const Dataset dataset = {.projection_count = Dataset::kProjectionsPerScan + 1};
  std::set<std::string> paths;
  for (uint64_t index = 0; index < dataset.get_input_count(); ++index) {
    paths.insert(dataset.get_input(index).path);
  }
  EXPECT_EQ(paths.size(), dataset.projection_count + 4);
  EXPECT_TRUE(paths.contains("raw/scan_00001/dark.raw"));
}

}  // namespace
}  // namespace mayfly::bench
