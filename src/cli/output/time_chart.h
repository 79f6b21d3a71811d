#pragma once

#include "cli/output/job_summary.h"

namespace mayfly {

/// Makes `text` safe as the content of an element or of a quoted attribute.
std::string escape_html(std::string_view text);

struct ChartSeries {
  std::string_view label;
  size_t color_index = 0;      ///< Selects the page's CSS class `colorN`.
  std::vector<double> values;  ///< In bytes; one for each interval between two samples.
};

struct TimeChart {
  std::string_view title;
  std::string_view unit_suffix;  ///< Follows a size, such as "/s".
  std::vector<ChartSeries> series;
};

/// Returns an HTML section with a legend and an SVG image that marks the phases and events of
/// `summary`. Omits series that are 0 throughout. It needs the style sheet of summary_page.cc.
std::string render_time_chart(TimeChart chart, const JobSummary& summary);

}  // namespace mayfly
