#pragma once

#include <cstdint>

namespace mayfly {

/// See mount_updates.h.
enum class MountAction : uint8_t {
  kWriteBack,    ///< Store the pages whose writeback `munmap` has only queued.
  kRevalidate,   ///< Bring the kernel's size and pages up to date.
  kFindReaders,  ///< Change nothing, but fail with EBUSY if a mount has a readable descriptor.
  kRaiseSize,    ///< As `kRevalidate`, if the kernel's size is too low for a readable descriptor.
};

}  // namespace mayfly
