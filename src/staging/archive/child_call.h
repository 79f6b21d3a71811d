#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "base/result.h"

namespace mayfly {

/// Calls `function`, which writes the file `path`, in a child process and waits for it. A thread in
/// an uninterruptible system call would keep this process from exiting; a child does not. It gets
/// SIGKILL when the calling thread ends, and of the open files it has only the unlinked ones.
/// If `path` is a stream such as /dev/stdout, `function` runs in this process.
Status call_in_child_process(const std::string& path, const std::function<Status()>& function);

/// Returns a counter that this process shares with its future children.
std::shared_ptr<std::atomic<uint64_t>> create_shared_counter();

}  // namespace mayfly
