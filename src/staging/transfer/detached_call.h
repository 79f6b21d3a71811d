#pragma once

#include <future>
#include <thread>

#include "base/result.h"
#include "base/units.h"

namespace mayfly {

/// Calls `function`, which may hang in a file system, on a thread that nothing joins. `function`
/// must own everything that it uses. Destroying the result does not wait. While the user's process
/// limit allows no thread, the call blocks instead.
template <typename Function>
std::future<Status> start_detached_call(Function function) {
  const auto task = std::make_shared<std::packaged_task<Status()>>(std::move(function));
  std::future<Status> result = task->get_future();
  try {
    std::thread([task] { (*task)(); }).detach();
  } catch (const std::system_error&) {
    (*task)();
  }
  return result;
}

/// As `start_detached_call`, and waits. Fails with ETIMEDOUT, naming `path`, after `timeout`.
template <typename Function>
Status call_with_timeout(Function function, Duration timeout, std::string_view path) {
  std::future<Status> result = start_detached_call(std::move(function));
  if (result.wait_for(timeout) == std::future_status::ready) return result.get();
  return make_error(ETIMEDOUT, "the file system of {:?} did not respond for {} s", path,
                    timeout / 1s);
}

}  // namespace mayfly
