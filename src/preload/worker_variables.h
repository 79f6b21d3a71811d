#pragma once

namespace mayfly::preload {

/// `mayfly run` sets it if a host of the job may have neither a mount nor a blocked mount path. Its
/// value is NAME=VALUE of the variable that identifies the batch job, or empty outside one. Its
/// prefix makes mpirun pass it on without -x.
inline constexpr const char* kPartialStoreVariable = "OMPI_MAYFLY_PARTIAL_STORE";

}  // namespace mayfly::preload
