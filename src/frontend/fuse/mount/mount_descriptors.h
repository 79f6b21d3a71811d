#pragma once

#include "base/file_descriptor.h"

namespace mayfly {

/// Two open files of /dev/fuse for one connection.
///
/// A thread that sends a notification may wait for a READ, immune to SIGKILL, and keep its
/// descriptors open. It has only `clone`, so the daemon's death closes `device`, which fails the
/// requests that the daemon has read. `MountWatchdog` fails the others.
struct FuseConnection {
  FileDescriptor device;
  FileDescriptor clone;
};

/// What the daemon needs to serve a `Mount`.
struct MountDescriptors {
  FuseConnection main;
  FuseConnection read;       ///< Is empty without a read mount, and so is `read_root`.
  FileDescriptor read_root;  ///< O_PATH.
  /// Every descriptor table that has a `FuseConnection::clone` keeps it open until it exits.
  int notifier_pipe = -1;
};

}  // namespace mayfly
