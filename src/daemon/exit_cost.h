#pragma once

// The configurations in which the kernel is slow to free what a data process holds. Slurm drains a
// node whose step outlives SIGKILL by UnkillableStepTimeout. See journal/teardown-time.md.

#include "base/file_descriptor.h"

namespace mayfly {

/// Returns whether MADV_HUGEPAGE has an effect in this process and its children.
bool has_transparent_huge_pages();

/// Returns whether `file` is on ext4 with `discard` and without a journal. Its last close then
/// waits until the device has discarded every extent.
bool has_synchronous_discard(const FileDescriptor& file);

}  // namespace mayfly
