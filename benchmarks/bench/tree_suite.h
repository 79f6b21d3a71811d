#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "bench/workload.h"

namespace mayfly::bench {

/// Each rank writes a tree of `file_count` small files below the new `directory`. It then walks a
/// tree of the next node with `lstat`, and reads the files of a third node.
std::vector<Phase> make_tree_suite(const std::string& directory, uint64_t file_count,
                                   uint64_t seed);

}  // namespace mayfly::bench
