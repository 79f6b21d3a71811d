#pragma once

// The steps that several writing operations share.

#include "frontend/s3/call.h"

namespace mayfly::s3 {

inline constexpr std::string_view kCopySourceHeader = "x-amz-copy-source";

/// Creates the directories of the request's key, and returns a writer for it.
Task<Result<ObjectWriter>> begin_object(Call& call);

/// Fails with ServiceUnavailable unless the request's key leads to `expected`. Nothing keeps a
/// directory from being moved during a write, so a write succeeds only if this does after it.
Task<Status> check_key_entry(Call& call, const EntryName& expected);

/// Returns the `EntryCondition::directory_path` of the request's key.
std::vector<std::string> get_directory_path(const Call& call);

/// Publishes the result of `begin_object` under the request's conditions.
Task<Status> finish_object(Call& call, ObjectWriter& writer, const ObjectMetadata& metadata);

/// Opens the object that `kCopySourceHeader` names, if the request's conditions on it hold.
Task<Result<ObjectReader>> open_copy_source(Call& call);

/// Copies what remains of `reader`, and returns its ETag and checksum.
Task<Result<ObjectMetadata>> copy_contents(ObjectReader& reader, ObjectWriter& writer,
                                           std::optional<Algorithm> algorithm);

/// These return the ETag and the checksum as headers or as elements.
Response make_put_response(const ObjectMetadata& metadata);
XmlBuilder format_digests(const ObjectMetadata& metadata);
Response make_copy_response(Call& call, std::string_view root_name, const ObjectMetadata& metadata);

}  // namespace mayfly::s3
