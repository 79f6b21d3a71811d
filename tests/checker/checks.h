#pragma once

// The checks of a recorded history. Each returns an error that describes its first violation.

#include "base/result.h"
#include "checker/file_history.h"
#include "checker/history.h"

namespace mayfly::checker {

/// Runs all of the checks below.
Status check_history(const History& history);

/// Every EIO, ENOSPC and EROFS has a cause, and an open handle returns no other error.
Status check_errors(const History& history);

/// Returns whether lost data, a lost lock, or a fault that outlasted the I/O timeout explains an
/// EIO.
bool is_io_error_justified(const History& history, const Operation& operation);

/// Operations on entries are linearizable and take effect once. A listing shows for each name a
/// state that the name had during the listing. Only a file without a name is reported as gone,
/// and a link count is the number of names.
Status check_namespace(const History& history);

/// A change of an entry advances the times of its directory: at once on its node, and elsewhere
/// after 1 s without faults. An mtime that was set after the last change stays.
Status check_directory_times(const History& history);

/// A symlink has the target that it was created with.
Status check_symlinks(const History& history);

/// Every byte read is from a write, or a hole, that no completed operation had replaced when the
/// read started.
Status check_contents(const FileHistory& file);

/// Every hole that a read returns was made by a write, allocation or truncate beyond it, or was
/// left by a write or append that failed or whose node was evicted.
Status check_holes(const FileHistory& file);

/// No write lies between two equal results of `collect_attributes` without unsynced writes, and a
/// writer is lost only if some modification was not synced.
Status check_syncs(const FileHistory& file);

/// Every size, whether from attributes, a read or an append, covers the writes that must be visible
/// to its observer, and is explained by a write or a truncate.
Status check_sizes(const FileHistory& file);

/// Another node's write changes the version for an observer that must see unflushed writes.
Status check_versions(const FileHistory& file);

/// Acknowledged appends overlap only if a truncate may lie between them.
Status check_appends(const FileHistory& file);

/// Conflicting locks exclude each other until the holder is known to be dead or its grace period
/// has ended. After that, its session's opens, I/O and mutations fail in every file. A request is
/// refused only while a conflicting lock may be held and cannot be revoked.
Status check_locks(const FileHistory& file);

/// Returns whether the handle or the session of `operation` may have had a lock that an eviction,
/// together with a conflicting request after the grace period or the freeing of its file, has
/// ended.
bool may_be_fenced(const History& history, const Operation& operation);

/// Returns whether the file of `opener` had certainly lost its only name before epoch `epoch`.
bool was_unnamed_before(const History& history, const Operation& opener, Epoch epoch);

/// Every mode is from a chmod that no completed chmod had replaced.
Status check_modes(const FileHistory& file);

}  // namespace mayfly::checker
