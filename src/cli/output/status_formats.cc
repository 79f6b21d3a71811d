#include "cli/output/status_formats.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <nlohmann/json.hpp>

#include "cli/output/staging_status.h"

namespace mayfly {
namespace {

using Json = nlohmann::ordered_json;

enum class MetricType : uint8_t { kGauge, kCounter };
using enum MetricType;

/// A number that is both a JSON field and a metric.
struct Measurement {
  std::string_view name;
  MetricType type = kGauge;
  uint64_t value = 0;
  std::string_view help;
};

std::vector<Measurement> list_measurements(const StoreStatus& status) {
  return {
      {"epoch", kGauge, status.epoch.value, "Number of the latest membership view."},
      {"evictions", kCounter, status.eviction_count, "Times that a node lost its membership."},
      {"under_replicated_shards", kGauge, status.under_replicated_shard_count,
       "Shards with fewer than two complete copies."},
      {"unavailable_shards", kGauge, status.unavailable_shard_count, "Shards that no node serves."},
      {"reprotected_shards", kGauge, status.reprotected_shard_count,
       "Shards that the running re-protection has finished."},
      {"same_domain_shards", kGauge, status.same_domain_shard_count,
       "Shards with both copies in one failure domain."}};
}

std::vector<Measurement> list_measurements(const NodeStatus& node) {
  const NodeReport& report = node.report;
  const TrafficCounters& counters = report.counters;
  return {{"memory_used_bytes", kGauge, report.memory_used_bytes, "Data and metadata in memory."},
          {"memory_limit_bytes", kGauge, node.description.memory_limit_bytes,
           "Limit of the resident memory."},
          {"disk_used_bytes", kGauge, report.disk_used_bytes, "Data on the local disk."},
          {"disk_failed", kGauge, report.has_failed_disk ? 1U : 0U,
           "1 if the local disk has failed or is stalled."},
          {"capacity_bytes", kGauge, report.capacity_bytes,
           "Share of the store's capacity, counting one copy."},
          {"used_bytes", kGauge, report.used_bytes, "Used part of that share."},
          {"requests_served", kCounter, counters.requests_served,
           "Requests received as the primary of a shard."},
          {"written_bytes", kCounter, counters.written_bytes, "Bytes written by applications."},
          {"read_bytes", kCounter, counters.read_bytes,
           "Bytes that applications read from the daemon."},
          {"prefetch_hits", kCounter, counters.prefetch_hits, "Predicted reads that happened."},
          {"prefetch_wasted", kCounter, counters.prefetch_wasted,
           "Predicted reads that did not happen."},
          {"staged_in_bytes", kCounter, counters.staged_in_bytes, "Bytes stored by stage-in."},
          {"staged_out_bytes", kCounter, counters.staged_out_bytes, "Bytes read by stage-out."},
          {"reprotection_sent_bytes", kCounter, counters.reprotection_sent_bytes,
           "Bytes sent to new copies."},
          {"reprotection_received_bytes", kCounter, counters.reprotection_received_bytes,
           "Bytes received for new copies."},
          {"scrubbed_bytes", kCounter, counters.scrubbed_bytes,
           "Bytes that the scrubber has verified."},
          {"scrub_repaired_blocks", kCounter, counters.scrub_repaired_blocks,
           "Damaged blocks that the scrubber has replaced."}};
}

void add_fields(Json& object, const std::vector<Measurement>& measurements) {
  for (const Measurement& measurement : measurements) {
    object[std::string(measurement.name)] = measurement.value;
  }
}

/// The lines of one metric, which the format requires to be adjacent.
class MetricFamily {
 public:
  MetricFamily(std::string_view prefix, const Measurement& measurement)
      : name_(fmt::format("{}_{}{}", prefix, measurement.name,
                          measurement.type == kCounter ? "_total" : "")),
        text_(fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name_, measurement.help,
                          measurement.type == kCounter ? "counter" : "gauge")) {}

  /// `labels` is empty or has its braces.
  void add_sample(std::string_view labels, uint64_t value) {
    text_ += fmt::format("{}{} {}\n", name_, labels, value);
  }

  const std::string& get_text() const { return text_; }

 private:
  std::string name_;
  std::string text_;
};

std::string format_node_labels(const NodeDescription& node) {
  // A label must be UTF-8, and a host name can be any bytes.
  const std::string host =
      absl::StrReplaceAll(absl::CEscape(node.host_name), {{"\\", "\\\\"}, {"\"", "\\\""}});
  return fmt::format(R"({{rank="{}",host="{}"}})", node.rank, host);
}

std::string format_store_metrics(const StoreStatus& status) {
  MetricFamily states("mayfly", {.name = "state", .help = "1 for the store's current state."});
  using enum StoreState;
  for (const StoreState state : {kReady, kDegraded, kReadOnly, kUnavailable}) {
    states.add_sample(fmt::format(R"({{state="{}"}})", get_state_name(state)),
                      state == status.state ? 1 : 0);
  }
  std::string text = states.get_text();
  for (const Measurement& measurement : list_measurements(status)) {
    MetricFamily family("mayfly", measurement);
    family.add_sample("", measurement.value);
    text += family.get_text();
  }
  return text;
}

std::string format_node_metrics(const std::vector<NodeStatus>& nodes) {
  constexpr std::string_view kPrefix = "mayfly_node";
  MetricFamily readiness(kPrefix, {.name = "ready", .help = "1 for a member with a lease."});
  std::vector<MetricFamily> families;
  for (const Measurement& measurement : list_measurements(NodeStatus())) {
    families.emplace_back(kPrefix, measurement);
  }
  for (const NodeStatus& node : nodes) {
    const std::string labels = format_node_labels(node.description);
    readiness.add_sample(labels, node.has_lease() ? 1 : 0);
    if (!node.has_replied()) continue;  // Prometheus would take a 0 for a reset of the counter.
    auto family = families.begin();
    for (const Measurement& measurement : list_measurements(node)) {
      (family++)->add_sample(labels, measurement.value);
    }
  }
  std::string text = readiness.get_text();
  for (const MetricFamily& family : families) text += family.get_text();
  return text;
}

}  // namespace

std::string format_status_json(const StoreStatus& status) {
  Json object = {{"state", get_state_name(status.state)}};
  add_fields(object, list_measurements(status));
  object["survives_domain_loss"] = status.survives_domain_loss();
  object["domain_source"] = get_source_name(status.domain_source);
  for (const DomainStatus& domain : status.domains) {
    object["domains"].push_back(
        {{"name", domain.name}, {"ranks", domain.ranks}, {"voters", domain.voter_count}});
  }
  object["staging"] = Json::array();
  for (const TransferStatus& transfer : list_transfers(status)) {
    object["staging"].push_back(
        {{"kind", transfer.kind},
         {"path", transfer.store_path.empty() ? Json() : Json(transfer.store_path)},
         {"copied_bytes", transfer.copied_bytes},
         {"remaining_seconds",
          transfer.remaining_seconds ? Json(*transfer.remaining_seconds) : Json()}});
  }
  if (const std::optional<Backlog>& backlog = status.backlog) {
    object["backlog"] = {{"closed_files", backlog->closed_file_count},
                         {"closed_bytes", backlog->closed_bytes},
                         {"open_files", backlog->open_file_count},
                         {"failures", backlog->failure_count}};
  }
  for (const NodeStatus& node : status.nodes) {
    const NodeDescription& description = node.description;
    Json entry = {{"rank", description.rank.value},
                  {"state", get_state_name(node.state)},
                  {"host", description.host_name},
                  {"address", description.supervisor.to_string()},
                  {"data_address", description.transport.to_string()},
                  {"mount", description.mount},
                  {"pid", description.pid},
                  {"supervisor_pid", description.supervisor_pid},
                  {"domain", description.domain_name}};
    add_fields(entry, list_measurements(node));
    object["nodes"].push_back(std::move(entry));
  }
  return object.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

std::string format_metrics(const StoreStatus& status) {
  return format_store_metrics(status) + format_node_metrics(status.nodes);
}

}  // namespace mayfly
