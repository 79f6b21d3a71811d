#pragma once

#include <cstdio>
#include <string>

#include "base/result.h"

namespace mayfly {

/// Reads every file of the report from the archive, in parallel, and compares size and checksum.
/// Prints progress, each bad file and a summary to `output`. Fails if a file differs, the report
/// records a failure or a line is malformed; the caller prints the error.
Status verify_report(const std::string& report_path, std::FILE* output = stderr);

}  // namespace mayfly
