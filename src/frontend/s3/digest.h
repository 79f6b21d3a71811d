#pragma once

// The hash functions of ETags, signatures and checksums. A digest is a string of raw bytes.

#include <array>
#include <memory>
#include <optional>
#include <string>

#include "frontend/s3/errors.h"

namespace mayfly::s3 {

enum class Algorithm : uint8_t { kCrc32, kCrc32c, kCrc64Nvme, kSha1, kSha256, kMd5 };

/// Returns a name such as "CRC32C".
std::string_view get_algorithm_name(Algorithm algorithm);
/// Ignores case. Fails with NotImplemented for another name.
Result<Algorithm> parse_algorithm(std::string_view name);
constexpr bool is_crc(Algorithm algorithm) { return algorithm <= Algorithm::kCrc64Nvme; }

/// Not thread-safe.
class Hasher {
 public:
  static std::unique_ptr<Hasher> create(Algorithm algorithm);
  virtual ~Hasher() = default;

  virtual void add_bytes(std::string_view bytes) = 0;
  /// Returns the digest of the bytes since the last call.
  virtual std::string take_digest() = 0;
};

std::string compute_digest(Algorithm algorithm, std::string_view bytes);

/// Returns the CRC of the concatenation of two byte strings, given their CRCs.
std::string combine_crcs(Algorithm algorithm, std::string_view first, std::string_view second,
                         uint64_t second_size);

}  // namespace mayfly::s3
