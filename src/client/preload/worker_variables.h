#pragma once

// The variables with which `mayfly run` has the preload library check that a worker's host has the
// mount. Their prefix makes mpirun pass them on without -x.

namespace mayfly::preload {

/// The mount path. Nothing is checked without it.
inline constexpr const char* kCheckedRootVariable = "OMPI_MAYFLY_CHECKED_ROOT";
/// NAME=VALUE of the variable that identifies the batch job, or empty outside one.
inline constexpr const char* kCheckedJobVariable = "OMPI_MAYFLY_CHECKED_JOB";
/// The host of `mayfly run`, which is exempt: processes there may outlive the store.
inline constexpr const char* kLaunchingHostVariable = "OMPI_MAYFLY_LAUNCHING_HOST";

}  // namespace mayfly::preload
