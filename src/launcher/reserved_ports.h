#pragma once

#include <sys/types.h>

#include <vector>

#include "base/file_descriptor.h"
#include "runtime/tcp/address.h"

namespace mayfly {

/// Returns the TCP ports at which the members of `process_group` listen, as wildcard addresses.
std::vector<Address> find_listening_addresses(pid_t process_group);

/// Keeps other programs from the ports of an srun that has ended before its step. Slurm still sends
/// the step's messages there, and another job's srun would take the end of the step for its own.
class ReservedPorts {
 public:
  /// Skips the addresses that are in use.
  explicit ReservedPorts(const std::vector<Address>& addresses = {});

  /// Closes the waiting connections, so that their senders do not wait. Does not block.
  void close_connections() const;

 private:
  std::vector<FileDescriptor> listeners_;
};

}  // namespace mayfly
