#pragma once

#include "client/protocol/protocol.h"
#include "frontend/ipc/context.h"

namespace mayfly::ipc {

/// Serves `Operation::kResolvePath`, with the arguments of `handle_request`.
Task<Reply> serve_resolve_path(const Context& context, Request request,
                               std::span<std::byte> buffer);

}  // namespace mayfly::ipc
