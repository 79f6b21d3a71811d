#include "staging/archive/archive_wait.h"

namespace mayfly::staging {
namespace {

constexpr Duration kMinRetryDelay = 500ms;
constexpr Duration kMaxRetryDelay = 30s;
constexpr Duration kPollInterval = 100ms;
/// A longer gap between two readings of the clock is a suspension of the job.
constexpr Duration kMaxClockStep = 10s;
/// A failover or one fsync can stop all progress for a shorter time.
constexpr Duration kMinStallTimeout = 10s;
/// Replaces `kMinStallTimeout` if the fallback needs the time. A wrong verdict then loses no file.
constexpr Duration kUrgentStallTimeout = 2s;
/// With less time left, stalls are reported at once and `kUrgentStallTimeout` applies.
constexpr Duration kUrgentRemainingTime = 60s;
constexpr Duration kFirstStallMessage = 30s;
/// The time before the job's end that is left for the report.
constexpr Duration kReportDuration = 5s;

int64_t to_seconds(Duration duration) {
  return std::chrono::ceil<std::chrono::seconds>(duration).count();
}

std::string describe_time_left(Duration time_left) {
  if (time_left == Duration::max()) return "until SIGINT or `mayfly down`";
  return fmt::format("for up to {} s", to_seconds(time_left));
}

}  // namespace

Duration get_next_retry_delay(Duration previous_delay) {
  return std::clamp(2 * previous_delay, kMinRetryDelay, kMaxRetryDelay);
}

Duration ArchiveWait::get_running_time() {
  const TimePoint now = driver_.get_time();
  running_time_ += std::min(now - std::exchange(last_time_, now), kMaxClockStep);
  return running_time_;
}

bool ArchiveWait::is_abandoned() {
  is_abandoned_ = is_abandoned_ || driver_.is_interrupted() || !driver_.is_responsible();
  return is_abandoned_;
}

bool ArchiveWait::is_job_end_near() {
  const std::optional<Duration> remaining = driver_.get_remaining_time();
  return remaining && *remaining < kUrgentRemainingTime;
}

Duration ArchiveWait::get_min_stall_timeout() {
  const bool is_urgent = has_fallback_directory() && !uses_full_timeout_ && is_job_end_near();
  return is_urgent ? kUrgentStallTimeout : kMinStallTimeout;
}

bool ArchiveWait::abandon_fallback() {
  if (!may_wait_until_job_end() || is_job_end_near() || is_abandoned()) return false;
  has_fallback_failed_ = true;
  is_archive_hung_ = false;
  reset_backoff();
  return true;
}

bool ArchiveWait::may_wait_until_job_end() {
  if (!policy_.waits_until_job_end || has_copying_ended_) return false;
  // Without a known end, a termination signal is the only limit that a script can set.
  return driver_.get_remaining_time() || !driver_.has_termination_signal();
}

/// The fallback gets at least as much time as all waits for the archive together.
Duration ArchiveWait::get_time_left(Duration start_time, bool has_fallback) {
  const Duration waited = get_running_time() - start_time;
  const std::optional<Duration> remaining = driver_.get_remaining_time();
  has_fallback = has_fallback && !has_fallback_failed_;
  // A wait that another way of saving the files follows must leave it time.
  const bool ignores_timeout =
      may_wait_until_job_end() && !has_fallback_directory() && (remaining || !has_fallback);
  const Duration time_left =
      ignores_timeout ? Duration::max() : Duration(policy_.archive_timeout_ns) - waited;
  if (!remaining) return time_left;
  const Duration usable = *remaining - kReportDuration;
  if (!has_fallback) return std::min(time_left, usable);
  return std::min(time_left, (usable - std::max(waited, total_wait_time_)) / 2);
}

bool ArchiveWait::has_used_share(double fraction) {
  const std::optional<Duration> remaining = driver_.get_remaining_time();
  const Duration used = get_running_time();
  return has_fallback_directory() && remaining &&
         used >= (used + *remaining - kReportDuration) * fraction;
}

bool ArchiveWait::is_too_slow(const Progress& progress, Duration elapsed) {
  if (elapsed < kUrgentStallTimeout || !has_used_share(0.5)) return false;
  const std::chrono::duration<double> needed(estimate_remaining_seconds(progress, elapsed));
  return needed > driver_.get_remaining_time().value_or(Duration::max());
}

void ArchiveWait::reset_backoff() {
  fault_time_.reset();
  retry_delay_ = {};
}

Task<bool> ArchiveWait::wait_before_retry(std::string fault, bool has_fallback) {
  if (!fault_time_) fault_time_ = get_running_time();
  const Duration start_time = *fault_time_;
  const Duration time_left = get_time_left(start_time, has_fallback);
  if (time_left <= 0s || is_archive_hung_) {
    const Duration waited = std::max(get_running_time() - start_time, total_wait_time_);
    driver_.show_message(
        fmt::format("stage-out: {}; giving up after {} s", fault, to_seconds(waited)));
    co_return false;
  }
  retry_delay_ = get_next_retry_delay(retry_delay_);
  driver_.show_message(fmt::format("stage-out: {}; keeping the store, and retrying {}", fault,
                                   describe_time_left(time_left)));
  const Duration retry_time = get_running_time() + retry_delay_;
  while (get_running_time() < retry_time && get_time_left(start_time, has_fallback) > 0s) {
    if (is_abandoned()) co_return false;
    co_await driver_.sleep_for(kPollInterval);
    total_wait_time_ += kPollInterval;
  }
  co_return true;
}

void ArchiveWait::begin_operation(std::string path, bool has_fallback) {
  operation_path_ = std::move(path);
  operation_has_fallback_ = has_fallback;
  uses_full_timeout_ = false;
  record_progress();
}

void ArchiveWait::record_progress() {
  progress_time_ = get_running_time();
  counted_stall_ = {};
  next_stall_message_.reset();
}

bool ArchiveWait::check_stall() {
  const Duration stall = get_running_time() - progress_time_;
  if (stall < get_min_stall_timeout()) return false;
  total_wait_time_ += stall - std::exchange(counted_stall_, stall);
  const bool is_expected = is_archive_hung_ && !uses_full_timeout_;
  const Duration time_left =
      is_expected ? 0s : get_time_left(progress_time_, operation_has_fallback_);
  if (time_left <= 0s) return true;
  if (stall >= next_stall_message_.value_or(is_job_end_near() ? 0s : kFirstStallMessage)) {
    next_stall_message_ = stall + 2 * kFirstStallMessage;
    driver_.show_message(fmt::format("stage-out: no progress in {:?} for {} s; waiting {}",
                                     operation_path_, stall / 1s, describe_time_left(time_left)));
  }
  return false;
}

}  // namespace mayfly::staging
