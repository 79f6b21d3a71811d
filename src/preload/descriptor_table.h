#pragma once

// Maps the process's descriptors to the store files that they have open. Functions need a
// `CallScope` and are thread-safe, unless they say otherwise.

#include "client/file.h"

namespace mayfly::preload {

/// An open file description, which duplicated descriptors share.
struct Description {
  /// Held shared for I/O. Held exclusively to change a member, or the set of its descriptors.
  client::SharedMutex mutex;
  /// See placeholders.h. Otherwise the descriptors are *real*: they belong to the mount.
  std::atomic<bool> is_placeholder = false;
  client::File file;
  client::InodeIdentity identity;  ///< What the kernel reports for its descriptors.

  // For a placeholder only.
  int64_t offset = 0;
  int directory = 0;                ///< The arguments of `openat`.
  std::array<char, 256> path = {};  ///< Empty if it was longer.
};

struct DescriptionReleaser {
  void operator()(Description* description) const;
};

/// The last reference closes the file. Each entry of the table is a reference too.
using DescriptionRef = std::unique_ptr<Description, DescriptionReleaser>;

/// Higher descriptors are left to the kernel.
inline constexpr int kMaxDescriptorCount = 65536;

/// Returns a new description, or null if too many exist.
DescriptionRef create_description();

/// Needs no scope and takes no lock, so that calls on other descriptors stay cheap.
bool is_tracked(int descriptor);

/// Returns a number above every tracked descriptor. Needs no scope.
int get_descriptor_limit();

/// Returns null if `descriptor` is not tracked.
DescriptionRef find_description(int descriptor);

/// Returns whether the entry of `descriptor` is `description`, which the caller has locked. A
/// direct system call can close a descriptor unnoticed, so this also asks the kernel.
bool is_descriptor_of(int descriptor, const Description& description);

/// Sets the entry of `descriptor`, or clears it for null. Returns its earlier value.
DescriptionRef exchange_description(int descriptor, Description* description);

bool has_descriptors(const Description& description);

/// Forgets all descriptions without closing them, in the child of a fork.
void reset_descriptor_table();

}  // namespace mayfly::preload
