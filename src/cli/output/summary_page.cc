#include "cli/output/summary_page.h"

#include <algorithm>

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include "cli/output/text_output.h"
#include "cli/output/time_chart.h"

namespace mayfly {
namespace {

constexpr std::string_view kStyleSheet = R"(
:root { color-scheme: light dark; --page: #f5f6f8; --card: #fff; --text: #1b2330; --muted: #5d6878;
  --line: #dfe3e9; }
@media (prefers-color-scheme: dark) {
  :root { --page: #12161c; --card: #1b212a; --text: #e6eaf0; --muted: #9aa5b4; --line: #333c49; }
}
.success { --color: #23914f; } .failure { --color: #e03e3e; }
.color0 { --color: #2f7de1; } .color1 { --color: #e08a00; } .color2 { --color: #0fa3a3; }
.color3 { --color: #9561e2; } .color4 { --color: #d6589f; } .color5 { --color: #5c6fd6; }
.color6 { --color: #a8793a; }
body { max-width: 1000px; margin: 0 auto; padding: 24px 16px; background: var(--page);
  color: var(--text); font: 14px/1.45 system-ui, sans-serif; }
h1 { margin: 0; font-size: 22px; } h1 span { color: var(--color); }
h2 { margin: 0 0 6px; font-size: 15px; }
p, small, dt { color: var(--muted); } p { margin: 4px 0 12px; }
section, pre, dl div { padding: 12px 16px; background: var(--card); border: 1px solid var(--line);
  border-radius: 8px; overflow: auto; }
section, pre, dl { margin: 0 0 12px; }
pre { max-height: 9em; white-space: pre-wrap; overflow-wrap: anywhere; }
pre.failure { border-color: var(--color); }
dl, .columns { display: grid; gap: 0 12px; }
dl { grid-template-columns: repeat(auto-fit, minmax(160px, 1fr)); row-gap: 12px; }
dd { margin: 0; font-size: 18px; font-weight: 600; color: var(--color, inherit); }
.columns { grid-template-columns: repeat(auto-fit, minmax(280px, 1fr)); }
table { width: 100%; border-collapse: collapse; font-variant-numeric: tabular-nums; }
td { padding: 4px 0; border-top: 1px solid var(--line); }
td + td { text-align: right; white-space: nowrap; }
td b { margin-right: 8px; padding: 1px 6px; border-radius: 9px; background: var(--color);
  color: #fff; font-size: 11px; }
.legend { display: flex; flex-wrap: wrap; gap: 2px 18px; margin: 0 0 10px; padding: 0; }
.legend li { display: block; padding-left: 6px; border-left: 5px solid var(--color);
  line-height: 1.15; }
.legend small { display: block; }
svg { display: block; min-width: 640px; }
text { fill: var(--muted); font-size: 12px; dominant-baseline: central; }
.grid { stroke: var(--line); } .axis { stroke: var(--muted); stroke-width: 2; }
.phase rect { fill: var(--line); stroke: var(--card); } .phase text { fill: var(--text); }
.series { fill: var(--color); fill-opacity: .12; stroke: var(--color); stroke-width: 1.5; }
.series.color1 { stroke-dasharray: 5 2; } /* A copy reads and writes at the same rate. */
.interval { fill: var(--text); opacity: 0; } .interval:hover { opacity: .1; }
.marker path { stroke: var(--color); stroke-dasharray: 4 3; }
.marker circle { fill: var(--color); stroke: var(--card); }
.marker text { fill: #fff; font-size: 10px; font-weight: 700; }
)";

constexpr std::string_view kPageTemplate = R"(<!DOCTYPE html>
<html lang="en"><head><meta charset="utf-8">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>Mayfly job {outcome}, {start_time}</title><style>{style_sheet}</style></head><body>
<h1>Mayfly job <span class="{outcome_class}">{outcome}</span></h1>
<p>Exit code {exit_code} &middot; {node_count} nodes &middot; started {start_time}</p>
<pre>{command}</pre>
{body}</body></html>
)";

/// Returns `command` as it would be typed in a shell.
std::string quote_command(CommandLine command) {
  const auto is_literal = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("%+,-./:=@_").find(character) != std::string_view::npos;
  };
  for (std::string& word : command) {
    if (!word.empty() && std::ranges::all_of(word, is_literal)) continue;
    word = fmt::format("'{}'", absl::StrReplaceAll(word, {{"'", R"('\'')"}}));
  }
  return fmt::to_string(fmt::join(command, " "));
}

std::string render_figure(std::string_view label, std::string_view value, bool is_failure = false) {
  return fmt::format("<div><dt>{}</dt><dd{}>{}</dd></div>", label,
                     is_failure ? R"( class="failure")" : "", value);
}

std::string render_figures(const JobSummary& summary) {
  const uint64_t fault_count = summary.timeline.get_fault_count();
  const auto& stage_out = summary.stage_out;
  return fmt::format(
      "<dl>{}{}{}{}{}</dl>\n", render_figure("Duration", format_duration(summary.get_duration())),
      render_figure("Peak memory, of " + format_size(summary.sum_memory_limits()),
                    format_size(summary.timeline.merge_all_samples().memory_bytes)),
      render_figure("Faults", fmt::to_string(fault_count), fault_count > 0),
      render_figure("Stage-out", stage_out ? describe_stage_out(*stage_out) : "none",
                    stage_out && !stage_out->status),
      render_figure("Discarded", escape_html(describe_discarded_paths(summary.discarded)),
                    may_discard_data(summary.discarded)));
}

TimeChart make_throughput_chart(const std::vector<TimelineSample>& samples) {
  TimeChart chart{"Throughput", "/s"};
  for (size_t kind = 0; kind < kTrafficKinds.size(); ++kind) {
    ChartSeries series{kTrafficKinds[kind].label, kind};
    for (size_t index = 1; index < samples.size(); ++index) {
      const TimelineSample& start = samples[index - 1];
      const TimelineSample& end = samples[index];
      series.values.push_back(static_cast<double>(end.total_bytes[kind] - start.total_bytes[kind]) /
                              convert_to_seconds(end.time - start.time));
    }
    chart.series.push_back(std::move(series));
  }
  return chart;
}

TimeChart make_memory_chart(std::span<const TimelineSample> samples) {
  ChartSeries memory{"in memory", kTrafficKinds.size()};
  ChartSeries disk{"on disk", kTrafficKinds.size() + 1};
  for (const TimelineSample& sample : samples.subspan(1)) {
    memory.values.push_back(static_cast<double>(sample.memory_bytes));
    disk.values.push_back(static_cast<double>(sample.disk_bytes));
  }
  return {"Memory and disk use, both copies", "", {memory, disk}};
}

std::string render_charts(const JobSummary& summary) {
  const std::vector<TimelineSample>& samples = summary.timeline.get_samples();
  if (samples.size() < 2) return "";
  return render_time_chart(make_throughput_chart(samples), summary) +
         render_time_chart(make_memory_chart(samples), summary);
}

std::string render_row(std::string_view label_html, std::string_view value) {
  return fmt::format("<tr><td>{}</td><td>{}</td></tr>\n", label_html, value);
}

std::string render_table(std::string_view title, std::string_view rows_html) {
  if (rows_html.empty()) return "";
  return fmt::format("<section><h2>{}</h2><table>\n{}</table></section>\n", title, rows_html);
}

std::string render_events(const Timeline& timeline) {
  std::string rows;
  size_t number = 0;
  for (const TimelineEvent& event : timeline.get_events()) {
    rows += render_row(
        fmt::format(R"(<b class="{}">{}</b>{})", event.is_recovery() ? "success" : "failure",
                    ++number, escape_html(describe_event(event))),
        "at " + format_duration(event.time));
  }
  if (const uint64_t count = timeline.get_omitted_event_count()) {
    rows += render_row("and " + format_count(count, "more event"), "");
  }
  return render_table("Faults and recovery", rows);
}

std::string render_totals(const JobSummary& summary) {
  std::string phase_rows;
  for (const JobPhase& phase : summary.phases) {
    phase_rows += render_row(phase.name, format_duration(phase.end - phase.start));
  }
  std::string traffic_rows;
  const TrafficBytes bytes = summary.sum_traffic();
  for (size_t index = 0; index < bytes.size(); ++index) {
    traffic_rows += render_row(kTrafficKinds[index].label, format_size(bytes[index]));
  }
  return fmt::format(R"(<div class="columns">{}{}</div>)",
                     render_table("Time by phase", phase_rows),
                     render_table("Traffic", traffic_rows));
}

}  // namespace

std::string format_summary_page(const JobSummary& summary) {
  std::string body;
  if (!summary.error.empty()) {
    body = fmt::format(R"(<pre class="failure">{}</pre>)", escape_html(summary.error));
  }
  if (!summary.nodes.empty()) {
    body += render_figures(summary) + render_charts(summary) + render_events(summary.timeline) +
            render_totals(summary);
  }
  const bool has_succeeded = summary.exit_code == 0;
  return fmt::format(
      kPageTemplate, fmt::arg("style_sheet", kStyleSheet),
      fmt::arg("outcome", has_succeeded ? "succeeded" : "failed"),
      fmt::arg("outcome_class", has_succeeded ? "success" : "failure"),
      fmt::arg("start_time", summary.format_start_time()), fmt::arg("exit_code", summary.exit_code),
      fmt::arg("node_count", summary.nodes.size()),
      fmt::arg("command", escape_html(quote_command(summary.command))), fmt::arg("body", body));
}

}  // namespace mayfly
