#pragma once

#include "staging/transfer/messages.h"

namespace mayfly::staging {

/// Returns the start of a transfer's progress lines, such as `stage-out "/results"`.
std::string make_transfer_label(const Transfer& transfer, bool is_dry_run);

/// Shows the lines with which a transfer ends.
void show_totals(ProgressRenderer& renderer, const Totals& totals, bool is_dry_run, TimePoint now);

}  // namespace mayfly::staging
