#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace mayfly {

enum class Direction : uint8_t { kStageIn, kStageOut };

/// A request to copy the contents of one directory into another, which is created if necessary.
struct Transfer {
  Direction direction = Direction::kStageIn;
  std::string archive_directory;
  std::string store_path;  ///< Relative to the store's root, with or without a leading slash.

  bool is_valid() const { return direction <= Direction::kStageOut; }
};

/// What the daemons do if the process that owns the store disappears.
struct StageOutPlan {
  std::vector<Transfer> transfers;
  std::string report_path;  ///< Empty for no report.
};

}  // namespace mayfly
