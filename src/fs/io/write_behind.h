#pragma once

#include <memory>

#include "fs/api/file_system.h"

namespace mayfly {

/// Returns a view of `file_system` whose `write_file` succeeds once it has copied the bytes, of
/// which it holds at most `memory_bytes`. Every other operation on a file first waits for them to
/// be stored. `flush_file`, `close_file` and later writes report a failure.
std::unique_ptr<FileSystem> create_write_behind_file_system(Executor& executor,
                                                            FileSystem& file_system,
                                                            uint64_t memory_bytes);

}  // namespace mayfly
