#pragma once

#include <sys/types.h>

#include <atomic>
#include <optional>

#include "base/file_descriptor.h"
#include "client/library/mutex.h"

namespace mayfly::client {

/// The inode that a descriptor refers to.
struct InodeIdentity {
  dev_t device = 0;
  ino_t inode = 0;
  mode_t type = 0;  ///< The S_IFMT bits.

  friend bool operator==(const InodeIdentity&, const InodeIdentity&) = default;
};

/// Has the arguments of `fstatat`, but does not refresh the attributes.
std::optional<InodeIdentity> identify_path(int directory, const char* path, int flags);

/// Sends no FUSE request. AT_FDCWD names the working directory.
std::optional<InodeIdentity> identify_descriptor(int descriptor);

/// A descriptor that the library keeps in the application's descriptor table for the life of the
/// process. The preload library hides these from `close` and `dup2`. Without it the application
/// can close one and reuse its number, so every use checks the inode first.
class PrivateDescriptor {
 public:
  /// Returns null if too many exist. `descriptor` gets another number.
  static PrivateDescriptor* create(FileDescriptor descriptor);

  /// Returns the lowest number of a private descriptor from `minimum` on. Needs no `CallScope`.
  static std::optional<int> find_next(int minimum);
  static bool is_private(int descriptor) { return find_next(descriptor) == descriptor; }

  /// Moves the private descriptor, if any, that has the number `descriptor`, which the caller then
  /// replaces. Returns false if no other number is free.
  static bool release_number(int descriptor);

  /// Closes all of them, in the child of a fork.
  static void close_inherited();

  /// Makes this refer to the file of `descriptor`. Returns false if no number is free.
  bool replace_file(FileDescriptor descriptor);

  /// Returns `function(number)`, where the number is -1 if the application has closed it.
  template <typename Function>
  auto use_number(Function function) {
    const std::shared_lock lock(mutex_);
    return function(get_verified_number());
  }

  /// For calls that are harmless on any other file. Needs no `CallScope`.
  int get_unverified_number() const { return number_; }
  dev_t get_device() const { return identity_.device; }

 private:
  int get_verified_number();

  SharedMutex mutex_;  ///< Keeps the number from changing during a use.
  std::atomic<int> number_ = 0;
  InodeIdentity identity_;
};

}  // namespace mayfly::client
