#include "staging/archive/change_time.h"

#include <gtest/gtest.h>

namespace mayfly::staging {
namespace {

constexpr int64_t to_ns(Duration duration) { return duration.count(); }

/// The local wall clock shows 5000 s at the start.
ArchiveClocks::LocalTime make_local_time(Duration elapsed) {
  return {TimePoint(elapsed), to_ns(5000s + elapsed)};
}

TEST(ArchiveClocksTest, ExactCtimeNeedsNoWait) {
  EXPECT_EQ(ArchiveClocks().observe_ctime(1, to_ns(5000s - 1ns), make_local_time(0s)), 0s);
}

TEST(ArchiveClocksTest, NewestCtimeSettlesASecondAfterItsFirstObservation) {
  ArchiveClocks clocks;
  EXPECT_EQ(clocks.observe_ctime(1, to_ns(100s), make_local_time(0s)), 1020ms);
  EXPECT_EQ(clocks.observe_ctime(1, to_ns(100s), make_local_time(400ms)), 620ms);
  EXPECT_EQ(clocks.observe_ctime(1, to_ns(100s), make_local_time(2s)), 0s);
}

TEST(ArchiveClocksTest, NewerCtimeSettlesOlderOnesOfItsDevice) {
  ArchiveClocks clocks;
  clocks.observe_ctime(1, to_ns(100s), make_local_time(0s));
  EXPECT_EQ(clocks.observe_ctime(1, to_ns(98s), make_local_time(0s)), 0s);
  EXPECT_EQ(clocks.observe_ctime(2, to_ns(98s), make_local_time(0s)), 1020ms);
}

TEST(ArchiveClocksTest, FutureCtimeSettlesNoCurrentOne) {
  ArchiveClocks clocks;
  EXPECT_EQ(clocks.observe_ctime(1, to_ns(9000s), make_local_time(0s)), 1020ms);
  EXPECT_EQ(clocks.observe_ctime(1, to_ns(5000s), make_local_time(0s)), 1020ms);
}

TEST(ChangeTimeTest, EqualWholeSecondsHaveNoOrder) {
  EXPECT_FALSE(is_ctime_not_after(to_ns(7s), to_ns(7s)));
  EXPECT_TRUE(is_ctime_not_after(to_ns(7s), to_ns(8s)));
  EXPECT_TRUE(is_ctime_not_after(to_ns(7001ms), to_ns(7001ms)));
  EXPECT_FALSE(is_ctime_not_after(to_ns(7002ms), to_ns(7001ms)));
}

TEST(ChangeTimeTest, WriteIsHiddenOnlyWithinTheSecondOfTheMtime) {
  EXPECT_TRUE(can_hide_write({.preserved = {.mtime_ns = to_ns(7s)}, .ctime_ns = to_ns(7s)}));
  EXPECT_FALSE(can_hide_write({.preserved = {.mtime_ns = to_ns(6s)}, .ctime_ns = to_ns(7s)}));
  EXPECT_FALSE(can_hide_write({.preserved = {.mtime_ns = 7}, .ctime_ns = 7}));
}

}  // namespace
}  // namespace mayfly::staging
