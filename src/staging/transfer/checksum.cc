#include "staging/transfer/checksum.h"

#include <array>

#include <isa-l/crc64.h>

#include "base/check.h"
#include "base/crc_polynomial.h"

namespace mayfly {
namespace {

constexpr CrcPolynomial<uint64_t> kPolynomial(0xC96C5795D7870F42);
constexpr uint64_t kAllBits = ~uint64_t{0};

uint64_t extend_crc64(uint64_t checksum, const void* bytes, size_t size) {
  return crc64_ecma_refl(checksum, static_cast<const unsigned char*>(bytes), size);
}

}  // namespace

void FileChecksum::add_bytes(uint64_t offset, std::span<const std::byte> bytes) {
  MAYFLY_CHECK(offset + bytes.size() <= file_size);
  // The inversions cancel those of CRC-64/XZ, which `get_value` applies once for the whole file.
  const uint64_t remainder = ~extend_crc64(kAllBits, bytes.data(), bytes.size());
  term_sum ^= kPolynomial.append_zeros(remainder, file_size - offset - bytes.size());
}

uint64_t FileChecksum::get_value() const {
  return ~(term_sum ^ kPolynomial.append_zeros(kAllBits, file_size));
}

uint64_t compute_crc64(std::string_view bytes) {
  return extend_crc64(0, bytes.data(), bytes.size());
}

}  // namespace mayfly
