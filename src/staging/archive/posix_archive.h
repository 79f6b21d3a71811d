#pragma once

#include "staging/archive/archive.h"

namespace mayfly {

/// Returns the archive that consists of this process's mounted file systems.
Archive& get_posix_archive();

}  // namespace mayfly
