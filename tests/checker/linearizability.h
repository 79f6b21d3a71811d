#pragma once

#include <span>

#include "base/result.h"
#include "checker/history.h"

namespace mayfly::checker {

/// Checks that `operations` have an order that `NamespaceModel` accepts, in which each determinate
/// one takes effect once between its start and its end, and each indeterminate one at most once
/// after its start. The error names the first operation that no order explains.
Status check_linearizability(std::span<const Operation> operations);

}  // namespace mayfly::checker
