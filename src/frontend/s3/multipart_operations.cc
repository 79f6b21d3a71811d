#include "frontend/s3/operations.h"
#include "frontend/s3/text.h"
#include "frontend/s3/upload_endings.h"
#include "frontend/s3/uploads.h"
#include "frontend/s3/write_steps.h"

namespace mayfly::s3 {
namespace {

Task<Result<Upload>> find_requested_upload(Call& call) {
  return find_open_upload(call.context.file_system, call.bucket, call.target);
}

Result<bool> is_composite_requested(const FieldMap& headers, Algorithm algorithm) {
  const bool allows_composite = algorithm != Algorithm::kCrc64Nvme;
  const std::optional<std::string_view> type = headers.find_value("x-amz-checksum-type");
  if (!type) return allows_composite;
  if (type == "COMPOSITE" && allows_composite) return true;
  if (type == "FULL_OBJECT" && is_crc(algorithm)) return false;
  return make_error(kInvalidRequest, "checksum type '{}' is not available for {}", *type,
                    get_algorithm_name(algorithm));
}

Task<Result<ObjectWriter>> begin_part(Call& call, const Upload& upload) {
  CO_ASSIGN_OR_RETURN(const uint32_t number,
                      parse_part_number(call.target.parameters.get_value("partNumber")));
  co_return co_await ObjectWriter::create_object(call.context, upload.get_part_entry(number));
}

Task<Status> finish_part(const Upload& upload, ObjectWriter& writer,
                         const ObjectMetadata& metadata) {
  const Status status = co_await writer.publish_object(metadata, {});
  co_return status.get_code() == ENOENT ? make_missing_upload_error(upload.id) : status;
}

Status select_copied_range(const FieldMap& headers, ObjectReader& reader) {
  const std::optional<std::string_view> text = headers.find_value("x-amz-copy-source-range");
  if (!text) return {};
  const uint64_t size = reader.get_object().attributes.size;
  ASSIGN_OR_RETURN(const std::optional<ByteRange> range, parse_range(*text, size));
  if (!range || text != fmt::format("bytes={}-{}", range->begin, range->end - 1)) {
    return make_error(kInvalidArgument, "'{}' is not bytes=FIRST-LAST within the source's {} bytes",
                      *text, size);
  }
  reader.select_range(*range);
  return {};
}

}  // namespace

Task<Result<Response>> create_multipart_upload(Call& call) {
  if (call.target.key.ends_with('/')) co_return make_marker_data_error(call.target.key);
  UploadSettings settings{call.target.key};
  CO_ASSIGN_OR_RETURN(settings.headers, select_stored_headers(call.headers));
  CO_ASSIGN_OR_RETURN(settings.algorithm, find_requested_algorithm(call.headers));
  if (settings.algorithm) {
    CO_ASSIGN_OR_RETURN(settings.is_composite,
                        is_composite_requested(call.headers, *settings.algorithm));
  }
  CO_ASSIGN_OR_RETURN(const auto id, co_await create_upload(call.context, call.bucket, settings));
  XmlBuilder result;
  result.add_text("Bucket", call.target.bucket).add_text("Key", call.target.key);
  Response response =
      make_xml_response("InitiateMultipartUploadResult", result.add_text("UploadId", id));
  if (settings.algorithm) {
    response.headers.push_back(
        {"x-amz-checksum-algorithm", std::string(get_algorithm_name(*settings.algorithm))});
    response.headers.push_back(make_checksum_type_header(settings.is_composite));
  }
  co_return response;
}

Task<Result<Response>> upload_part(Call& call) {
  CO_ASSIGN_OR_RETURN(const Upload upload, co_await find_requested_upload(call));
  CO_ASSIGN_OR_RETURN(ObjectWriter writer, co_await begin_part(call, upload));
  CO_ASSIGN_OR_RETURN(const ObjectMetadata metadata,
                      co_await receive_object(call, writer, upload.settings.algorithm));
  CO_RETURN_IF_ERROR(co_await finish_part(upload, writer, metadata));
  co_return make_put_response(metadata);
}

Task<Result<Response>> upload_part_copy(Call& call) {
  CO_ASSIGN_OR_RETURN(const Upload upload, co_await find_requested_upload(call));
  CO_ASSIGN_OR_RETURN(ObjectReader reader, co_await open_copy_source(call));
  CO_RETURN_IF_ERROR(select_copied_range(call.headers, reader));
  CO_ASSIGN_OR_RETURN(ObjectWriter writer, co_await begin_part(call, upload));
  CO_ASSIGN_OR_RETURN(const ObjectMetadata metadata,
                      co_await copy_contents(reader, writer, upload.settings.algorithm));
  CO_RETURN_IF_ERROR(co_await finish_part(upload, writer, metadata));
  co_return make_copy_response(call, "CopyPartResult", metadata);
}

Task<Result<Response>> complete_multipart_upload(Call& call) {
  CO_ASSIGN_OR_RETURN(const ObjectMetadata metadata, co_await complete_upload(call));
  const std::string location =
      fmt::format("http://{}{}", call.headers.get_value("host"), encode_uri_path(call.target.path));
  XmlBuilder result = format_digests(metadata);
  result.add_text("Location", location)
      .add_text("Bucket", call.target.bucket)
      .add_text("Key", call.target.key);
  co_return make_xml_response("CompleteMultipartUploadResult", result);
}

Task<Result<Response>> abort_multipart_upload(Call& call) {
  CO_RETURN_IF_ERROR(co_await abort_upload(call));
  co_return Response{kStatusNoContent};
}

}  // namespace mayfly::s3
