#pragma once

// Publishes the object of a multipart upload at most once, whichever nodes try it and fail.
//
// A completion assembles a candidate under a unique name in the upload's directory, and publishes
// it by a rename. Before that it creates the next free claim: a symbolic link `claim-N` that names
// the candidate. It passes an existing claim only after it has withdrawn that claim's candidate, by
// a rename to `withdrawn-N`. Only one rename of a candidate can succeed, so one that has neither
// name while the upload is open has been published.

#include "frontend/s3/call.h"
#include "frontend/s3/uploads.h"

namespace mayfly::s3 {

/// Returns a new name for a candidate.
EntryName make_candidate_entry(Context& context, const Upload& upload);

/// Moves `candidate` to the request's key, under the request's conditions. Fails with NoSuchUpload
/// if the upload has been published or closed, and with EAGAIN if a new candidate may succeed.
Task<Status> publish_candidate(Call& call, const Upload& upload, const EntryName& candidate);

}  // namespace mayfly::s3
