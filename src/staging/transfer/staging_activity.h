#pragma once

// What `mayfly status` shows of staging. Collecting it sends no request.

#include <optional>
#include <string>
#include <vector>

#include "staging/transfer/progress.h"

namespace mayfly {

/// A transfer that a node coordinates.
struct TransferActivity {
  bool is_stage_in = false;
  bool is_background_pass = false;
  std::string store_path;
  Progress progress;
  int64_t elapsed_ns = 0;
};

/// An unfinished overlapped stage-in, as a node has last described it to `mayfly run`.
struct ImportActivity {
  uint64_t listed_bytes = 0;
  bool is_listing = false;  ///< `listed_bytes` may still grow.
  int64_t elapsed_ns = 0;   ///< Since the daemon's start, which the stage-in follows at once.
};

struct StagingActivity {
  std::vector<TransferActivity> transfers;
  std::optional<ImportActivity> imports;
};

}  // namespace mayfly
