// The copy of a committed file within an archive that has no hard links.

#include <gmock/gmock.h>

#include "staging/marker_cluster.h"

namespace mayfly {
namespace {

TEST(ArchiveDuplicateTest, CountsTowardsTheBandwidthLimit) {
  MarkerCluster cluster({.limits = {.bytes_per_second = 100 * kKiB}});
  FileSystem& file_system = cluster.get_survivor();
  const std::string contents(200 * kKiB, 'a');
  cluster.save_file("old", contents);
  for (const char* name : {"log", "model", "DONE"}) cluster.save_file(name, "1");
  ASSERT_EQ(cluster.get_checkpoint_after(20s)["old"], contents);
  std::optional<TimePoint> link_time;
  cluster.get_archive().set_faults({.before_operation = [&](const auto& operation) -> Status {
    if (operation.name != "link") return {};
    if (!link_time) link_time = cluster.get_simulation().get_time();
    return Error{EPERM};
  }});
  cluster.run_call(rename_store_file(file_system, "/state/old", "/state/new"));
  cluster.run_call(write_text_at(file_system, cluster.reopen_file("new"), 0, "x"));
  for (const char* name : {"old", "model", "DONE"}) cluster.save_file(name, "2");
  ASSERT_TRUE(cluster.get_simulation().run_until(
      [&] { return cluster.get_archive().get_attributes("/saved/new").is_ok(); }, 2min));
  ASSERT_TRUE(link_time);
  // The file is read, written and read back, which takes 6 s.
  EXPECT_GE(cluster.get_simulation().get_time() - *link_time, 5s);
}

}  // namespace
}  // namespace mayfly
