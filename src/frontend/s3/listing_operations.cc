#include "frontend/s3/key_listing.h"
#include "frontend/s3/operations.h"
#include "frontend/s3/text.h"
#include "frontend/s3/uploads.h"
#include "frontend/s3/write_steps.h"

namespace mayfly::s3 {
namespace {

constexpr uint64_t kMaxPageSize = 1000;
constexpr uint64_t kMaxBucketPageSize = 10'000;
/// A typical line of a listing, in all its representations.
constexpr uint64_t kBytesPerLine = kKiB;
/// Keeps a page of long keys near the memory that `kBytesPerLine` charges.
constexpr uint64_t kMaxKeyBytesPerPage = 256 * kKiB;

/// A listing's response under construction.
struct ListingDocument : XmlBuilder {
  size_t max_count = 0;
  bool encodes_keys = false;
  Status status;

  /// Returns `key` in the requested encoding.
  std::string encode_key(std::string_view key) {
    if (encodes_keys) return encode_uri_path(key);
    if (remove_invalid_utf8(key) != key) {
      status = make_error(kInvalidArgument, "key '{}' is not UTF-8; list with encoding-type=url",
                          encode_uri_path(key));
    }
    return std::string(key);
  }

  void add_key(std::string_view name, std::string_view key) { add_text(name, encode_key(key)); }

  void add_common_prefix(std::string_view prefix) {
    add_element("CommonPrefixes", XmlBuilder().add_text("Prefix", encode_key(prefix)));
  }

  Result<Response> make_response(std::string_view root_name) const {
    RETURN_IF_ERROR(status);
    return make_xml_response(root_name, *this);
  }
};

Task<Result<ListingDocument>> begin_listing(Call& call, std::string_view count_parameter,
                                            uint64_t max_page_size = kMaxPageSize) {
  const FieldMap& parameters = call.target.parameters;
  ListingDocument document;
  CO_ASSIGN_OR_RETURN(const auto count, parameters.find_number(count_parameter));
  document.max_count = std::min(count.value_or(max_page_size), max_page_size);
  if (const auto encoding = parameters.find_value("encoding-type")) {
    if (encoding != "url") {
      co_return make_error(kInvalidArgument, "encoding-type '{}' is not 'url'", *encoding);
    }
    document.encodes_keys = true;
    document.add_text("EncodingType", *encoding);
  }
  call.document_credit = co_await call.context.document_memory.acquire(
      std::min<uint64_t>(document.max_count, kMaxPageSize) * kBytesPerLine);
  co_return document;
}

Result<KeyQuery> make_query(const FieldMap& parameters, std::string_view after_key,
                            ListingDocument& document) {
  const std::string delimiter(parameters.get_value("delimiter"));
  if (remove_invalid_utf8(delimiter) != delimiter) {
    return make_error(kInvalidArgument, "delimiter '{}' is not UTF-8", encode_uri_path(delimiter));
  }
  if (!delimiter.empty()) document.add_key("Delimiter", delimiter);
  return KeyQuery{std::string(parameters.get_value("prefix")), delimiter, std::string(after_key),
                  document.max_count};
}

XmlBuilder& add_attributes(XmlBuilder& content, const Attributes& attributes) {
  return content.add_text("LastModified", format_time(kXmlTimeFormat, attributes.mtime_ns))
      .add_value("Size", attributes.size);
}

XmlBuilder& add_owner(XmlBuilder& content) {
  return content.add_element("Owner", XmlBuilder().add_text("ID", "mayfly"));
}

/// Adds what both versions of ListObjects return. Returns the last key of a truncated page.
Task<Result<std::optional<std::string>>> add_key_page(Call& call, std::string_view after_key,
                                                      ListingDocument& document) {
  CO_ASSIGN_OR_RETURN(auto query, make_query(call.target.parameters, after_key, document));
  query.max_key_bytes = kMaxKeyBytesPerPage;
  CO_ASSIGN_OR_RETURN(const KeyPage page,
                      co_await list_keys(call.context.file_system, call.bucket, query));
  document.add_text("Name", call.target.bucket)
      .add_value("MaxKeys", query.max_count)
      .add_value("IsTruncated", page.is_truncated);
  const bool is_version_2 = call.target.parameters.contains("list-type");
  if (is_version_2) document.add_value("KeyCount", page.keys.size());
  const bool lists_owner =
      !is_version_2 || call.target.parameters.get_value("fetch-owner") == "true";
  co_await RunUnlocked([&] {
    for (const auto& [key, object] : page.keys) {
      if (!object) continue;
      XmlBuilder content;
      add_attributes(content.add_text("Key", document.encode_key(key)), object->attributes)
          .add_text("ETag", object->metadata.format_etag())
          .add_text("StorageClass", "STANDARD");
      if (lists_owner) add_owner(content);
      document.add_element("Contents", content);
    }
    for (const auto& [key, object] : page.keys) {
      if (!object) document.add_common_prefix(key);
    }
  });
  if (!page.is_truncated) co_return std::nullopt;
  co_return page.keys.back().key;
}

/// A key and an upload id, or a common prefix and an empty string.
using UploadPosition = std::pair<std::string, std::string>;

/// Returns the start times of the first `query.max_count + 1` uploads and common prefixes.
Task<Result<std::map<UploadPosition, int64_t>>> select_uploads(Call& call, const KeyQuery& query,
                                                               std::string_view after_id) {
  std::map<UploadPosition, int64_t> selected;
  const auto select_upload = [&](Upload upload) {
    const std::string& key = upload.settings.key;
    if (!key.starts_with(query.prefix)) return;
    const std::optional<std::string> common_prefix = query.find_common_prefix(key);
    UploadPosition position{common_prefix.value_or(key), common_prefix ? "" : upload.id};
    const bool has_later_id = !after_id.empty() && position.second > after_id;
    if (position.first < query.after_key) return;
    if (position.first == query.after_key && !has_later_id) return;
    selected[std::move(position)] = upload.start_time_ns;
    if (selected.size() > query.max_count + 1) selected.erase(std::prev(selected.end()));
  };
  CO_RETURN_IF_ERROR(co_await visit_uploads(call.context.file_system, call.bucket, select_upload));
  co_return selected;
}

/// Awaits `add_line` for the first `max_count` entries that follow `after` and satisfy
/// `is_listed`. Returns the name of the last if there are more.
Task<Result<std::optional<std::string>>> add_entries(
    Call& call, EntryName after, size_t max_count,
    std::function<bool(const DirectoryEntry&)> is_listed,
    std::function<Task<Status>(const DirectoryEntry&)> add_line) {
  size_t count = 0;
  std::optional<std::string> last_name;
  const auto visit_page = [&](const std::vector<DirectoryEntry>& entries) -> Task<Result<bool>> {
    for (const DirectoryEntry& entry : entries) {
      if (!is_listed(entry)) continue;
      if (++count > max_count) co_return false;
      const Status status = co_await add_line(entry);
      const bool is_removed = status.get_code() == ESTALE || status.get_code() == kNoSuchKey;
      if (!is_removed) CO_RETURN_IF_ERROR(status);
      last_name = entry.name;
    }
    co_return true;
  };
  CO_RETURN_IF_ERROR(
      co_await visit_pages(call.context.file_system, after.directory, after.name, visit_page));
  co_return count > max_count ? last_name : std::nullopt;
}

}  // namespace

Task<Result<Response>> list_buckets(Call& call) {
  const FieldMap& parameters = call.target.parameters;
  CO_ASSIGN_OR_RETURN(auto document,
                      co_await begin_listing(call, "max-buckets", kMaxBucketPageSize));
  const auto is_listed = [&](const DirectoryEntry& entry) {
    return entry.type == FileType::kDirectory && check_bucket_name(entry.name) &&
           entry.name.starts_with(parameters.get_value("prefix"));
  };
  XmlBuilder buckets;
  const auto add_bucket = [&](const DirectoryEntry& entry) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const AnnotatedAttributes bucket,
                        co_await call.context.file_system.get_annotated_attributes(entry.id));
    XmlBuilder content;
    content.add_text("Name", entry.name)
        .add_text("CreationDate", format_time(kXmlTimeFormat, bucket.birth_time_ns));
    buckets.add_element("Bucket", content);
    co_return {};
  };
  const EntryName after{kRootDirectory, std::string(parameters.get_value("continuation-token"))};
  CO_ASSIGN_OR_RETURN(const auto last_name,
                      co_await add_entries(call, after, document.max_count, is_listed, add_bucket));
  add_owner(document).add_element("Buckets", buckets);
  if (last_name) document.add_text("ContinuationToken", *last_name);
  co_return document.make_response("ListAllMyBucketsResult");
}

Task<Result<Response>> list_objects(Call& call) {
  const FieldMap& parameters = call.target.parameters;
  CO_ASSIGN_OR_RETURN(auto document, co_await begin_listing(call, "max-keys"));
  const std::string_view marker = parameters.get_value("marker");
  // botocore does not decode this version's Prefix.
  document.add_text("Prefix", parameters.get_value("prefix"));
  document.add_key("Marker", marker);
  CO_ASSIGN_OR_RETURN(const auto last_key, co_await add_key_page(call, marker, document));
  if (last_key) document.add_key("NextMarker", *last_key);
  co_return document.make_response("ListBucketResult");
}

Task<Result<Response>> list_objects_v2(Call& call) {
  const FieldMap& parameters = call.target.parameters;
  CO_ASSIGN_OR_RETURN(auto document, co_await begin_listing(call, "max-keys"));
  document.add_key("Prefix", parameters.get_value("prefix"));
  std::string after_key(parameters.get_value("start-after"));
  if (!after_key.empty()) document.add_key("StartAfter", after_key);
  if (const auto token = parameters.find_value("continuation-token")) {
    const std::optional<std::string> key = decode_base64(*token);
    if (!key) co_return make_error(kInvalidArgument, "'{}' is no continuation token", *token);
    if (!key->empty()) after_key = *key;
    document.add_text("ContinuationToken", *token);
  }
  CO_ASSIGN_OR_RETURN(const auto last_key, co_await add_key_page(call, after_key, document));
  if (last_key) document.add_text("NextContinuationToken", encode_base64(*last_key));
  co_return document.make_response("ListBucketResult");
}

Task<Result<Response>> list_multipart_uploads(Call& call) {
  const FieldMap& parameters = call.target.parameters;
  CO_ASSIGN_OR_RETURN(auto document, co_await begin_listing(call, "max-uploads"));
  CO_ASSIGN_OR_RETURN(const KeyQuery query,
                      make_query(parameters, parameters.get_value("key-marker"), document));
  const std::string_view after_id = parameters.get_value("upload-id-marker");
  CO_ASSIGN_OR_RETURN(auto uploads, co_await select_uploads(call, query, after_id));
  const bool has_more = uploads.size() > query.max_count;
  if (has_more) uploads.erase(std::prev(uploads.end()));
  const bool is_truncated = has_more && !uploads.empty();
  if (is_truncated) {
    document.add_key("NextKeyMarker", uploads.rbegin()->first.first);
    document.add_text("NextUploadIdMarker", uploads.rbegin()->first.second);
  }
  document.add_key("Prefix", query.prefix);
  document.add_key("KeyMarker", query.after_key);
  document.add_text("Bucket", call.target.bucket)
      .add_text("UploadIdMarker", after_id)
      .add_value("MaxUploads", query.max_count)
      .add_value("IsTruncated", is_truncated);
  for (const auto& [position, start_time_ns] : uploads) {
    const auto& [key, id] = position;
    if (id.empty()) {
      document.add_common_prefix(key);
      continue;
    }
    XmlBuilder content;
    content.add_text("Key", document.encode_key(key))
        .add_text("UploadId", id)
        .add_text("Initiated", format_time(kXmlTimeFormat, start_time_ns));
    document.add_element("Upload", content);
  }
  co_return document.make_response("ListMultipartUploadsResult");
}

Task<Result<Response>> list_parts(Call& call) {
  FileSystem& file_system = call.context.file_system;
  CO_ASSIGN_OR_RETURN(const Upload upload,
                      co_await find_open_upload(file_system, call.bucket, call.target));
  CO_ASSIGN_OR_RETURN(const auto marker, call.target.parameters.find_number("part-number-marker"));
  CO_ASSIGN_OR_RETURN(auto document, co_await begin_listing(call, "max-parts"));
  const auto add_part = [&](const DirectoryEntry& entry) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const Object part,
                        co_await find_object(file_system, {upload.directory.id, entry.name}));
    XmlBuilder content = format_digests(part.metadata);
    content.add_value("PartNumber", *parse_part_number(entry.name));
    document.add_element("Part", add_attributes(content, part.attributes));
    co_return {};
  };
  const EntryName after =
      upload.get_part_entry(std::min<uint64_t>(marker.value_or(0), kMaxPartNumber));
  const auto is_listed = [](const DirectoryEntry& entry) {
    return parse_part_number(entry.name).is_ok();
  };
  CO_ASSIGN_OR_RETURN(const auto last_name,
                      co_await add_entries(call, after, document.max_count, is_listed, add_part));
  if (last_name) document.add_value("NextPartNumberMarker", *parse_part_number(*last_name));
  document.add_text("Bucket", call.target.bucket)
      .add_text("Key", call.target.key)
      .add_text("UploadId", upload.id)
      .add_value("PartNumberMarker", marker.value_or(0))
      .add_value("MaxParts", document.max_count)
      .add_value("IsTruncated", last_name.has_value());
  co_return document.make_response("ListPartsResult");
}

}  // namespace mayfly::s3
