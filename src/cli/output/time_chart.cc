#include "cli/output/time_chart.h"

#include <algorithm>
#include <cmath>

#include <absl/strings/str_replace.h>

#include "cli/output/text_output.h"
#include "staging/transfer/progress.h"

namespace mayfly {
namespace {

// The image and its plot area, in SVG units.
constexpr double kWidth = 960;
constexpr double kHeight = 250;
constexpr double kLeft = 84;
constexpr double kRight = 944;
constexpr double kTop = 40;
constexpr double kBottom = 224;
constexpr double kPhaseBarHeight = 18;
constexpr double kMinLabeledPhaseWidth = 64;
constexpr double kMarkerRadius = 8;
constexpr double kLabelMargin = 8;

constexpr double kMaxValueStepCount = 5;
constexpr int kMaxTimeStepCount = 10;

Duration select_time_step(Duration duration) {
  constexpr auto kSteps = std::to_array<Duration>(
      {50ms, 100ms, 200ms, 500ms, 1s, 2s, 5s, 10s, 30s, 1min, 2min, 5min, 10min, 30min});
  for (const Duration step : kSteps) {
    if (duration <= step * kMaxTimeStepCount) return step;
  }
  return std::chrono::ceil<std::chrono::hours>(duration / kMaxTimeStepCount);
}

std::string format_time_label(Duration time, Duration step) {
  if (step >= 1h) return fmt::format("{} h", time / 1h);
  if (step >= 1min) return fmt::format("{} min", time / 1min);
  return fmt::format("{:g} s", convert_to_seconds(time));
}

std::string render_text(double x, double y, std::string_view anchor, std::string_view text) {
  return fmt::format(R"(<text x="{:.1f}" y="{:.1f}" text-anchor="{}">{}</text>)", x, y, anchor,
                     text);
}

class ChartRenderer {
 public:
  ChartRenderer(const TimeChart& chart, const JobSummary& summary)
      : chart_(chart), summary_(summary), samples_(summary.timeline.get_samples()) {
    double peak = kKiB;
    for (const ChartSeries& series : chart.series) {
      peak = std::max(peak, std::ranges::max(series.values));
    }
    value_step_ = std::exp2(std::ceil(std::log2(peak / kMaxValueStepCount)));
    value_step_count_ = static_cast<int>(std::ceil(peak / value_step_));
  }

  std::string render_section() const {
    std::string legend;
    std::string image = render_axes() + render_phases();
    for (const ChartSeries& series : chart_.series) {
      legend +=
          fmt::format(R"(<li class="color{}">{} <small>peak {}</small></li>)", series.color_index,
                      series.label, format_value(std::ranges::max(series.values)));
      image += render_series(series);
    }
    // The axis covers the series where they are 0.
    image += fmt::format(R"(<path class="axis" d="M{} {}H{}"/>)", kLeft, kBottom, kRight);
    image += render_tooltips() + render_events();
    return fmt::format(R"(<section><h2>{0}</h2><ul class="legend">{1}</ul>
<svg viewBox="0 0 {2} {3}" role="img" aria-label="{0} over time">{4}</svg></section>
)",
                       chart_.title, legend, kWidth, kHeight, image);
  }

 private:
  double get_x(Duration time) const {
    return std::lerp(kLeft, kRight,
                     convert_to_seconds(time) / convert_to_seconds(summary_.get_duration()));
  }

  double get_y(double value) const {
    return std::lerp(kBottom, kTop, value / (value_step_ * value_step_count_));
  }

  std::string format_value(double value) const {
    return format_bytes(value).append(chart_.unit_suffix);
  }

  std::string render_axes() const {
    std::string svg;
    for (int index = 0; index <= value_step_count_; ++index) {
      const double value = index * value_step_;
      svg += fmt::format(R"(<path class="grid" d="M{} {:.1f}H{}"/>)", kLeft, get_y(value), kRight);
      svg += render_text(kLeft - kLabelMargin, get_y(value), "end",
                         absl::StrReplaceAll(format_value(value), {{".0 ", " "}}));
    }
    const Duration step = select_time_step(summary_.get_duration());
    for (Duration time{}; time <= summary_.get_duration(); time += step) {
      svg += fmt::format(R"(<path class="grid" d="M{:.1f} {}v5"/>)", get_x(time), kBottom);
      svg += render_text(get_x(time), kBottom + 2 * kLabelMargin, "middle",
                         format_time_label(time, step));
    }
    return svg;
  }

  std::string render_phases() const {
    std::string svg;
    for (const JobPhase& phase : summary_.phases) {
      const double x = get_x(phase.start);
      const double width = get_x(phase.end) - x;
      const std::string label =
          render_text(x + width / 2, kPhaseBarHeight / 2, "middle", phase.name);
      svg += fmt::format(
          R"(<g class="phase"><title>{}: {}</title><rect x="{:.1f}" width="{:.1f}" height="{}"/>{}</g>)",
          phase.name, format_duration(phase.end - phase.start), x, width, kPhaseBarHeight,
          width >= kMinLabeledPhaseWidth ? label : "");
    }
    return svg;
  }

  /// Draws steps, because a value describes a whole interval.
  std::string render_series(const ChartSeries& series) const {
    std::string path = fmt::format("M{:.1f} {}", get_x(samples_.front().time), kBottom);
    for (size_t index = 0; index < series.values.size(); ++index) {
      path += fmt::format("V{:.1f}H{:.1f}", get_y(series.values[index]),
                          get_x(samples_[index + 1].time));
    }
    return fmt::format(R"(<path class="series color{}" d="{}V{}"/>)", series.color_index, path,
                       kBottom);
  }

  std::string render_tooltips() const {
    std::string svg;
    for (size_t index = 0; index + 1 < samples_.size(); ++index) {
      const Duration start = samples_[index].time;
      std::string text = format_duration(start);
      for (const ChartSeries& series : chart_.series) {
        text += fmt::format("\n{}: {}", series.label, format_value(series.values[index]));
      }
      svg += fmt::format(
          R"(<path class="interval" d="M{0:.1f} {1}H{2:.1f}V{3}H{0:.1f}"><title>{4}</title></path>)",
          get_x(start), kTop, get_x(samples_[index + 1].time), kBottom, text);
    }
    return svg;
  }

  /// Numbers the markers as the page's list of events does. Where they overlap, faults are on top.
  std::string render_events() const {
    constexpr double kMarkerY = kTop - kMarkerRadius;
    std::string recoveries;
    std::string faults;
    size_t number = 0;
    for (const TimelineEvent& event : summary_.timeline.get_events()) {
      const double x = get_x(event.time);
      (event.is_recovery() ? recoveries : faults) +=
          fmt::format(R"(<g class="marker {0}"><title>{1}: {2}</title><path d="M{3:.1f} {4}V{5}"/>)"
                      R"(<circle cx="{3:.1f}" cy="{4}" r="{6}"/>{7}</g>)",
                      event.is_recovery() ? "success" : "failure", format_duration(event.time),
                      escape_html(describe_event(event)), x, kMarkerY, kBottom, kMarkerRadius,
                      render_text(x, kMarkerY, "middle", fmt::to_string(++number)));
    }
    return recoveries + faults;
  }

  const TimeChart& chart_;
  const JobSummary& summary_;
  const std::vector<TimelineSample>& samples_;
  double value_step_ = 0;
  int value_step_count_ = 0;
};

}  // namespace

std::string escape_html(std::string_view text) {
  return absl::StrReplaceAll(
      {text.data(), text.size()},
      {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&#39;"}});
}

std::string render_time_chart(TimeChart chart, const JobSummary& summary) {
  std::erase_if(chart.series, [](const ChartSeries& series) {
    return std::ranges::all_of(series.values, [](double value) { return value == 0; });
  });
  return ChartRenderer(chart, summary).render_section();
}

}  // namespace mayfly
