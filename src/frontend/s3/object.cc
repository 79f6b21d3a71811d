#include "frontend/s3/object.h"

#include <algorithm>

#include "base/codec.h"
#include "frontend/s3/text.h"

namespace mayfly::s3 {
namespace {

constexpr std::string_view kChecksumPrefix = "x-amz-checksum-";
constexpr std::string_view kUserMetadataPrefix = "x-amz-meta-";
constexpr size_t kMaxUserMetadataBytes = 2 * kKiB;

/// aws-chunked describes the request, not the object.
std::string remove_chunked_encoding(std::string_view content_encoding) {
  std::vector<std::string_view> codings = split_text(content_encoding, ',');
  std::erase_if(codings, [](auto coding) { return trim_characters(coding) == "aws-chunked"; });
  return std::string(trim_characters(fmt::to_string(fmt::join(codings, ","))));
}

}  // namespace

std::string Checksum::format_value() const {
  return encode_base64(digest) + (part_count > 0 ? fmt::format("-{}", part_count) : "");
}

std::string Checksum::get_element_name() const {
  return fmt::format("Checksum{}", get_algorithm_name(algorithm));
}

Header Checksum::make_header() const {
  return {std::string(kChecksumPrefix) + to_lower_case(get_algorithm_name(algorithm)),
          format_value()};
}

Header make_checksum_type_header(bool is_composite) {
  return {"x-amz-checksum-type", is_composite ? "COMPOSITE" : "FULL_OBJECT"};
}

Status verify_checksum(const Checksum& computed, const Checksum& expected) {
  if (computed.algorithm == expected.algorithm && computed.digest == expected.digest) return {};
  return make_error(kBadDigest, "the data has {} {}, but the request states {} {}",
                    get_algorithm_name(computed.algorithm), computed.format_value(),
                    get_algorithm_name(expected.algorithm), expected.format_value());
}

Result<std::optional<Algorithm>> parse_checksum_header_name(std::string_view name) {
  if (!name.starts_with(kChecksumPrefix)) return std::nullopt;
  name.remove_prefix(kChecksumPrefix.size());
  if (name == "algorithm" || name == "mode" || name == "type") return std::nullopt;
  ASSIGN_OR_RETURN(const Algorithm algorithm, parse_algorithm(name));
  return algorithm;
}

Result<std::optional<Checksum>> find_checksum(const FieldMap& headers) {
  std::optional<Checksum> checksum;
  for (const auto& [name, value] : headers) {
    ASSIGN_OR_RETURN(const std::optional<Algorithm> algorithm, parse_checksum_header_name(name));
    if (!algorithm) continue;
    if (checksum) return make_error(kInvalidRequest, "{} is the request's second checksum", name);
    const std::optional<std::string> digest = decode_base64(split_pair(value, '-').first);
    if (!digest) return make_error(kInvalidRequest, "{} '{}' is not Base64", name, value);
    checksum = {*algorithm, *digest};
  }
  return checksum;
}

Result<std::optional<Algorithm>> find_requested_algorithm(const FieldMap& headers) {
  const std::optional<std::string_view> name = headers.find_value("x-amz-checksum-algorithm");
  if (!name) return std::nullopt;
  ASSIGN_OR_RETURN(const Algorithm algorithm, parse_algorithm(*name));
  return algorithm;
}

bool is_content_header(std::string_view name) {
  static constexpr std::array<std::string_view, 6> kNames{"cache-control",    "content-disposition",
                                                          "content-encoding", "content-language",
                                                          "content-type",     "expires"};
  return std::ranges::count(kNames, name) > 0;
}

Result<HeaderList> select_stored_headers(const FieldMap& headers) {
  HeaderList stored;
  size_t user_bytes = 0;
  for (const auto& [name, value] : headers) {
    if (name.starts_with(kUserMetadataPrefix)) {
      user_bytes += name.size() - kUserMetadataPrefix.size() + value.size();
      stored.push_back({name, value});
    } else if (is_content_header(name)) {
      std::string text = name == "content-encoding" ? remove_chunked_encoding(value) : value;
      if (!text.empty()) stored.push_back({name, std::move(text)});
    }
  }
  if (user_bytes <= kMaxUserMetadataBytes) return stored;
  return make_error(kMetadataTooLarge, "the user metadata has {} bytes; the limit is {}",
                    user_bytes, kMaxUserMetadataBytes);
}

Object make_object(const AnnotatedAttributes& file) {
  const Attributes& attributes = file.attributes;
  const std::string& annotation = file.annotation;
  if (!annotation.empty()) return {attributes, Decoder(annotation).read_value<ObjectMetadata>()};
  const Encoded identity = encode(attributes.id, attributes.ctime_ns, attributes.size);
  return {attributes, {encode_hex(compute_digest(Algorithm::kMd5, identity.bytes)) + "-1"}};
}

ContentHasher::ContentHasher(std::optional<Algorithm> algorithm)
    : algorithm_(algorithm), checksum_hasher_(algorithm ? Hasher::create(*algorithm) : nullptr) {}

void ContentHasher::add_bytes(std::string_view bytes) {
  md5_hasher_->add_bytes(bytes);
  if (algorithm_) checksum_hasher_->add_bytes(bytes);
}

ObjectMetadata ContentHasher::take_metadata() {
  ObjectMetadata metadata{encode_hex(md5_hasher_->take_digest())};
  if (algorithm_) metadata.checksum = {*algorithm_, checksum_hasher_->take_digest()};
  return metadata;
}

}  // namespace mayfly::s3
