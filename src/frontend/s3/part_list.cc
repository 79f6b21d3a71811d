#include "frontend/s3/part_list.h"

#include "base/task_group.h"
#include "frontend/s3/text.h"

namespace mayfly::s3 {
namespace {

constexpr uint64_t kMinPartSize = 5 * kMiB;

std::string_view get_etag(const FieldMap& record) {
  return trim_characters(record.get_value("ETag"), " \"");
}

/// Completes `part`, of which the number is set.
Task<Status> load_part(FileSystem& file_system, const Upload& upload, const FieldMap& record,
                       Part& part) {
  Result<Object> stored = co_await find_object(file_system, upload.get_part_entry(part.number));
  if (stored.get_code() == kNoSuchKey) {
    co_return make_error(kInvalidPart, "part {} has not been uploaded", part.number);
  }
  CO_RETURN_IF_ERROR(stored);
  part = {part.number, stored->attributes.size, stored->metadata.etag, stored->metadata.checksum};
  if (const auto etag = get_etag(record); etag != part.etag) {
    co_return make_error(kInvalidPart, "part {} does not have the ETag '{}'", part.number, etag);
  }
  for (const auto& [name, value] : record) {
    const bool is_stored = part.checksum && name == part.checksum->get_element_name() &&
                           value == part.checksum->format_value();
    if (name.starts_with("Checksum") && !is_stored) {
      co_return make_error(kInvalidPart, "part {} does not have {} {}", part.number, name, value);
    }
  }
  co_return {};
}

Result<Checksum> combine_checksums(const std::vector<Part>& parts, Algorithm algorithm,
                                   bool is_composite) {
  const std::unique_ptr<Hasher> hasher = Hasher::create(algorithm);
  std::string crc = hasher->take_digest();
  for (const Part& part : parts) {
    if (!part.checksum || part.checksum->algorithm != algorithm) {
      return make_error(kInvalidRequest, "part {} has no {} checksum", part.number,
                        get_algorithm_name(algorithm));
    }
    if (is_composite) {
      hasher->add_bytes(part.checksum->digest);
    } else {
      crc = combine_crcs(algorithm, crc, part.checksum->digest, part.size);
    }
  }
  if (!is_composite) return Checksum{algorithm, crc};
  return Checksum{algorithm, hasher->take_digest(), static_cast<uint32_t>(parts.size())};
}

}  // namespace

Task<Result<std::vector<Part>>> find_parts(FileSystem& file_system, const Upload& upload,
                                           std::vector<FieldMap> records) {
  std::vector<Part> parts;
  for (const FieldMap& record : records) {
    CO_ASSIGN_OR_RETURN(const uint32_t number, parse_part_number(record.get_value("PartNumber")));
    if (!parts.empty() && number <= parts.back().number) {
      co_return make_error(kInvalidPartOrder, "part {} follows part {}", number,
                           parts.back().number);
    }
    parts.push_back({number});
  }
  CO_RETURN_IF_ERROR(co_await run_concurrently(parts.size(), kLookupConcurrency, [&](size_t index) {
    return load_part(file_system, upload, records[index], parts[index]);
  }));
  for (const Part& part : parts) {
    if (part.size < kMinPartSize && &part != &parts.back()) {
      co_return make_error(kEntityTooSmall, "part {} has {} bytes; all but the last need {}",
                           part.number, part.size, kMinPartSize);
    }
  }
  co_return parts;
}

std::string combine_etags(const std::vector<FieldMap>& records) {
  const std::unique_ptr<Hasher> hasher = Hasher::create(Algorithm::kMd5);
  for (const FieldMap& record : records) hasher->add_bytes(decode_hex(get_etag(record)));
  return fmt::format("{}-{}", encode_hex(hasher->take_digest()), records.size());
}

Result<ObjectMetadata> combine_parts(const Upload& upload, const std::vector<Part>& parts,
                                     const FieldMap& headers) {
  uint64_t size = 0;
  for (const Part& part : parts) size += part.size;
  ASSIGN_OR_RETURN(const auto expected_size, headers.find_number("x-amz-mp-object-size"));
  if (expected_size.value_or(size) != size) {
    return make_error(kInvalidRequest, "the parts have {} bytes, not {}", size, *expected_size);
  }
  ObjectMetadata metadata{.headers = upload.settings.headers, .upload_id = upload.id};

  ASSIGN_OR_RETURN(const std::optional<Checksum> expected, find_checksum(headers));
  std::optional<Algorithm> algorithm = upload.settings.algorithm;
  if (!algorithm && expected) algorithm = expected->algorithm;
  if (!algorithm) return metadata;
  const bool is_composite = upload.settings.is_composite || !is_crc(*algorithm);
  ASSIGN_OR_RETURN(metadata.checksum, combine_checksums(parts, *algorithm, is_composite));
  if (expected) RETURN_IF_ERROR(verify_checksum(*metadata.checksum, *expected));
  return metadata;
}

}  // namespace mayfly::s3
