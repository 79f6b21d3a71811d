#include "daemon/slurm_client.h"

#include <fstream>

#include <gtest/gtest.h>

#include "daemon/system.h"

namespace mayfly {
namespace {

/// Runs the query with an scontrol that prints the given values.
Duration query_with_values(std::string_view partition_value, std::string_view cluster_value) {
  std::string directory = testing::TempDir() + "scontrol-XXXXXX";
  MAYFLY_CHECK(::mkdtemp(directory.data()) != nullptr);
  std::ofstream(directory + "/scontrol") << fmt::format(
      "#!/bin/sh\n[ $2 = config ] && echo 'OverTimeLimit   = {}' || echo ' OverTimeLimit={} A=1'\n",
      cluster_value, partition_value);
  std::filesystem::permissions(directory + "/scontrol", std::filesystem::perms::owner_all);
  const std::string search_path = get_variable("PATH");
  ::setenv("PATH", (directory + ":" + search_path).c_str(), 1);
  const Result<Duration> limit = query_over_time_limit("all", {});
  ::setenv("PATH", search_path.c_str(), 1);
  std::filesystem::remove_all(directory);
  return limit ? *limit : -1s;
}

TEST(SlurmClientTest, OverTimeLimitOfThePartitionOverridesThatOfTheCluster) {
  EXPECT_EQ(query_with_values("10", "5 min"), 10min);
  EXPECT_EQ(query_with_values("NONE", "5 min"), 5min);
  EXPECT_EQ(query_with_values("NONE", "UNLIMITED"), std::chrono::years(1));
}

TEST(SlurmClientTest, HostFileLosesItsCommentsAndTaskCounts) {
  EXPECT_EQ(parse_host_file("# n3 is repaired\n\n n[1,5-6]*2, n8 # bad disk\r\nn9\r\n"),
            "n[1,5-6],n8,n9");
  EXPECT_EQ(parse_host_file("# none\n"), "");
}

}  // namespace
}  // namespace mayfly
