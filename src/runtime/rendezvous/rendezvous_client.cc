#include <random>

#include "runtime/rendezvous/rendezvous_link.h"
#include "runtime/rendezvous/rendezvous_roles.h"
#include "runtime/tcp/compression.h"
#include "runtime/tcp/socket.h"

namespace mayfly {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kMinRetryDelay = 2ms;
constexpr Duration kMaxRetryDelay = 250ms;

/// Starting again is faster than TCP's exponential backoff after several lost packets.
constexpr Duration kAttemptTimeout = 4s;

/// Rank 0 names the missing ranks at the earliest deadline of any rank. Its verdict needs this long
/// at most to arrive.
constexpr Duration kVerdictGracePeriod = 500ms;

/// Rank 0 may be busy until the deadline. A failed rank does not delay its own message that long.
constexpr Duration kFailureVerdictTimeout = 3s;

class RendezvousClient final : public Rendezvous {
 public:
  RendezvousClient(const RendezvousOptions& options, Secret secret)
      : options_(options), secret_(std::move(secret)), deadline_(Clock::now() + options.timeout) {}

  Result<Roster> register_rank(const Registration& registration) override {
    if (!link_) RETURN_IF_ERROR(connect_with_retries());
    const int64_t remaining_ms =
        std::clamp<int64_t>((deadline_ - Clock::now()) / 1ms, 0, UINT32_MAX);
    return request_table<Roster>(
        RegistrationReport{options_.node_count, static_cast<uint32_t>(remaining_ms), registration});
  }

  Result<std::vector<std::string>> report_started(const std::string& details) override {
    return request_table<std::vector<std::string>>(StartedReport{details});
  }

  Status report_ready() override { return exchange_report<Empty>(ReadyReport{}); }

  Error report_failure(const Error& cause) override {
    if (link_ || connect_with_retries()) {
      const Result<Status> verdict = request_answer<Status>(
          cause, std::min<TimePoint>(deadline_, Clock::now() + kFailureVerdictTimeout));
      if (verdict && !*verdict) return verdict->get_error();
    }
    return make_rank_failure(options_.rank, cause);
  }

 private:
  Status connect_with_retries() {
    std::minstd_rand random(std::random_device{}());
    Error cause{ETIMEDOUT};
    for (Duration delay = kMinRetryDelay; Clock::now() < deadline_;
         delay = std::min(delay * 3 / 2, kMaxRetryDelay)) {
      const Status status = connect_once();
      if (status) return {};
      link_ = nullptr;
      if (status.get_code() != ETIMEDOUT) cause = status.get_error();
      if (cause.code == EACCES || cause.code == EPROTONOSUPPORT || cause.code == EINTR) break;
      const Duration jittered_delay = delay / 2 + Duration(random()) % delay;
      const Status wait_status = wait_until(std::min(deadline_, Clock::now() + jittered_delay));
      if (wait_status.get_code() != ETIMEDOUT) return describe_failure(wait_status.get_error());
    }
    return describe_failure(cause);
  }

  Status connect_once() {
    // One successful lookup serves all attempts, so that 1,000 ranks do not flood the name server.
    if (!numeric_address_) {
      ASSIGN_OR_RETURN(numeric_address_, resolve_address(options_.address));
    }
    ASSIGN_OR_RETURN(FileDescriptor socket, start_connecting(*numeric_address_));
    const ConnectionIdentity identity{options_.rank.value, 0, kRendezvousChannel, 0};
    link_ = std::make_unique<RendezvousLink>(std::move(socket),
                                             std::make_unique<Handshake>(secret_, identity));
    const TimePoint attempt_deadline = std::min(deadline_, Clock::now() + kAttemptTimeout);
    while (!link_->is_authenticated()) {
      RETURN_IF_ERROR(wait_until(attempt_deadline));
      RETURN_IF_ERROR(link_->advance_handshake());
    }
    return {};
  }

  /// Waits for an event of the link, if there is one.
  Status wait_until(TimePoint deadline) {
    std::vector<pollfd> entries;
    if (link_) entries.push_back(link_->get_poll_entry());
    return wait_for_events(entries, deadline, options_.interrupt_descriptor);
  }

  /// Only a verdict can follow an answer. A rank that was excluded during a pause must not act on
  /// the answer, for example by replacing the node table of its host.
  Encoded skip_to_latest_message(Encoded message) {
    Result<std::optional<Encoded>> verdict = link_->receive_message();
    return verdict && *verdict ? **std::move(verdict) : std::move(message);
  }

  template <typename Answer>
  Result<Answer> request_answer(const RankReport& report, TimePoint deadline) {
    MAYFLY_CHECK(link_ != nullptr);
    link_->queue_message(encode(report));
    while (true) {
      link_->flush_messages();
      ASSIGN_OR_RETURN(std::optional<Encoded> message, link_->receive_message());
      if (message) return decode<Answer>(skip_to_latest_message(std::move(*message)));
      RETURN_IF_ERROR(wait_until(deadline + kVerdictGracePeriod));
    }
  }

  template <typename T>
  Result<T> exchange_report(const RankReport& report) {
    Result<Result<T>> answer = request_answer<Result<T>>(report, deadline_);
    return answer ? *std::move(answer) : describe_failure(answer.get_error());
  }

  template <typename Table>
  Result<Table> request_table(const RankReport& report) {
    ASSIGN_OR_RETURN(CompressedBytes compressed, exchange_report<CompressedBytes>(report));
    ASSIGN_OR_RETURN(const std::string bytes, decompress_bytes(std::move(compressed)));
    return decode<Table>(bytes);
  }

  Error describe_failure(const Error& cause) const {
    if (cause.code == EINTR) return make_rank_failure(options_.rank, cause);
    return make_error(cause.code, "rank {} got no verdict from rank 0 at {}: {}", options_.rank,
                      options_.address.to_string(), cause.to_string());
  }

  const RendezvousOptions options_;
  const Secret secret_;
  const TimePoint deadline_;
  std::optional<Address> numeric_address_;
  std::unique_ptr<RendezvousLink> link_;
};

}  // namespace

std::unique_ptr<Rendezvous> create_rendezvous_client(const RendezvousOptions& options,
                                                     const Secret& secret) {
  return std::make_unique<RendezvousClient>(options, secret);
}

}  // namespace mayfly
