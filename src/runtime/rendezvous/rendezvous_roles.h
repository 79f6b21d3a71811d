#pragma once

#include "runtime/rendezvous/rendezvous.h"

namespace mayfly {

/// The two implementations behind `Rendezvous::create`: for rank 0, and for every other rank.
Result<std::unique_ptr<Rendezvous>> create_rendezvous_server(const RendezvousOptions& options,
                                                             const Secret& secret,
                                                             FileDescriptor listener);
std::unique_ptr<Rendezvous> create_rendezvous_client(const RendezvousOptions& options,
                                                     const Secret& secret);

}  // namespace mayfly
