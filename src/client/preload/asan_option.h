#pragma once

namespace mayfly::preload {

/// Lets a program start whose AddressSanitizer runtime is loaded after the preload library. The
/// check is for libraries that replace `malloc`, which this one does not.
inline constexpr const char* kAsanLinkOrderOption = "verify_asan_link_order=0";

}  // namespace mayfly::preload
