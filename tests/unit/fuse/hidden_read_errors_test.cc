#include "frontend/fuse/operations/hidden_read_errors.h"

#include <gtest/gtest.h>

namespace mayfly {
namespace {

constexpr FileHandle kHandle{1};
constexpr pid_t kReader = 10;
constexpr pid_t kChild = 11;

class HiddenReadErrorsTest : public testing::Test {
 protected:
  static ReadRequest make_request(uint64_t offset, pid_t thread = kReader) {
    return {kHandle, thread, offset, kMiB, /*is_direct=*/true};
  }

  void fail_second_request() {
    errors.record_success(make_request(0), kMiB);
    errors.record_failure(make_request(kMiB));
  }

  int close_as(pid_t thread) { return errors.take_close_error(kHandle, thread).get_code(); }

  HiddenReadErrors errors;
};

TEST_F(HiddenReadErrorsTest, EveryCloseFailsUntilThatOfTheReader) {
  fail_second_request();
  EXPECT_EQ(close_as(kChild), EIO);
  EXPECT_EQ(close_as(kReader), EIO);
  EXPECT_EQ(close_as(kReader), 0);
}

TEST_F(HiddenReadErrorsTest, FirstRequestOfACallHidesNothing) {
  errors.record_success(make_request(0), kMiB);
  errors.record_failure(make_request(2 * kMiB));
  EXPECT_EQ(close_as(kReader), 0);
}

TEST_F(HiddenReadErrorsTest, RepeatedReadEndsTheErrorWithEitherResult) {
  fail_second_request();
  errors.record_failure(make_request(kMiB));
  EXPECT_EQ(close_as(kReader), 0);
  fail_second_request();
  errors.record_success(make_request(kMiB, kChild), kMiB);
  EXPECT_EQ(close_as(kReader), 0);
}

TEST_F(HiddenReadErrorsTest, CallOutlastsTheReadsOfThousandsOfThreads) {
  errors.record_success(make_request(0), kMiB);
  for (pid_t thread = 100; thread < 4200; ++thread)
    errors.record_success(make_request(0, thread), 1);
  errors.record_failure(make_request(kMiB));
  EXPECT_EQ(close_as(kReader), EIO);
}

TEST_F(HiddenReadErrorsTest, FailedReadaheadCountsOnlyOnceACallNeedsItsPage) {
  errors.record_failure({kHandle, kReader, kMiB, kMiB});
  EXPECT_EQ(close_as(kReader), 0);
  errors.record_failure({kHandle, kReader, kMiB, 4096});
  EXPECT_EQ(close_as(kReader), EIO);
}

}  // namespace
}  // namespace mayfly
