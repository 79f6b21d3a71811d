#include "frontend/s3/upload_endings.h"

#include "frontend/s3/key_tree.h"
#include "frontend/s3/part_list.h"
#include "frontend/s3/upload_claims.h"

namespace mayfly::s3 {
namespace {

constexpr int kMaxCandidateCount = 4;

Task<Status> append_part(Call& call, const Upload& upload, const Part& part, ObjectWriter& writer) {
  Result<ObjectReader> reader =
      co_await ObjectReader::open_object(call.context, upload.get_part_entry(part.number));
  if (!reader && reader.get_code() != kNoSuchKey) co_return reader.get_error();
  if (!reader || reader->get_object().metadata.etag != part.etag) {
    co_return make_error(kInvalidPart, "part {} was replaced or removed meanwhile", part.number);
  }
  co_return co_await writer.append_object(*reader, nullptr);
}

/// Copies `parts` into a new file in the upload's directory.
Task<Result<EntryName>> assemble_candidate(Call& call, const Upload& upload,
                                           const std::vector<Part>& parts,
                                           const ObjectMetadata& metadata) {
  EntryName entry = make_candidate_entry(call.context, upload);
  CO_ASSIGN_OR_RETURN(auto writer, co_await ObjectWriter::create_object(call.context, entry));
  for (const Part& part : parts) {
    CO_RETURN_IF_ERROR(co_await append_part(call, upload, part, writer));
  }
  const Status status = co_await writer.publish_object(metadata, {});
  if (status.get_code() == ENOENT) co_return make_missing_upload_error(upload.id);
  CO_RETURN_IF_ERROR(status);
  co_return entry;
}

Task<Result<ObjectMetadata>> publish_parts(Call& call, const Upload& upload,
                                           const std::string& etag) {
  if (upload.is_closed()) co_return make_missing_upload_error(upload.id);
  CO_RETURN_IF_ERROR(parse_write_conditions(call.headers));
  CO_ASSIGN_OR_RETURN(
      const std::vector<Part> parts,
      co_await find_parts(call.context.file_system, upload, std::move(call.document.records)));
  call.document_credit = {};
  Result<ObjectMetadata> metadata;
  co_await RunUnlocked([&] { metadata = combine_parts(upload, parts, call.headers); });
  CO_RETURN_IF_ERROR(metadata);
  metadata->etag = etag;
  for (int count = 0; count < kMaxCandidateCount; ++count) {
    CO_ASSIGN_OR_RETURN(const EntryName candidate,
                        co_await assemble_candidate(call, upload, parts, *metadata));
    const Status status = co_await publish_candidate(call, upload, candidate);
    if (status) co_return metadata;
    if (status.get_code() != EAGAIN) co_return status.get_error();
  }
  co_return make_error(kServiceUnavailable, "upload '{}' is being completed concurrently",
                       upload.id);
}

/// Returns the key's object if the requested upload has made it, and otherwise `error`.
Task<Result<ObjectMetadata>> find_completed_object(Call& call, Error error) {
  Result<Object> object = co_await find_key(call.context.file_system, call.bucket, call.target.key);
  if (!object) co_return object.get_code() == kNoSuchKey ? error : object.get_error();
  const std::string& id = object->metadata.upload_id;
  if (id.empty() || id != call.target.parameters.get_value("uploadId")) co_return error;
  co_return std::move(object->metadata);
}

/// Returns the upload's object, which another request may have made from other parts.
Task<Result<ObjectMetadata>> find_or_publish_object(Call& call, const std::string& etag) {
  FileSystem& file_system = call.context.file_system;
  const Result<Upload> upload = co_await find_upload(file_system, call.bucket, call.target);
  if (!upload && upload.get_code() != kNoSuchUpload) co_return upload.get_error();
  if (!upload) co_return co_await find_completed_object(call, upload.get_error());

  Result<ObjectMetadata> metadata = co_await find_completed_object(call, {kNoSuchKey});
  if (metadata.get_code() == kNoSuchKey) metadata = co_await publish_parts(call, *upload, etag);
  const int code = metadata.get_code();
  if (code == kInvalidPart || code == kPreconditionFailed || code == kNoSuchUpload) {
    metadata = co_await find_completed_object(call, metadata.get_error());
  }
  CO_RETURN_IF_ERROR(metadata);
  CO_RETURN_IF_ERROR(co_await remove_upload(file_system, *upload));
  co_return metadata;
}

}  // namespace

Task<Result<ObjectMetadata>> complete_upload(Call& call) {
  std::string expected_etag;
  co_await RunUnlocked([&] { expected_etag = combine_etags(call.document.records); });
  CO_ASSIGN_OR_RETURN(ObjectMetadata metadata,
                      co_await find_or_publish_object(call, expected_etag));
  if (metadata.etag == expected_etag) co_return metadata;
  co_return make_error(kNoSuchUpload, "upload '{}' was completed with other parts",
                       metadata.upload_id);
}

Task<Status> abort_upload(Call& call) {
  FileSystem& file_system = call.context.file_system;
  CO_ASSIGN_OR_RETURN(const Upload upload,
                      co_await find_upload(file_system, call.bucket, call.target));
  CO_RETURN_IF_ERROR(co_await remove_upload(file_system, upload));
  const Result<ObjectMetadata> object = co_await find_completed_object(call, {kNoSuchKey});
  if (object) co_return make_missing_upload_error(upload.id);
  co_return object.get_code() == kNoSuchKey ? Status() : object.get_error();
}

}  // namespace mayfly::s3
