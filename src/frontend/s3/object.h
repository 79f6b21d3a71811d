#pragma once

// An object is a regular file. What S3 knows beyond its attributes is in the file's annotation.

#include "frontend/s3/digest.h"
#include "frontend/s3/request.h"
#include "metadata/protocol/attributes.h"

namespace mayfly::s3 {

inline constexpr uint32_t kFileMode = 0644;
inline constexpr uint32_t kDirectoryMode = 0755;

struct Checksum {
  Algorithm algorithm = Algorithm::kCrc32;
  std::string digest;
  uint32_t part_count = 0;  ///< Not 0 if `digest` covers the digests of parts.

  std::string format_value() const;
  std::string get_element_name() const;
  Header make_header() const;
};

Header make_checksum_type_header(bool is_composite);

/// Fails with BadDigest unless the digests are equal.
Status verify_checksum(const Checksum& computed, const Checksum& expected);

/// Returns the algorithm of the header x-amz-checksum-ALGORITHM, or nothing for another header.
Result<std::optional<Algorithm>> parse_checksum_header_name(std::string_view name);

/// Returns the checksum that one of `headers` states, if any.
Result<std::optional<Checksum>> find_checksum(const FieldMap& headers);

/// Returns the algorithm that the header x-amz-checksum-algorithm requests, if any.
Result<std::optional<Algorithm>> find_requested_algorithm(const FieldMap& headers);

struct ObjectMetadata {
  std::string etag;  ///< Without quotes.
  std::optional<Checksum> checksum;
  HeaderList headers;     ///< The content type, user metadata and the like.
  std::string upload_id;  ///< Of the multipart upload that made the object.

  std::string format_etag() const { return '"' + etag + '"'; }
};

/// Returns those of a request's `headers` that are stored with an object.
Result<HeaderList> select_stored_headers(const FieldMap& headers);
bool is_content_header(std::string_view name);

struct Object {
  Attributes attributes;
  ObjectMetadata metadata;
};

/// A file without an annotation gets an ETag that derives from its id and ctime. It has the form of
/// a multipart upload's, so that no client takes it for an MD5 digest.
Object make_object(const AnnotatedAttributes& file);

/// Computes the ETag and, optionally, a checksum of an object's contents. Not thread-safe.
class ContentHasher {
 public:
  explicit ContentHasher(std::optional<Algorithm> algorithm);

  void add_bytes(std::string_view bytes);
  ObjectMetadata take_metadata();

 private:
  std::optional<Algorithm> algorithm_;
  std::unique_ptr<Hasher> md5_hasher_ = Hasher::create(Algorithm::kMd5);
  std::unique_ptr<Hasher> checksum_hasher_;
};

}  // namespace mayfly::s3
