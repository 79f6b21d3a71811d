#include "client/preload/asan_option.h"

#include "client/preload/interpose.h"

namespace mayfly::preload {

/// AddressSanitizer's shared runtime otherwise exits because another library precedes it.
MAYFLY_EXPORT(const char*, __asan_default_options, void) { return kAsanLinkOrderOption; }

}  // namespace mayfly::preload
