#pragma once

#include "client/protocol/protocol.h"
#include "frontend/ipc/context.h"

namespace mayfly::ipc {

/// Serves `Operation::kWrite`. The arguments are those of `handle_request`.
Task<Reply> serve_write(const Context& context, Request request, std::span<std::byte> buffer,
                        ChainedWrite* link);

}  // namespace mayfly::ipc
