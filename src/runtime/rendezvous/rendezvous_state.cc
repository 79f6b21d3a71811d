#include "runtime/rendezvous/rendezvous_state.h"

#include <algorithm>
#include <map>

namespace mayfly {

std::string format_ranks(const std::vector<size_t>& ranks) {
  std::vector<std::string> ranges;
  for (size_t first = 0, last = 0; first < ranks.size(); first = ++last) {
    while (last + 1 < ranks.size() && ranks[last + 1] == ranks[last] + 1) ++last;
    ranges.push_back(first == last ? fmt::to_string(ranks[first])
                                   : fmt::format("{}-{}", ranks[first], ranks[last]));
  }
  return fmt::format("{} {}", ranks.size() == 1 ? "rank" : "ranks", fmt::join(ranges, ", "));
}

void RendezvousState::apply_report(NodeId rank, const RankReport& report) {
  // The sender belongs to a running store with the same secret.
  if (const auto* cause = std::get_if<Error>(&report); cause && cause->code == EALREADY) {
    return record_failure(make_rank_failure(rank, {EEXIST, cause->message}));
  }
  if (find_exclusion(rank)) return;
  if (const auto* registration = std::get_if<RegistrationReport>(&report)) {
    const Status status = register_rank(rank, *registration);
    if (!status) record_failure(status.get_error());
  } else if (const auto* cause = std::get_if<Error>(&report)) {
    record_rank_failure(rank, make_rank_failure(rank, *cause));
  } else if (const auto* started = std::get_if<StartedReport>(&report)) {
    if (advance_rank(rank, Progress::kStarted)) ranks_[rank.value].details = started->details;
  } else {
    advance_rank(rank, Progress::kReady);
  }
}

bool RendezvousState::advance_rank(NodeId rank, Progress progress) {
  if (rank.value >= ranks_.size() || ranks_[rank.value].progress == Progress::kMissing ||
      ranks_[rank.value].progress >= progress) {
    record_failure(make_error(EPROTO, "rank {} reported ready out of order", rank));
    return false;
  }
  ranks_[rank.value].progress = progress;
  return true;
}

std::vector<std::string> RendezvousState::collect_details() const {
  std::vector<std::string> details(ranks_.size());
  std::ranges::transform(ranks_, details.begin(), &Rank::details);
  return details;
}

Status RendezvousState::register_rank(NodeId rank, const RegistrationReport& report) {
  const Registration& registration = report.registration;
  if (report.node_count != ranks_.size()) {
    return make_error(EINVAL, "rank {} on {} has a node count of {}, but rank 0 has {}", rank,
                      registration.host_name, report.node_count, ranks_.size());
  }
  if (rank.value >= ranks_.size()) {
    return make_error(EINVAL, "rank {} on {} is not below the node count {}", rank,
                      registration.host_name, ranks_.size());
  }
  Rank& entry = ranks_[rank.value];
  if (entry.progress != Progress::kMissing) {
    return make_error(EEXIST, "duplicate rank {}: it registered from {} and from {}", rank,
                      entry.registration.host_name, registration.host_name);
  }
  entry = {.progress = Progress::kRegistered, .registration = registration};
  if (registration.fingerprint != ranks_[0].registration.fingerprint) {
    return make_error(EINVAL, "rank {} on {} has the options '{}', but rank 0 has '{}'", rank,
                      registration.host_name, registration.fingerprint,
                      ranks_[0].registration.fingerprint);
  }
  return {};
}

void RendezvousState::record_wrong_secret(NodeId rank) {
  if (rank.value < ranks_.size()) ranks_[rank.value].had_wrong_secret = true;
}

void RendezvousState::record_failure(Error error) {
  if (failure_) return;
  std::vector<size_t> excluded_ranks;
  for (size_t index = 0; index < ranks_.size(); ++index) {
    if (ranks_[index].exclusion) excluded_ranks.push_back(index);
  }
  if (!excluded_ranks.empty()) {
    error.message += fmt::format("; --min-nodes is {}, and bring-up had already excluded {}",
                                 min_node_count_, format_ranks(excluded_ranks));
  }
  failure_ = std::move(error);
}

void RendezvousState::record_rank_failure(NodeId rank, const Error& error) {
  if (failure_ || find_exclusion(rank)) return;
  if (rank.value == 0 || rank.value >= ranks_.size() || count_included_ranks() <= min_node_count_) {
    return record_failure(error);
  }
  ranks_[rank.value].exclusion = error;
}

std::optional<Error> RendezvousState::find_exclusion(NodeId rank) const {
  return rank.value < ranks_.size() ? ranks_[rank.value].exclusion : std::nullopt;
}

size_t RendezvousState::count_included_ranks() const {
  return std::ranges::count_if(ranks_, [](const Rank& rank) { return !rank.exclusion; });
}

bool RendezvousState::have_all_reached(Progress progress) const {
  return std::ranges::none_of(ranks_, [&](const Rank& rank) { return rank.is_behind(progress); });
}

std::vector<NodeId> RendezvousState::find_late_ranks(Progress progress) const {
  std::vector<NodeId> late_ranks;
  for (NodeId rank; rank.value < ranks_.size(); ++rank.value) {
    if (ranks_[rank.value].is_behind(progress)) late_ranks.push_back(rank);
  }
  return late_ranks;
}

void RendezvousState::exclude_late_ranks(const std::vector<NodeId>& ranks, Progress progress) {
  if (count_included_ranks() - ranks.size() < min_node_count_) return;
  const char* cause = progress == Progress::kRegistered ? "missing" : "not ready in time";
  for (const NodeId rank : ranks) {
    record_rank_failure(rank, make_rank_failure(rank, {ETIMEDOUT, cause}));
  }
}

bool RendezvousState::is_roster_obsolete() const {
  return roster_size_ && roster_size_ != count_included_ranks();
}

bool RendezvousState::discard_obsolete_roster() {
  if (!is_roster_obsolete()) return false;
  roster_size_.reset();
  for (Rank& rank : ranks_) rank.progress = Progress::kMissing;
  return true;
}

Error RendezvousState::make_timeout_error() const {
  Progress awaited = Progress::kReady;
  for (const Progress earlier : {Progress::kStarted, Progress::kRegistered}) {
    if (!have_all_reached(earlier)) awaited = earlier;
  }
  std::vector<size_t> late_ranks;
  std::vector<size_t> refused_ranks;
  for (size_t index = 0; index < ranks_.size(); ++index) {
    const Rank& rank = ranks_[index];
    if (rank.is_behind(awaited)) late_ranks.push_back(index);
    if (rank.progress == Progress::kMissing && rank.had_wrong_secret)
      refused_ranks.push_back(index);
  }
  Error error = make_error(ETIMEDOUT, "{} at the deadline: {}",
                           awaited == Progress::kRegistered ? "missing" : "not ready",
                           format_ranks(late_ranks));
  if (!refused_ranks.empty()) {
    error.message += "; a wrong secret was presented for " + format_ranks(refused_ranks);
  }
  return error;
}

std::optional<size_t> RendezvousState::find_common_fast_network() const {
  for (size_t index = 0; index < ranks_.front().registration.fast_addresses.size(); ++index) {
    const auto accepts_network = [index](const Rank& rank) {
      const std::vector<std::string>& addresses = rank.registration.fast_addresses;
      return rank.exclusion || (index < addresses.size() && !addresses[index].empty());
    };
    if (std::ranges::all_of(ranks_, accepts_network)) return index;
  }
  return std::nullopt;
}

Roster RendezvousState::make_roster() {
  roster_size_ = count_included_ranks();
  Roster roster;
  std::map<std::string_view, uint32_t> host_indexes;
  std::map<std::pair<std::string_view, std::string_view>, uint32_t> mount_user_counts;
  const auto get_mount_user_count = [&](const Rank& rank) -> uint32_t& {
    return mount_user_counts[{rank.registration.host_name, rank.registration.mount_directory}];
  };
  for (const Rank& rank : ranks_) ++get_mount_user_count(rank);
  const std::optional<size_t> network_index = find_common_fast_network();
  const auto get_address = [&](const Registration& registration) {
    return network_index ? registration.fast_addresses[*network_index]
                         : registration.listen_address;
  };
  std::vector<NodeLocation> locations;
  for (const Rank& rank : ranks_) {
    const Registration& registration = rank.registration;
    locations.push_back(rank.exclusion
                            ? NodeLocation()
                            : NodeLocation{registration.host_name, registration.domain_name,
                                           registration.switch_name});
    roster.mount_user_counts.push_back(get_mount_user_count(rank));
    roster.exclusion_causes.push_back(rank.exclusion ? rank.exclusion->message : "");
    roster.addresses.push_back(rank.exclusion ? "" : get_address(registration));
    roster.host_indexes.push_back(
        rank.exclusion
            ? kExcludedHostIndex
            : host_indexes.emplace(rank.registration.host_name, host_indexes.size()).first->second);
  }
  roster.domains = assign_failure_domains(locations);
  return roster;
}

}  // namespace mayfly
