#include "cli/output/job_summary.h"

#include <absl/strings/escaping.h>
#include <fmt/chrono.h>
#include <nlohmann/json.hpp>

#include "cli/output/text_output.h"

namespace mayfly {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxPrintedEventCount = 6;

struct EventText {
  std::string_view json_name;
  std::string_view phrase;
};

EventText get_event_text(EventKind kind) {
  constexpr std::array<EventText, 7> kTexts = {{
      {"excluded", "was excluded at bring-up"},
      {"died", "died"},
      {"evicted", "was evicted"},
      {"joined", "joined"},
      {"read_only", "the store is read-only"},
      {"unavailable", "data is unavailable"},
      {"protected", "all data has two copies again"},
  }};
  return kTexts.at(static_cast<size_t>(kind));
}

std::string format_line(std::string_view label, std::string_view text) {
  return fmt::format("  {:<10} {}\n", label, text);
}

std::string describe_phases(const std::vector<JobPhase>& phases) {
  std::vector<std::string> parts;
  parts.reserve(phases.size());
  for (const JobPhase& phase : phases) {
    parts.push_back(fmt::format("{} {}", phase.name, format_duration(phase.end - phase.start)));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

std::string describe_traffic(const TrafficBytes& bytes) {
  std::vector<std::string> parts;
  for (size_t index = 0; index < bytes.size(); ++index) {
    if (bytes[index] == 0) continue;
    parts.push_back(fmt::format("{} {}", format_size(bytes[index]), kTrafficKinds[index].label));
  }
  return parts.empty() ? "none" : fmt::to_string(fmt::join(parts, ", "));
}

std::string format_event_lines(const Timeline& timeline) {
  const uint64_t fault_count = timeline.get_fault_count();
  std::string text =
      format_line("faults:", fault_count == 0 ? "none" : fmt::to_string(fault_count));
  const std::span events = timeline.get_events();
  const size_t printed_count = std::min(events.size(), kMaxPrintedEventCount);
  for (const TimelineEvent& event : events.first(printed_count)) {
    text += format_line(
        "", fmt::format("at {}: {}", format_duration(event.time), describe_event(event)));
  }
  const uint64_t omitted_count = events.size() - printed_count + timeline.get_omitted_event_count();
  if (omitted_count > 0)
    text += format_line("", "and " + format_count(omitted_count, "more event"));
  return text;
}

/// Rounds to milliseconds.
Json make_json(Duration duration) {
  return static_cast<double>(std::chrono::round<std::chrono::milliseconds>(duration).count()) /
         1000;
}

Json make_json(const TrafficBytes& bytes) {
  Json object;
  for (size_t index = 0; index < bytes.size(); ++index) {
    object[std::string(kTrafficKinds[index].json_key)] = bytes[index];
  }
  return object;
}

Json make_json(const JobPhase& phase) {
  return {{"name", phase.name},
          {"start_seconds", make_json(phase.start)},
          {"duration_seconds", make_json(phase.end - phase.start)}};
}

Json make_json(const TimelineEvent& event) {
  return {{"time_seconds", make_json(event.time)},
          {"kind", get_event_text(event.kind).json_name},
          {"rank", event.rank ? Json(event.rank->value) : Json()},
          {"description", describe_event(event)}};
}

Json make_json(const TimelineSample& sample) {
  Json object = {{"time_seconds", make_json(sample.time)},
                 {"memory_bytes", sample.memory_bytes},
                 {"disk_bytes", sample.disk_bytes}};
  object.update(make_json(sample.total_bytes));
  return object;
}

Json make_json(const staging::StageOutOutcome& result) {
  return {{"status", result.status ? "ok" : "failed"},
          {"verified_files", result.counts.verified_count},
          {"failures", result.counts.failure_count},
          {"partial_files", result.counts.partial_count},
          {"fallback_files", result.counts.fallback_count}};
}

Json make_json(const Result<DiscardedPaths>& discarded) {
  if (!discarded) return {};
  return {{"paths", discarded->paths}, {"truncated", discarded->is_truncated}};
}

template <typename Element>
Json make_json_array(const std::vector<Element>& elements) {
  Json array = Json::array();
  for (const Element& element : elements) array.push_back(make_json(element));
  return array;
}

}  // namespace

uint64_t JobSummary::sum_memory_limits() const {
  uint64_t sum = 0;
  for (const NodeDescription& node : nodes) sum += node.memory_limit_bytes;
  return sum;
}

TrafficBytes JobSummary::sum_traffic() const {
  TrafficBytes bytes = timeline.merge_all_samples().total_bytes;
  const auto* kind =
      std::ranges::find(kTrafficKinds, &TrafficCounters::staged_out_bytes, &TrafficKind::counter);
  if (stage_out) bytes.at(kind - kTrafficKinds.begin()) = stage_out->counts.verified_bytes;
  return bytes;
}

std::string JobSummary::format_start_time() const {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(wall_start_time));
}

std::string describe_event(const TimelineEvent& event) {
  const std::string_view phrase = get_event_text(event.kind).phrase;
  if (!event.rank) {
    return event.is_fault() ? fmt::format("a node {} and has rejoined", phrase)
                            : std::string(phrase);
  }
  const std::string host = event.host_name.empty() ? "" : " on " + absl::CEscape(event.host_name);
  return fmt::format("rank {}{} {}", *event.rank, host, phrase);
}

std::string describe_stage_out(const staging::StageOutOutcome& result) {
  std::string text = format_count(result.counts.verified_count, "file") + " verified";
  if (const uint64_t count = result.counts.fallback_count) {
    text += fmt::format(", {} in the fallback directory", count);
  }
  if (const uint64_t count = result.counts.partial_count)
    text += fmt::format(", {} partial", count);
  if (result.status) return text;
  if (result.counts.failure_count == 0) return "FAILED";
  return fmt::format("FAILED: {}, {}", format_count(result.counts.failure_count, "failure"), text);
}

std::string format_summary_text(const JobSummary& summary) {
  const TimelineSample total = summary.timeline.merge_all_samples();
  std::string text = fmt::format("mayfly: exit code {} after {} on {} nodes\n", summary.exit_code,
                                 format_duration(summary.get_duration()), summary.nodes.size());
  text += format_line("time:", describe_phases(summary.phases));
  text += format_line("traffic:", describe_traffic(summary.sum_traffic()));
  text += format_line(
      "peak use:",
      fmt::format("{} of {} memory, {} on disk", format_size(total.memory_bytes),
                  format_size(summary.sum_memory_limits()), format_size(total.disk_bytes)));
  text += format_event_lines(summary.timeline);
  if (summary.stage_out) text += format_line("stage-out:", describe_stage_out(*summary.stage_out));
  if (may_discard_data(summary.discarded)) {
    text += format_line("discarded:", describe_discarded_paths(summary.discarded));
  }
  return text;
}

std::string format_summary_json(const JobSummary& summary) {
  const Timeline& timeline = summary.timeline;
  const TimelineSample total = timeline.merge_all_samples();
  const Json object = {
      {"command", summary.command},
      {"start_time", summary.format_start_time()},
      {"duration_seconds", make_json(summary.get_duration())},
      {"exit_code", summary.exit_code},
      {"command_exit_code", summary.command_exit_code ? Json(*summary.command_exit_code) : Json()},
      {"error", summary.error.empty() ? Json() : Json(summary.error)},
      {"node_count", summary.nodes.size()},
      {"phases", make_json_array(summary.phases)},
      {"traffic", make_json(summary.sum_traffic())},
      {"memory_limit_bytes", summary.sum_memory_limits()},
      {"peak_memory_bytes", total.memory_bytes},
      {"peak_disk_bytes", total.disk_bytes},
      {"stage_out", summary.stage_out ? make_json(*summary.stage_out) : Json()},
      {"discarded", make_json(summary.discarded)},
      {"fault_count", timeline.get_fault_count()},
      {"events", make_json_array(timeline.get_events())},
      {"omitted_event_count", timeline.get_omitted_event_count()},
      {"samples", make_json_array(timeline.get_samples())}};
  return object.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace mayfly
