#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "staging/path_filter.h"

namespace mayfly {

enum class Direction : uint8_t { kStageIn, kStageOut };

/// A request to copy the contents of one directory into another, which is created if necessary.
struct Transfer {
  Direction direction = Direction::kStageIn;
  std::string archive_directory;
  std::string store_path;  ///< Relative to the store's root, with or without a leading slash.
  PathFilter filter;
  bool computes_sha256 = false;  ///< For stage-out only.
  /// The archive directory with the background copies of a stage-out, which removes it; or empty.
  std::string precopy_directory;

  bool is_valid() const { return direction <= Direction::kStageOut; }
};

/// The files that describe the outcome of transfers. An empty path stands for no file.
struct ReportPaths {
  std::string report;
  std::string checksum_list;  ///< In the format of `sha256sum`.
};

/// What the daemons do if the process that owns the store disappears.
struct StageOutPlan {
  std::vector<Transfer> transfers;
  ReportPaths report_paths;
  int64_t end_time_ns =
      0;  ///< When the scheduler ends the job, since the Unix epoch; 0 if unknown.
};

}  // namespace mayfly
