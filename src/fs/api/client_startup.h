#pragma once

#include "fs/api/client.h"

namespace mayfly {

/// Serves other nodes' calls to `client`, and registers its open files again whenever it rejoins.
void start_client(Client& client);

}  // namespace mayfly
