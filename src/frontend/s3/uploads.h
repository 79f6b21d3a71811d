#pragma once

// A multipart upload is a directory of `kHiddenDirectory` that is named after its bucket and its
// id. The directory's annotation describes the upload, and each part is a file in it. So uploads
// are replicated like all files, and any node can continue them.

#include "frontend/s3/context.h"
#include "frontend/s3/key_tree.h"

namespace mayfly::s3 {

inline constexpr uint32_t kMaxPartNumber = 10'000;

/// What CreateMultipartUpload has specified.
struct UploadSettings {
  std::string key;
  HeaderList headers;
  std::optional<Algorithm> algorithm;
  bool is_composite = false;  ///< The object's checksum covers those of the parts, not the data.
};

struct Upload {
  std::string id;
  FileId bucket;
  Attributes directory;
  UploadSettings settings;
  int64_t start_time_ns = 0;

  EntryName get_part_entry(uint32_t number) const;

  /// Returns whether the removal of the upload has begun. Until then no entry is unlinked.
  bool is_closed() const;
};

/// Fails with InvalidArgument unless `text` is a number from 1 to `kMaxPartNumber`.
Result<uint32_t> parse_part_number(std::string_view text);

Error make_missing_upload_error(std::string_view id);

/// Returns the upload's id. Ids are in the order of their creation.
Task<Result<std::string>> create_upload(Context& context, FileId bucket,
                                        const UploadSettings& settings);

/// Fails with NoSuchUpload unless the parameter uploadId names an upload of the target's key.
Task<Result<Upload>> find_upload(FileSystem& file_system, FileId bucket, const Target& target);

/// As `find_upload`, but also fails for a closed upload.
Task<Result<Upload>> find_open_upload(FileSystem& file_system, FileId bucket, const Target& target);

/// Calls `visitor` for each upload of `bucket`, in no particular order.
Task<Status> visit_uploads(FileSystem& file_system, FileId bucket,
                           std::function<void(Upload)> visitor);

/// These also free the parts. No completion takes effect after they have succeeded.
Task<Status> remove_upload(FileSystem& file_system, const Upload& upload);
Task<Status> remove_all_uploads(FileSystem& file_system, FileId bucket);

}  // namespace mayfly::s3
