#include "launcher/mount_paths.h"

#include <gtest/gtest.h>

namespace mayfly {
namespace {

Status check_mounts(NodeTable nodes) {
  return check_common_mount_path({Secret::generate(), std::move(nodes)});
}

TEST(MountPathsTest, EveryHostNeedsAMountAtTheCommonPath) {
  const NodeDescription first{.host_name = "a", .mount = "/mnt/0"};
  EXPECT_TRUE(check_mounts({first, {.host_name = "a", .mount = "/mnt/1"}}));
  EXPECT_TRUE(check_mounts({first, {.host_name = "b", .mount = "/mnt/0"}}));
  EXPECT_TRUE(check_mounts({first, {.exclusion_cause = "missing"}}));
  EXPECT_EQ(check_mounts(
                {first, {.host_name = "b", .mount = "/mnt"}, {.host_name = "a", .mount = "/mnt/2"}})
                .get_code(),
            EINVAL);
}

}  // namespace
}  // namespace mayfly
