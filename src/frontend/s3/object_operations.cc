#include "base/task_group.h"
#include "frontend/s3/key_tree.h"
#include "frontend/s3/operations.h"
#include "frontend/s3/text.h"
#include "frontend/s3/write_steps.h"

namespace mayfly::s3 {
namespace {

/// Adds the stored headers, which the parameters response-NAME override.
Status add_content_headers(Response& response, const Object& object, const FieldMap& parameters) {
  FieldMap headers;
  headers["content-type"] = "binary/octet-stream";
  for (const auto& [name, value] : object.metadata.headers) headers[name] = value;
  for (const auto& [parameter, value] : parameters) {
    const auto [prefix, name] = split_pair(parameter, '-');
    if (prefix != "response" || !is_content_header(name)) continue;
    if (std::ranges::any_of(value, is_control_character)) {
      return make_error(kInvalidArgument, "{} has a control character", parameter);
    }
    headers[std::string(name)] = value;
  }
  for (auto& [name, value] : headers) response.headers.push_back({name, std::move(value)});
  return {};
}

/// The boundaries of uploaded parts are not stored, so every object has one part.
Result<std::optional<ByteRange>> select_requested_range(const Call& call, const Object& object) {
  ASSIGN_OR_RETURN(const auto part_number, call.target.parameters.find_number("partNumber"));
  if (!part_number) return select_range(call.headers, object);
  if (call.headers.contains("range")) return Error{kInvalidRequest, "Range excludes partNumber"};
  if (part_number != 1) {
    return make_error(kInvalidPartNumber, "partNumber is {}; the object has 1 part", *part_number);
  }
  if (object.attributes.size == 0) return std::nullopt;
  return ByteRange{0, object.attributes.size};
}

/// Returns the response to a GET or HEAD, without its content.
Result<Response> describe_object(const Call& call, const Object& object) {
  Response response{
      .headers = {{"ETag", object.metadata.format_etag()},
                  {"Last-Modified", format_time(kHttpTimeFormat, object.attributes.mtime_ns)},
                  {"Accept-Ranges", "bytes"}}};
  ASSIGN_OR_RETURN(const bool is_modified, evaluate_read_conditions(call.headers, "", object));
  if (!is_modified) {
    response.status = kStatusNotModified;
    // RFC 9110, section 15.4.5: a cache renews its copy from these.
    for (const Header& header : object.metadata.headers) {
      if (header.name == "cache-control" || header.name == "expires") {
        response.headers.push_back(header);
      }
    }
    return response;
  }
  RETURN_IF_ERROR(add_content_headers(response, object, call.target.parameters));
  ASSIGN_OR_RETURN(const std::optional<ByteRange> range, select_requested_range(call, object));
  const std::optional<Checksum>& checksum = object.metadata.checksum;
  if (range) {
    response.status = kStatusPartialContent;
    response.headers.push_back(
        {"Content-Range",
         fmt::format("bytes {}-{}/{}", range->begin, range->end - 1, object.attributes.size)});
  } else if (checksum &&
             to_lower_case(call.headers.get_value("x-amz-checksum-mode")) == "enabled") {
    response.headers.push_back(checksum->make_header());
    response.headers.push_back(make_checksum_type_header(checksum->part_count > 0));
  }
  response.range = range.value_or(ByteRange{0, object.attributes.size});
  return response;
}

/// `has_data` says whether the request would give the marker any contents.
Task<Result<ObjectMetadata>> put_marker(Call& call, HeaderList headers, bool has_data) {
  FileSystem& file_system = call.context.file_system;
  if (has_data) co_return make_marker_data_error(call.target.key);
  CO_ASSIGN_OR_RETURN(const WriteConditions conditions, parse_write_conditions(call.headers));
  if (conditions.must_be_absent || conditions.if_match) {
    co_return Error{kNotImplemented, "a directory marker cannot be written conditionally"};
  }
  ObjectMetadata metadata = ContentHasher({}).take_metadata();
  metadata.headers = std::move(headers);
  CO_ASSIGN_OR_RETURN(const EntryName entry,
                      co_await create_directories(file_system, call.bucket, call.target.key));
  const Result<Attributes> annotated =
      co_await file_system.set_attributes(entry.directory, {.annotation = encode(metadata).bytes});
  if (annotated.get_code() == ESTALE) co_return make_moved_directory_error();
  CO_RETURN_IF_ERROR(annotated);
  CO_RETURN_IF_ERROR(co_await check_key_entry(call, entry));
  co_return metadata;
}

Result<HeaderList> select_copied_headers(const FieldMap& headers, const Object& source) {
  const auto directive = headers.find_value("x-amz-metadata-directive").value_or("COPY");
  if (directive == "COPY") return source.metadata.headers;
  if (directive == "REPLACE") return select_stored_headers(headers);
  return make_error(kInvalidArgument, "x-amz-metadata-directive '{}' is not COPY or REPLACE",
                    directive);
}

Task<Status> delete_listed_object(Call& call, const FieldMap& record) {
  for (const auto& [name, value] : record) {
    if (name != "Key" && name != "ETag") {
      co_return make_error(kNotImplemented, "<{}> is not supported in a deletion", name);
    }
  }
  co_return co_await delete_key(call.context.file_system, call.bucket, record.get_value("Key"),
                                record.find_value("ETag"));
}

}  // namespace

Task<Result<Response>> get_object(Call& call) {
  CO_ASSIGN_OR_RETURN(const EntryName entry,
                      co_await find_entry(call.context.file_system, call.bucket, call.target.key));
  CO_ASSIGN_OR_RETURN(ObjectReader reader, co_await ObjectReader::open_object(call.context, entry));
  CO_ASSIGN_OR_RETURN(Response response, describe_object(call, reader.get_object()));
  reader.select_range(response.range);
  response.content = std::move(reader);
  co_return response;
}

Task<Result<Response>> head_object(Call& call) {
  CO_ASSIGN_OR_RETURN(const Object object,
                      co_await find_key(call.context.file_system, call.bucket, call.target.key));
  co_return describe_object(call, object);
}

/// No object has tags. The AWS CLI asks for them before a multipart copy.
Task<Result<Response>> get_object_tagging(Call& call) {
  CO_RETURN_IF_ERROR(co_await find_key(call.context.file_system, call.bucket, call.target.key));
  co_return make_xml_response("Tagging", XmlBuilder().add_element("TagSet", {}));
}

Task<Result<Response>> put_object(Call& call) {
  CO_ASSIGN_OR_RETURN(HeaderList headers, select_stored_headers(call.headers));
  ObjectMetadata metadata;
  if (call.target.key.ends_with('/')) {
    const Result<std::string> body = co_await receive_text(call, call.headers, 0);
    const bool has_data = body.get_code() == kMaxMessageLengthExceeded;
    if (!has_data) CO_RETURN_IF_ERROR(body);
    CO_ASSIGN_OR_RETURN(metadata, co_await put_marker(call, std::move(headers), has_data));
  } else {
    CO_ASSIGN_OR_RETURN(ObjectWriter writer, co_await begin_object(call));
    CO_ASSIGN_OR_RETURN(metadata, co_await receive_object(call, writer));
    metadata.headers = std::move(headers);
    CO_RETURN_IF_ERROR(co_await finish_object(call, writer, metadata));
  }
  co_return make_put_response(metadata);
}

Task<Result<Response>> copy_object(Call& call) {
  CO_ASSIGN_OR_RETURN(ObjectReader reader, co_await open_copy_source(call));
  const Object& source = reader.get_object();
  CO_ASSIGN_OR_RETURN(HeaderList headers, select_copied_headers(call.headers, source));
  CO_ASSIGN_OR_RETURN(std::optional<Algorithm> algorithm, find_requested_algorithm(call.headers));
  if (!algorithm && source.metadata.checksum) algorithm = source.metadata.checksum->algorithm;
  ObjectMetadata metadata;
  if (call.target.key.ends_with('/')) {
    const bool has_data = source.attributes.size > 0;
    CO_ASSIGN_OR_RETURN(metadata, co_await put_marker(call, std::move(headers), has_data));
  } else {
    CO_ASSIGN_OR_RETURN(ObjectWriter writer, co_await begin_object(call));
    CO_ASSIGN_OR_RETURN(metadata, co_await copy_contents(reader, writer, algorithm));
    metadata.headers = std::move(headers);
    CO_RETURN_IF_ERROR(co_await finish_object(call, writer, metadata));
  }
  co_return make_copy_response(call, "CopyObjectResult", metadata);
}

Task<Result<Response>> delete_object(Call& call) {
  CO_RETURN_IF_ERROR(co_await delete_key(call.context.file_system, call.bucket, call.target.key,
                                         call.headers.find_value("if-match")));
  co_return Response{kStatusNoContent};
}

Task<Result<Response>> delete_objects(Call& call) {
  const std::vector<FieldMap>& records = call.document.records;
  std::vector<Status> outcomes(records.size());
  const auto delete_record = [&](size_t index) -> Task<Status> {
    outcomes[index] = co_await delete_listed_object(call, records[index]);
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(records.size(), kLookupConcurrency, delete_record));
  const bool is_quiet = call.document.fields.get_value("Quiet") == "true";
  XmlBuilder result;
  for (size_t index = 0; index < records.size(); ++index) {
    const std::string_view key = records[index].get_value("Key");
    if (!outcomes[index]) {
      result.add_element("Error", format_error(outcomes[index].get_error()).add_text("Key", key));
    } else if (!is_quiet) {
      result.add_element("Deleted", XmlBuilder().add_text("Key", key));
    }
  }
  co_return make_xml_response("DeleteResult", result);
}

}  // namespace mayfly::s3
