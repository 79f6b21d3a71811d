#include "frontend/fuse/inspection/caller.h"

#include <fcntl.h>

#include <gtest/gtest.h>

namespace mayfly {
namespace {

constexpr Caller kUser = {.user = 1000};
constexpr Caller kRoot = {.user = 0};

TEST(CheckPermissionTest, UsesOnlyTheOwnerBits) {
  EXPECT_TRUE(check_permission(kUser, {.mode = 0500}, R_OK | X_OK));
  EXPECT_TRUE(check_permission(kUser, {.mode = 0}, F_OK));
  EXPECT_EQ(check_permission(kUser, {.mode = 0577}, R_OK | W_OK).get_code(), EACCES);
}

TEST(CheckPermissionTest, RootNeedsABitOnlyToExecuteAFile) {
  EXPECT_TRUE(check_permission(kRoot, {.mode = 0}, R_OK | W_OK));
  EXPECT_TRUE(check_permission(kRoot, {.type = FileType::kDirectory}, X_OK));
  EXPECT_TRUE(check_permission(kRoot, {.mode = 0001}, X_OK));
  EXPECT_FALSE(check_permission(kRoot, {.mode = 0666}, X_OK));
}

TEST(RequiredAccessTest, FollowsTheOpenFlags) {
  EXPECT_EQ(get_required_access(O_RDONLY), R_OK);
  EXPECT_EQ(get_required_access(O_WRONLY | O_APPEND), W_OK);
  EXPECT_EQ(get_required_access(O_RDWR), R_OK | W_OK);
  EXPECT_EQ(get_required_access(O_RDONLY | O_TRUNC), R_OK | W_OK);
}

}  // namespace
}  // namespace mayfly
