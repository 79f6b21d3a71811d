#include "staging/checksum.h"

#include <array>

#include <isa-l/crc64.h>

#include "base/check.h"

namespace mayfly {
namespace {

// Polynomials over GF(2) are bit-reflected: the highest bit is the coefficient of x^0.
constexpr uint64_t kPolynomial = 0xC96C5795D7870F42;
constexpr uint64_t kOne = uint64_t{1} << 63;
constexpr uint64_t kAllBits = ~uint64_t{0};

constexpr uint64_t multiply_polynomials(uint64_t left, uint64_t right) {
  uint64_t product = 0;
  for (; left != 0; left <<= 1) {
    if ((left & kOne) != 0) product ^= right;
    right = (right >> 1) ^ ((right & 1) != 0 ? kPolynomial : 0);
  }
  return product;
}

/// Element `i` is x^(8 * 2^i): the factor that appends 2^i zero bytes.
constexpr auto kZeroFactors = [] {
  std::array<uint64_t, 64> factors{kOne >> 8};
  for (size_t index = 1; index < factors.size(); ++index) {
    factors[index] = multiply_polynomials(factors[index - 1], factors[index - 1]);
  }
  return factors;
}();

uint64_t append_zeros(uint64_t remainder, uint64_t byte_count) {
  for (size_t index = 0; byte_count != 0; ++index, byte_count >>= 1) {
    if ((byte_count & 1) != 0) remainder = multiply_polynomials(remainder, kZeroFactors[index]);
  }
  return remainder;
}

uint64_t extend_crc64(uint64_t checksum, const void* bytes, size_t size) {
  return crc64_ecma_refl(checksum, static_cast<const unsigned char*>(bytes), size);
}

}  // namespace

void FileChecksum::add_bytes(uint64_t offset, std::span<const std::byte> bytes) {
  MAYFLY_CHECK(offset + bytes.size() <= file_size);
  // The inversions cancel those of CRC-64/XZ, which `get_value` applies once for the whole file.
  const uint64_t remainder = ~extend_crc64(kAllBits, bytes.data(), bytes.size());
  term_sum ^= append_zeros(remainder, file_size - offset - bytes.size());
}

uint64_t FileChecksum::get_value() const { return ~(term_sum ^ append_zeros(kAllBits, file_size)); }

uint64_t compute_crc64(std::string_view bytes) {
  return extend_crc64(0, bytes.data(), bytes.size());
}

}  // namespace mayfly
