#include "frontend/fuse/operations/hidden_write_errors.h"

#include <gtest/gtest.h>

#include "base/units.h"

namespace mayfly {
namespace {

constexpr pid_t kWriter = 10;
constexpr pid_t kOtherThread = 11;

/// Returns a request of 100 bytes that has reached the store.
WriteAttempt make_attempt(uint64_t offset, bool is_append,
                          std::optional<uint64_t> call_length = {}) {
  return {.thread = kWriter,
          .offset = offset,
          .length = 100,
          .call_length = call_length,
          .is_append = is_append,
          .may_have_stored = true};
}

HiddenWriteErrors make_hidden_error(bool is_append) {
  HiddenWriteErrors errors;
  errors.record_failure(make_attempt(100, is_append), Error{EIO}, /*may_be_hidden=*/true);
  return errors;
}

TEST(HiddenWriteErrorsTest, FirstRequestOfACallContinuesNone) {
  HiddenWriteErrors errors;
  errors.record_success(make_attempt(0, true), 100);
  WriteAttempt attempt = make_attempt(100, true, 300);
  EXPECT_TRUE(errors.may_continue_call(attempt));
  attempt.starts_call = true;
  EXPECT_FALSE(errors.may_continue_call(attempt));
}

TEST(HiddenWriteErrorsTest, UnknownCallMayContinueOnlyAfterAFullAdjacentRequest) {
  HiddenWriteErrors errors;
  errors.record_success(make_attempt(0, true), 100);
  EXPECT_TRUE(errors.may_continue_call(make_attempt(100, true)));
  EXPECT_FALSE(errors.may_continue_call(make_attempt(200, true)));
  errors.record_success(make_attempt(100, true), 50);
  EXPECT_FALSE(errors.may_continue_call(make_attempt(150, true)));
}

TEST(HiddenWriteErrorsTest, OtherThreadsDoNotTakeTheErrorOfAnAppend) {
  HiddenWriteErrors errors = make_hidden_error(true);
  EXPECT_EQ(errors.take_append_error(kOtherThread).get_code(), EIO);
  EXPECT_TRUE(errors.take_append_error(kOtherThread));
  EXPECT_EQ(errors.take_close_error(kOtherThread).get_code(), EIO);
  EXPECT_EQ(errors.take_append_error(kWriter).get_code(), EIO);
  EXPECT_TRUE(errors.take_append_error(kWriter));
  EXPECT_TRUE(errors.take_close_error(kWriter));
}

TEST(HiddenWriteErrorsTest, AppendKeepsAFaultThatPrecededItsRequestToTheStore) {
  for (const int code : {EIO, EROFS, ENOSPC, EINTR}) {
    HiddenWriteErrors errors;
    WriteAttempt attempt = make_attempt(100, true, 256 * kMiB);
    attempt.may_have_stored = false;
    errors.record_failure(attempt, Error{code}, /*may_be_hidden=*/true);
    EXPECT_EQ(errors.take_append_error(kWriter).get_code(),
              code == EIO || code == EROFS ? code : 0);
  }
}

TEST(HiddenWriteErrorsTest, RestOfAnAtomicAppendFails) {
  const auto get_next_error = [](uint64_t call_length, uint64_t stored_length) {
    HiddenWriteErrors errors;
    errors.record_success(make_attempt(0, true, call_length), stored_length);
    if (stored_length == 100) {
      WriteAttempt refused = make_attempt(100, true, call_length);
      refused.starts_call = call_length == 100;
      refused.may_have_stored = false;
      errors.record_failure(refused, Error{ENOSPC}, errors.may_continue_call(refused));
    }
    return errors.take_append_error(kWriter).get_code();
  };
  for (const uint64_t stored_length : {50, 100}) {
    EXPECT_EQ(get_next_error(200, stored_length), ENOSPC);
    EXPECT_EQ(get_next_error(2 << 20, stored_length), 0);
  }
  EXPECT_EQ(get_next_error(100, 100), 0);
}

TEST(HiddenWriteErrorsTest, OnlyAWriteOfTheWholeRangeClearsTheError) {
  HiddenWriteErrors errors = make_hidden_error(false);
  EXPECT_TRUE(errors.take_append_error(kWriter));
  errors.record_success(make_attempt(50, false), 100);
  EXPECT_EQ(errors.take_close_error(kOtherThread).get_code(), EIO);
  errors.record_success(make_attempt(150, false), 100);
  EXPECT_TRUE(errors.take_sync_error());
}

}  // namespace
}  // namespace mayfly
