#include "client/library/warm_up.h"

#include <cstdlib>
#include <string_view>

namespace mayfly::client {
namespace {

enum class Mode : uint8_t { kNever, kAfterWarmUp, kAlways };

constinit Mode mode = Mode::kNever;

[[gnu::constructor]] void read_mode() {
  const char* const variable = std::getenv("MAYFLY_FAST_PATHS");
  const std::string_view name = variable != nullptr ? variable : "";
  if (name != "never") mode = name == "always" ? Mode::kAlways : Mode::kAfterWarmUp;
}

}  // namespace

bool WarmUp::admit_call(bool is_costly) {
  if (mode != Mode::kAfterWarmUp) return mode == Mode::kAlways;
  if (is_costly || counted_call_count_ >= call_count_) return true;
  ++counted_call_count_;
  return false;
}

}  // namespace mayfly::client
