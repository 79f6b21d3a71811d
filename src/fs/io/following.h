#pragma once

// Following a file that is being written. Data is readable once its write has returned, so a reader
// needs only two things: a size that covers those writes (`SizeSource::kProgress`), and a way to
// tell a hole from the range of a write in flight that a later one has overtaken.

#include "fs/api/client.h"
#include "metadata/protocol/growth_messages.h"

namespace mayfly {

/// Returns whether a `stat` on this node covers other nodes' unflushed writes. It does not if the
/// node has only writable handles: each process of a shared file would have all writers polled.
bool is_following(const FileState& file);

/// Returns whether a range of `file` before `end` that has no data now may belong to a write or an
/// append in flight.
bool may_have_unfilled_range(const Client& client, const FileState& file, uint64_t end);

/// Waits until the writes and appends to `file` that any node has begun have ended.
Task<Status> wait_for_writes(Client& client, FileState& file, RequestScope scope);

Task<Result<ReportProgress::Reply>> serve_report_progress(Client& client, ReportProgress request);

}  // namespace mayfly
