#pragma once

// The environment variables through which a preloaded srun reaches launcher/srun_wrapper.h.

namespace mayfly::preload {

/// The path of `mayfly`, which is the wrapper if its name is `srun`.
inline constexpr const char* kSrunWrapperVariable = "MAYFLY_SRUN_WRAPPER";
/// The path of the real srun that has called the wrapper.
inline constexpr const char* kSrunProgramVariable = "MAYFLY_SRUN_PROGRAM";
/// Is set for the srun that the wrapper calls.
inline constexpr const char* kSrunCheckedVariable = "MAYFLY_SRUN_CHECKED";

}  // namespace mayfly::preload
