#pragma once

#include "client/protocol/protocol.h"
#include "frontend/ipc/context.h"
#include "frontend/ipc/read_loan.h"

namespace mayfly::ipc {

/// Runs on the executor. `request` may hold any values. `buffer` reaches from the request's part to
/// the end of the client's buffer. A `kRead` with `flags` needs `loan`, which has no pages and may
/// have the remainder of the preceding reply.
Task<Reply> handle_request(const Context& context, Request request, std::span<std::byte> buffer,
                           ChainedWrite* link = nullptr, ReadLoan* loan = nullptr);

}  // namespace mayfly::ipc
