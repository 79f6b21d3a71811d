#pragma once

// The completion and the abort of the multipart upload that a request names. Any number of them may
// run at once, on any nodes, and may fail at any step.

#include "frontend/s3/call.h"

namespace mayfly::s3 {

/// Publishes the parts that `call.document` lists, and removes the upload. A repetition with the
/// same parts publishes nothing, and succeeds while the key has the upload's object.
Task<Result<ObjectMetadata>> complete_upload(Call& call);

/// Removes the upload. Fails with NoSuchUpload if the key has the upload's object.
Task<Status> abort_upload(Call& call);

}  // namespace mayfly::s3
