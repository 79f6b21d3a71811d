#pragma once

// The parts that CompleteMultipartUpload names, and the digests of their concatenation.

#include "frontend/s3/uploads.h"

namespace mayfly::s3 {

struct Part {
  uint32_t number = 0;
  uint64_t size = 0;
  std::string etag;
  std::optional<Checksum> checksum;
};

/// Returns the stored parts that the <Part> `records` name. Fails unless they ascend, have the
/// stated ETags and checksums, and, apart from the last, have the minimum size.
Task<Result<std::vector<Part>>> find_parts(FileSystem& file_system, const Upload& upload,
                                           std::vector<FieldMap> records);

/// Returns the ETag of the object that the <Part> `records` describe.
std::string combine_etags(const std::vector<FieldMap>& records);

/// Returns the metadata of the object that `parts` form, without its ETag, and checks it against
/// the size and the checksum that `headers` state.
Result<ObjectMetadata> combine_parts(const Upload& upload, const std::vector<Part>& parts,
                                     const FieldMap& headers);

}  // namespace mayfly::s3
