#pragma once

#include <optional>
#include <type_traits>

#include "base/executor.h"

namespace mayfly {

/// Runs functions that may block, such as archive calls and checksums, outside the executor.
class BlockingRunner {
 public:
  virtual ~BlockingRunner() = default;

  /// Suspends the calling task until `function` has returned. It must touch no protocol state.
  virtual Task<> run_callback(Callback function) = 0;

  /// As `run_callback`, and yields the result of `function`.
  template <typename Function>
  Task<std::invoke_result_t<Function>> run_function(Function function) {
    std::optional<std::invoke_result_t<Function>> result;
    co_await run_callback([&] { result.emplace(function()); });
    co_return std::move(*result);
  }
};

}  // namespace mayfly
