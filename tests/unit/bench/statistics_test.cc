#include "bench/statistics.h"

#include <gtest/gtest.h>

namespace mayfly::bench {
namespace {

TEST(StatisticsTest, MergedPercentilesAreLessThanOnePercentTooHigh) {
  Statistics even;
  Statistics odd;
  for (int index = 1; index <= 1000; ++index) {
    (index % 2 == 0 ? even : odd).record_operation(index * 1us, 10);
  }
  even.merge(odd);

  EXPECT_EQ(even.operation_count, 1000);
  EXPECT_EQ(even.byte_count, 10'000);
  EXPECT_GE(even.get_percentile(0.5), 500us);
  EXPECT_LT(even.get_percentile(0.5), 505us);
  EXPECT_GE(even.get_percentile(0.99), 990us);
  EXPECT_LT(even.get_percentile(0.99), 999us);
  EXPECT_EQ(even.get_percentile(1), 1000us);
}

TEST(StatisticsTest, FailedOperationIsNotRecorded) {
  Statistics statistics;
  EXPECT_EQ(statistics.measure_operation(1, [] { return Status(Error{ENOSPC}); }).get_code(),
            ENOSPC);
  EXPECT_EQ(statistics.operation_count, 0);
  EXPECT_EQ(statistics.get_percentile(0.5), 0us);
}

}  // namespace
}  // namespace mayfly::bench
