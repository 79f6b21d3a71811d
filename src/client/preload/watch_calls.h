#pragma once

namespace mayfly::preload {

/// Precedes a watch of `path`. If that is in a store, its node makes all later writes through the
/// kernel, which raises their events. Needs no `CallScope`, and keeps errno.
void announce_watch(int directory, const char* path);

}  // namespace mayfly::preload
