#pragma once

#include <absl/container/flat_hash_set.h>

#include "staging/archive/temporary_name.h"
#include "staging/report/report_format.h"
#include "staging/transfer/paths.h"

namespace mayfly {

/// Holds 128-bit hashes, because a report may have millions of long paths.
class PathSet {
 public:
  /// Returns whether the path of `line` is new.
  bool add_path(const ReportLine& line) {
    return hashes_.insert(hash_path(join_path(line.archive_directory, line.record.path))).second;
  }

  bool contains_path(const std::string& path) const { return hashes_.contains(hash_path(path)); }

 private:
  static std::pair<uint64_t, uint64_t> hash_path(const std::string& path) {
    return {staging::hash_name(path, 1), staging::hash_name(path, 2)};
  }

  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> hashes_;
};

}  // namespace mayfly
