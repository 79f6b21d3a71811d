#include "frontend/s3/write_steps.h"

#include <absl/strings/str_replace.h>

#include "frontend/s3/key_tree.h"
#include "frontend/s3/text.h"

namespace mayfly::s3 {

Task<Result<ObjectWriter>> begin_object(Call& call) {
  CO_RETURN_IF_ERROR(parse_write_conditions(call.headers));
  CO_ASSIGN_OR_RETURN(EntryName entry, co_await create_directories(call.context.file_system,
                                                                   call.bucket, call.target.key));
  co_return co_await ObjectWriter::create_object(call.context, std::move(entry));
}

Task<Status> check_key_entry(Call& call, const EntryName& expected) {
  FileSystem& file_system = call.context.file_system;
  const Result<FileId> bucket = co_await find_bucket(file_system, call.target.bucket);
  if (bucket.get_code() == kNoSuchBucket) co_return make_moved_directory_error();
  CO_RETURN_IF_ERROR(bucket);
  const Result<EntryName> entry = co_await find_entry(file_system, *bucket, call.target.key);
  if (!entry && entry.get_code() != kNoSuchKey) co_return entry.get_error();
  co_return entry && *entry == expected ? Status() : make_moved_directory_error();
}

std::vector<std::string> get_directory_path(const Call& call) {
  std::vector<std::string> names{call.target.bucket};
  for (const std::string_view name : split_text(call.target.key, '/')) names.emplace_back(name);
  names.pop_back();
  return names;
}

Task<Status> finish_object(Call& call, ObjectWriter& writer, const ObjectMetadata& metadata) {
  CO_ASSIGN_OR_RETURN(const WriteConditions conditions, parse_write_conditions(call.headers));
  CO_RETURN_IF_ERROR(co_await find_bucket(call.context.file_system, call.target.bucket));
  const auto check_path = [&] { return check_key_entry(call, writer.get_entry()); };
  const Status status =
      co_await writer.publish_object(metadata, conditions, check_path, get_directory_path(call));
  co_return status.get_code() == ENOENT ? make_moved_directory_error() : status;
}

Task<Result<ObjectReader>> open_copy_source(Call& call) {
  FileSystem& file_system = call.context.file_system;
  const std::string text(call.headers.get_value(kCopySourceHeader));
  // Unlike a request's path, this header is form-encoded: '+' is a space.
  const std::string path = absl::StrReplaceAll(text, {{"+", "%20"}});
  CO_ASSIGN_OR_RETURN(const Target source, parse_target(path.starts_with('/') ? path : '/' + path));
  if (!source.parameters.empty()) {
    co_return make_error(kNotImplemented, "copy source '{}' names a version", text);
  }
  CO_RETURN_IF_ERROR(check_key(source.key, kMaxReadableKeyLength));
  CO_ASSIGN_OR_RETURN(const FileId bucket, co_await find_bucket(file_system, source.bucket));
  CO_ASSIGN_OR_RETURN(const EntryName entry, co_await find_entry(file_system, bucket, source.key));
  CO_ASSIGN_OR_RETURN(ObjectReader reader, co_await ObjectReader::open_object(call.context, entry));
  CO_ASSIGN_OR_RETURN(
      const bool is_modified,
      evaluate_read_conditions(call.headers, "x-amz-copy-source-", reader.get_object()));
  if (is_modified) co_return reader;
  co_return make_error(kPreconditionFailed, "copy source '{}' is not modified", text);
}

Task<Result<ObjectMetadata>> copy_contents(ObjectReader& reader, ObjectWriter& writer,
                                           std::optional<Algorithm> algorithm) {
  ContentHasher hasher(algorithm);
  CO_RETURN_IF_ERROR(co_await writer.append_object(reader, &hasher));
  co_return hasher.take_metadata();
}

Response make_put_response(const ObjectMetadata& metadata) {
  Response response{.headers = {{"ETag", metadata.format_etag()}}};
  if (metadata.checksum) response.headers.push_back(metadata.checksum->make_header());
  return response;
}

XmlBuilder format_digests(const ObjectMetadata& metadata) {
  XmlBuilder content;
  content.add_text("ETag", metadata.format_etag());
  if (const std::optional<Checksum>& checksum = metadata.checksum) {
    content.add_text(checksum->get_element_name(), checksum->format_value());
  }
  return content;
}

Response make_copy_response(Call& call, std::string_view root_name,
                            const ObjectMetadata& metadata) {
  const std::string time = format_time(kXmlTimeFormat, call.context.executor.get_wall_time_ns());
  return make_xml_response(root_name, format_digests(metadata).add_text("LastModified", time));
}

}  // namespace mayfly::s3
