#include "staging/job/drain_context.h"

#include <spdlog/spdlog.h>

namespace mayfly::staging {
namespace {

constexpr size_t kMaxMessageCount = 32;

}  // namespace

bool DrainContext::is_active() {
  is_active_ = is_active_ && phase_ != DrainPhase::kAbandoned && is_leader_() &&
               environment.membership.get_lease_id() == lease_;
  return is_active_;
}

Task<> DrainContext::sleep_within_phase(Duration duration) {
  const DrainPhase phase = phase_;
  const TimePoint deadline = environment.executor.get_time() + duration;
  while (environment.executor.get_time() < deadline && phase_ == phase && is_active()) {
    co_await changed.wait(deadline);
  }
}

Task<Result<Totals>> DrainContext::run_job(OpenJob request, JobBody body,
                                           std::function<bool(const Progress&)> on_progress) {
  request.job = {environment.executor.get_random()};
  request.root_attempt = {environment.executor.get_random()};
  CO_ASSIGN_OR_RETURN(const auto job, coordinator_.open_job(request, std::move(body)));
  Result<JobUpdate> update = co_await job->poll_update();
  for (uint64_t last_sum = 0; update && !update->totals; update = co_await job->poll_update()) {
    const Progress& progress = update->progress;
    const uint64_t sum = progress.found_file_count + progress.finished_file_count +
                         progress.copied_bytes + progress.hashed_bytes;
    if (std::exchange(last_sum, sum) != sum) ++progress_count;
    if (!is_active() || !on_progress(progress)) job->request_cancellation();
  }
  co_await job->wait_until_ended();
  CO_RETURN_IF_ERROR(update);
  co_return *update->totals;
}

void DrainContext::add_message(const std::string& topic, Duration interval, std::string text) {
  const TimePoint now = environment.executor.get_time();
  const auto [found, is_new] = message_times_.try_emplace(topic, now);
  if (!is_new && now - found->second < interval) return;
  found->second = now;
  spdlog::warn("{}", text);
  if (messages_.size() == kMaxMessageCount) messages_.pop_front();
  messages_.push_back({++last_message_id_, std::move(text)});
}

std::vector<DrainMessage> DrainContext::get_messages(uint64_t last_message_id) const {
  const auto last = std::ranges::find(messages_, last_message_id, &DrainMessage::id);
  return {last == messages_.end() ? messages_.begin() : last + 1, messages_.end()};
}

}  // namespace mayfly::staging
