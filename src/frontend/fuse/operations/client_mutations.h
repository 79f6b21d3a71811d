#pragma once

#include <sys/types.h>

#include "fs/api/file_system.h"

namespace mayfly {

/// A write of a process to a descriptor that it has opened on the mount.
struct ClientWrite {
  pid_t process = 0;  ///< 0 outside the daemon's PID namespace.
  FileId file;
  FileHandle handle;   ///< 0 names the only writable handle that `process` has opened.
  uint32_t epoch = 0;  ///< The handle's, as far as the client knows.
  uint64_t offset = 0;
  std::span<const std::byte> bytes;
  ChainedWrite* link = nullptr;  ///< Of a piece of a long write. It is finished once it is stored.
};

struct ClientWriteResult {
  enum class Outcome : uint8_t { kStored, kRefused, kOutdatedEpoch, kAmbiguousHandle };

  Outcome outcome = Outcome::kRefused;
  FileHandle handle;
  uint32_t epoch = 0;
};

/// The changes that bypass the kernel. Methods run on the executor.
class ClientMutations {
 public:
  virtual ~ClientMutations() = default;

  virtual Task<Result<ClientWriteResult>> write_bytes(ClientWrite write) = 0;
};

}  // namespace mayfly
