#pragma once

#include <string>
#include <vector>

namespace mayfly {

/// Returns the absolute paths of the job's logs on this host: the files that are the standard
/// output or error of this process or of an ancestor, such as the batch script, and those that the
/// later programs of their pipelines write, such as `tee`. It makes no call on these paths, which
/// may also name devices.
std::vector<std::string> list_log_files();

/// Returns those of `list_log_files` that are the standard output or error of this process.
std::vector<std::string> list_own_log_files();

}  // namespace mayfly
