#pragma once

// To a rank 0 that has rebooted, a store whose other nodes are cut off looks like a first start
// with missing ranks, and with --min-nodes it would form a second store. So a rank 0 that is
// started by hand excludes ranks only after it has removed the user's --first-start-file. A reboot
// can erase that file, but cannot create it.

#include <filesystem>

#include "base/result.h"

namespace mayfly {

/// Removes `path` durably. Success proves that no store has been formed since its creation.
Status consume_first_start_file(const std::filesystem::path& path);

}  // namespace mayfly
