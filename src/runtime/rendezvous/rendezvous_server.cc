#include <algorithm>
#include <list>
#include <set>

#include <absl/functional/function_ref.h>

#include "runtime/rendezvous/rendezvous_roles.h"
#include "runtime/rendezvous/rendezvous_state.h"
#include "runtime/tcp/compression.h"
#include "runtime/tcp/socket.h"

namespace mayfly {
namespace {

using Clock = std::chrono::steady_clock;
using Progress = RendezvousState::Progress;

/// Connections allowed beyond one for each rank, and descriptors left for the rest of the process.
constexpr uint64_t kSpareConnectionCount = 64;
constexpr uint64_t kSpareDescriptorCount = 64;

/// How long a failure is kept for ranks that have not connected yet.
constexpr Duration kFailureRetention = 3s;

class RendezvousServer final : public Rendezvous {
 public:
  RendezvousServer(const RendezvousOptions& options, Secret secret, FileDescriptor listener)
      : options_(options),
        secret_(std::move(secret)),
        listener_(std::move(listener)),
        deadline_(Clock::now() + options.timeout),
        state_(options.node_count, options.min_node_count) {}

  Result<Roster> register_rank(const Registration& registration) override {
    state_.apply_report(options_.rank, RegistrationReport{options_.node_count, 0, registration});
    return complete_phase<Roster>(Progress::kRegistered, [&] { return state_.make_roster(); });
  }

  Result<std::vector<std::string>> report_started(const std::string& details) override {
    state_.apply_report(options_.rank, StartedReport{details});
    return complete_phase<std::vector<std::string>>(Progress::kStarted,
                                                    [&] { return state_.collect_details(); });
  }

  Status report_ready() override {
    serve_all_clients();
    // Past the deadline some ranks may have given up, so success would not be a common verdict.
    if (Clock::now() >= deadline_) state_.record_failure(state_.make_timeout_error());
    state_.apply_report(options_.rank, ReadyReport{});
    RETURN_IF_ERROR(wait_for_ranks(Progress::kReady));
    return announce_verdict();
  }

  Error report_failure(const Error& cause) override {
    serve_all_clients();
    state_.apply_report(options_.rank, cause);
    return announce_verdict().get_error();
  }

 private:
  struct Client {
    Client(FileDescriptor socket, const Secret& secret)
        : link(std::move(socket), std::make_unique<Handshake>(secret)) {}

    NodeId get_rank() const { return {link.get_identity().source_rank}; }

    RendezvousLink link;
    bool has_reported = false;  ///< Until then it may disconnect and try again.
    bool is_excluded = false;
  };

  /// Waits until all ranks have reached `progress`, and sends them the result of `make_answer`.
  template <typename Answer>
  Result<Answer> complete_phase(Progress progress, absl::FunctionRef<Answer()> make_answer) {
    RETURN_IF_ERROR(wait_for_ranks(progress));
    Answer answer = make_answer();
    // Every rank gets an entry for every rank, and the entries differ in few bytes.
    const Result<CompressedBytes> message = compress_bytes(encode(answer).bytes);
    RETURN_IF_ERROR(start_next_phase(encode(message)));
    return answer;
  }

  /// Announces its error to all ranks.
  Status wait_for_ranks(Progress progress) {
    const auto is_complete = [&] {
      return state_.get_failure() || state_.have_all_reached(progress);
    };
    serve_until_cutoff(is_complete);
    // The ready check is a replicated write, which waits for the eviction of a hung or dead rank.
    if (progress == Progress::kReady && !is_complete() && options_.find_silent_ranks) {
      state_.exclude_late_ranks(options_.find_silent_ranks(state_.find_late_ranks(progress)),
                                progress);
      serve_all_clients();
    }
    record_wait_status(serve_until_deadline([&] {
      if (progress != Progress::kReady || !state_.is_roster_obsolete()) {
        state_.exclude_late_ranks(state_.find_late_ranks(progress), progress);
      }
      return is_complete();
    }));
    if (state_.get_failure()) return announce_verdict();
    if (!state_.discard_obsolete_roster()) return {};
    Status restart = Error{kRosterChanged};
    RETURN_IF_ERROR(start_next_phase(encode(restart)));
    return restart;
  }

  Status start_next_phase(const Encoded& answer) {
    phase_start_time_ = Clock::now();
    broadcast_message(answer);
    // No rank may wait for its answer while rank 0 does its own part of the next phase.
    serve_until_cutoff([&] { return state_.get_failure() || is_all_sent(); });
    return state_.get_failure() ? announce_verdict() : Status();
  }

  /// From the cutoff on, late ranks may be excluded. It leaves as much time for the later phases.
  void serve_until_cutoff(absl::FunctionRef<bool()> predicate) {
    const Status status = serve_until(
        [this] { return phase_start_time_ + (deadline_ - phase_start_time_) / 2; }, predicate);
    if (status.get_code() != ETIMEDOUT) return record_wait_status(status);
    serve_all_clients();  // Rank 0 itself may have been slow.
  }

  void record_wait_status(const Status& status) {
    if (status) return;
    state_.record_failure(status.get_code() == ETIMEDOUT
                              ? state_.make_timeout_error()
                              : make_rank_failure(options_.rank, status.get_error()));
  }

  Status announce_verdict() {
    verdict_ = state_.get_failure() ? *state_.get_failure() : Status();
    broadcast_message(encode(*verdict_));
    deadline_ = std::min(deadline_, Clock::now() + kFailureRetention);
    // The verdict stands even if it does not reach every rank.
    std::ignore = serve_until_deadline(
        [&] { return is_all_sent() && (*verdict_ || seen_ranks_.size() == options_.node_count); });
    clients_.clear();
    listener_.reset();
    return *verdict_;
  }

  void broadcast_message(const Encoded& message) {
    for (Client& client : clients_) {
      notify_if_excluded(client);
      if (client.has_reported && !client.is_excluded) send_message(client, message);
    }
  }

  void notify_if_excluded(Client& client) {
    if (!client.has_reported || client.is_excluded) return;
    if (const std::optional<Error> cause = state_.find_exclusion(client.get_rank())) {
      client.is_excluded = true;
      send_message(client, encode(Status(make_error(cause->code, "excluded {}", cause->message))));
    }
  }

  static void send_message(Client& client, const Encoded& message) {
    client.link.queue_message(message);
    client.link.flush_messages();
  }

  bool is_all_sent() const {
    return std::ranges::all_of(clients_, [](const Client& client) {
      return client.is_excluded || !client.link.has_unsent_messages();
    });
  }

  Status serve_until_deadline(absl::FunctionRef<bool()> predicate) {
    return serve_until([this] { return deadline_; }, predicate);
  }

  /// Any registration can bring the result of `get_end_time` forward.
  Status serve_until(absl::FunctionRef<TimePoint()> get_end_time,
                     absl::FunctionRef<bool()> predicate) {
    std::vector<pollfd> entries;
    while (!predicate()) {
      entries.clear();
      for (const Client& client : clients_) entries.push_back(client.link.get_poll_entry());
      entries.push_back({listener_.get(), POLLIN});
      RETURN_IF_ERROR(wait_for_events(entries, get_end_time(), options_.interrupt_descriptor));
      auto entry = entries.begin();
      for (auto client = clients_.begin(); client != clients_.end(); ++entry) {
        const bool is_open = entry->revents == 0 || serve_client(*client);
        client = is_open ? std::next(client) : clients_.erase(client);
      }
      if (entries.back().revents != 0) RETURN_IF_ERROR(accept_clients());
    }
    return {};
  }

  Status accept_clients() {
    for (uint64_t count = 0; count < kSpareConnectionCount; ++count) {
      ASSIGN_OR_RETURN(FileDescriptor socket, accept_connection(listener_.get()));
      if (!socket) break;
      if (!serve_client(clients_.emplace_back(std::move(socket), secret_))) clients_.pop_back();
      if (clients_.size() > options_.node_count + kSpareConnectionCount) {
        clients_.erase(std::ranges::find(clients_, false, &Client::has_reported));
      }
    }
    return {};
  }

  /// Applies what happened since the previous call, which precedes rank 0's own report.
  void serve_all_clients() {
    clients_.remove_if([this](Client& client) { return !serve_client(client); });
  }

  /// Returns whether the connection stays open.
  bool serve_client(Client& client) {
    const Status status = receive_reports(client);
    if (status) return true;
    if (client.has_reported && Clock::now() >= deadline_) {
      state_.record_failure(state_.make_timeout_error());
    } else if (client.has_reported) {
      state_.record_rank_failure(
          client.get_rank(),
          make_error(status.get_code(), "rank {} disconnected during bring-up: {}",
                     client.get_rank(), status.get_error().to_string()));
    } else if (status.get_code() == EACCES) {
      state_.record_wrong_secret(client.get_rank());
    }
    return false;
  }

  Status receive_reports(Client& client) {
    RETURN_IF_ERROR(client.link.advance_handshake());
    if (!client.link.is_authenticated()) return {};
    if (client.link.get_identity().channel != kRendezvousChannel) return Error{EPROTO};
    while (true) {
      client.link.flush_messages();
      ASSIGN_OR_RETURN(std::optional<Encoded> message, client.link.receive_message());
      if (!message) return {};
      ASSIGN_OR_RETURN(const RankReport report, decode<RankReport>(std::move(*message)));
      handle_report(client, report);
    }
  }

  void handle_report(Client& client, const RankReport& report) {
    const bool is_first_report = !std::exchange(client.has_reported, true);
    if (client.get_rank().value < options_.node_count) seen_ranks_.insert(client.get_rank());
    if (verdict_) {
      if (is_first_report && !*verdict_) client.link.queue_message(encode(*verdict_));
      return;
    }
    state_.apply_report(client.get_rank(), report);
    notify_if_excluded(client);
    // A rank that started before rank 0 must still learn which ranks are missing.
    if (const auto* registration = std::get_if<RegistrationReport>(&report)) {
      deadline_ = std::min<TimePoint>(deadline_, Clock::now() + registration->remaining_ms * 1ms);
    }
  }

  const RendezvousOptions options_;
  const Secret secret_;
  FileDescriptor listener_;
  TimePoint deadline_;
  TimePoint phase_start_time_ = Clock::now();
  RendezvousState state_;
  std::optional<Status> verdict_;
  std::set<NodeId> seen_ranks_ = {NodeId{0}};
  std::list<Client> clients_;  ///< Oldest first.
};

}  // namespace

Result<std::unique_ptr<Rendezvous>> create_rendezvous_server(const RendezvousOptions& options,
                                                             const Secret& secret,
                                                             FileDescriptor listener) {
  RETURN_IF_ERROR(adopt_listener(listener.get()));
  RETURN_IF_ERROR(
      raise_descriptor_limit(options.node_count + kSpareConnectionCount + kSpareDescriptorCount));
  return std::make_unique<RendezvousServer>(options, secret, std::move(listener));
}

}  // namespace mayfly
