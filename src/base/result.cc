#include "base/result.h"

#include <system_error>

namespace mayfly {
namespace {

std::string describe_code(int code) {
  switch (code) {
    case kOutcomeUnknown:
      return "No reply from the node";
    case kNotServing:
      return "The node does not serve the shard";
    case kSpacePending:
      return "No space on the node until a migration ends";
    case kLeaseEnded:
      return "The node's lease has ended";
    case kConflict:
      return "Conflict with a concurrent operation";
    default:
      return std::generic_category().message(code);
  }
}

}  // namespace

std::string Error::to_string() const { return message.empty() ? describe_code(code) : message; }

Error make_system_error(int code, std::string_view context) {
  return make_error(code, "{}: {}", context, describe_code(code));
}

}  // namespace mayfly
