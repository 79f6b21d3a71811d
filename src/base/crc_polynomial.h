#pragma once

#include <array>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <limits>

namespace mayfly {

/// Arithmetic modulo the generator polynomial of a CRC, with which the CRCs of a file's ranges are
/// combined. Polynomials over GF(2) are bit-reflected: the highest bit is the coefficient of x^0.
template <std::unsigned_integral Word>
class CrcPolynomial {
 public:
  explicit constexpr CrcPolynomial(Word generator) : generator_(generator) {
    for (size_t index = 1; index < zero_factors_.size(); ++index) {
      zero_factors_[index] = multiply_terms(zero_factors_[index - 1], zero_factors_[index - 1]);
    }
  }

  /// Returns the value of the CRC register `remainder` after `byte_count` zero bytes.
  constexpr Word append_zeros(Word remainder, uint64_t byte_count) const {
    for (size_t index = 0; byte_count != 0; ++index, byte_count >>= 1) {
      if ((byte_count & 1) != 0) remainder = multiply_terms(zero_factors_[index], remainder);
    }
    return remainder;
  }

 private:
  static constexpr Word kOne = Word{1} << (std::numeric_limits<Word>::digits - 1);

  constexpr Word multiply_terms(Word left, Word right) const {
    Word product = 0;
    for (; left != 0; left <<= 1) {
      if ((left & kOne) != 0) product ^= right;
      right = (right >> 1) ^ ((right & 1) != 0 ? generator_ : 0);
    }
    return product;
  }

  Word generator_;
  /// Element `i` is x^(8 * 2^i): the factor that appends 2^i zero bytes.
  std::array<Word, 64> zero_factors_{kOne >> 8};
};

}  // namespace mayfly
