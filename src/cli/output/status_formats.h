#pragma once

// A store's status for programs. See docs/operation.md.

#include "cli/output/store_status.h"

namespace mayfly {

/// Returns one line.
std::string format_status_json(const StoreStatus& status);

/// Returns Prometheus's text exposition format, version 0.0.4.
std::string format_metrics(const StoreStatus& status);

}  // namespace mayfly
