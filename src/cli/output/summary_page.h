#pragma once

#include "cli/output/job_summary.h"

namespace mayfly {

/// Returns an HTML page that has no script and loads nothing.
std::string format_summary_page(const JobSummary& summary);

}  // namespace mayfly
