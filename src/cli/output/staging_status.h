#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/output/store_status.h"

namespace mayfly {

/// The progress of one running transfer.
struct TransferStatus {
  std::string_view kind;   ///< A literal.
  std::string store_path;  ///< Empty for the overlapped stage-ins, which are counted together.
  uint64_t copied_bytes = 0;
  double bytes_per_second = 0;
  std::optional<double> remaining_seconds;
  std::string description;
};

std::vector<TransferStatus> list_transfers(const StoreStatus& status);

/// Returns the lines for the running transfers and for `status.backlog`, which may be none.
std::string format_staging_lines(const StoreStatus& status);

}  // namespace mayfly
