#include "frontend/s3/digest.h"

#include <openssl/md5.h>
#include <openssl/sha.h>

#include <cstring>

#include <boost/endian/conversion.hpp>
#include <isa-l/crc.h>

#include "base/crc_polynomial.h"
#include "frontend/s3/text.h"

namespace mayfly::s3 {
namespace {

constexpr std::array<std::string_view, 6> kAlgorithmNames{"CRC32", "CRC32C", "CRC64NVME",
                                                          "SHA1",  "SHA256", "MD5"};
constexpr CrcPolynomial<uint32_t> kCrc32Polynomial(0xEDB88320);
constexpr CrcPolynomial<uint32_t> kCrc32cPolynomial(0x82F63B78);
constexpr CrcPolynomial<uint64_t> kCrc64NvmePolynomial(0x9A6C9329AC4BC9B5);

const unsigned char* to_unsigned(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

uint32_t extend_crc32(uint32_t crc, std::string_view bytes) {
  return crc32_gzip_refl(crc, to_unsigned(bytes), bytes.size());
}

uint32_t extend_crc32c(uint32_t crc, std::string_view bytes) {
  return ~crc32_iscsi(const_cast<unsigned char*>(to_unsigned(bytes)),
                      static_cast<int>(bytes.size()), ~crc);
}

/// Slicing by 8. ISA-L has this polynomial only from version 2.31 on.
uint64_t extend_crc64_nvme(uint64_t crc, std::string_view bytes) {
  // `tables[i][value]` is the register `value` after `i + 1` zero bytes.
  static const auto tables = [] {
    std::array<std::array<uint64_t, 256>, 8> result{};
    for (size_t index = 0; index < result.size(); ++index) {
      for (size_t value = 0; value < result[index].size(); ++value) {
        result[index][value] = kCrc64NvmePolynomial.append_zeros(value, index + 1);
      }
    }
    return result;
  }();
  uint64_t remainder = ~crc;
  for (; bytes.size() >= 8; bytes.remove_prefix(8)) {
    const uint64_t word = remainder ^ boost::endian::load_little_u64(to_unsigned(bytes));
    remainder = 0;
    for (size_t index = 0; index < 8; ++index) {
      remainder ^= tables[7 - index][static_cast<uint8_t>(word >> (8 * index))];
    }
  }
  for (const char byte : bytes) {
    remainder = (remainder >> 8) ^ tables[0][static_cast<uint8_t>(remainder ^ byte)];
  }
  return ~remainder;
}

template <typename Word>
std::string to_digest(Word crc) {
  boost::endian::native_to_big_inplace(crc);
  return {reinterpret_cast<const char*>(&crc), sizeof crc};
}

template <typename Word>
std::string combine_words(const CrcPolynomial<Word>& polynomial, std::string_view first,
                          std::string_view second, uint64_t second_size) {
  MAYFLY_CHECK(first.size() == sizeof(Word) && second.size() == sizeof(Word));
  const auto load_word = boost::endian::endian_load<Word, sizeof(Word), boost::endian::order::big>;
  return to_digest<Word>(polynomial.append_zeros(load_word(to_unsigned(first)), second_size) ^
                         load_word(to_unsigned(second)));
}

template <typename Word, Word (*Extend)(Word, std::string_view)>
class CrcHasher final : public Hasher {
 public:
  void add_bytes(std::string_view bytes) override { crc_ = Extend(crc_, bytes); }
  std::string take_digest() override { return to_digest(std::exchange(crc_, 0)); }

 private:
  Word crc_ = 0;
};

template <typename State, auto Initialize, auto Update, auto Finalize, size_t DigestSize>
class OpenSslHasher final : public Hasher {
 public:
  OpenSslHasher() { Initialize(&state_); }

  void add_bytes(std::string_view bytes) override { Update(&state_, bytes.data(), bytes.size()); }

  std::string take_digest() override {
    std::string digest(DigestSize, '\0');
    Finalize(reinterpret_cast<unsigned char*>(digest.data()), &state_);
    Initialize(&state_);
    return digest;
  }

 private:
  State state_{};
};

using Md5Hasher = OpenSslHasher<MD5_CTX, MD5_Init, MD5_Update, MD5_Final, MD5_DIGEST_LENGTH>;
using Sha1Hasher = OpenSslHasher<SHA_CTX, SHA1_Init, SHA1_Update, SHA1_Final, SHA_DIGEST_LENGTH>;
using Sha256Hasher =
    OpenSslHasher<SHA256_CTX, SHA256_Init, SHA256_Update, SHA256_Final, SHA256_DIGEST_LENGTH>;

}  // namespace

std::string_view get_algorithm_name(Algorithm algorithm) {
  return kAlgorithmNames.at(static_cast<size_t>(algorithm));
}

Result<Algorithm> parse_algorithm(std::string_view name) {
  for (size_t index = 0; index < kAlgorithmNames.size(); ++index) {
    if (to_lower_case(kAlgorithmNames[index]) == to_lower_case(name)) {
      return static_cast<Algorithm>(index);
    }
  }
  return make_error(kNotImplemented, "checksum algorithm '{}' is not one of {}", name,
                    fmt::join(kAlgorithmNames, ", "));
}

std::unique_ptr<Hasher> Hasher::create(Algorithm algorithm) {
  switch (algorithm) {
    case Algorithm::kCrc32:
      return std::make_unique<CrcHasher<uint32_t, extend_crc32>>();
    case Algorithm::kCrc32c:
      return std::make_unique<CrcHasher<uint32_t, extend_crc32c>>();
    case Algorithm::kCrc64Nvme:
      return std::make_unique<CrcHasher<uint64_t, extend_crc64_nvme>>();
    case Algorithm::kSha1:
      return std::make_unique<Sha1Hasher>();
    case Algorithm::kSha256:
      return std::make_unique<Sha256Hasher>();
    case Algorithm::kMd5:
      break;
  }
  return std::make_unique<Md5Hasher>();
}

std::string compute_digest(Algorithm algorithm, std::string_view bytes) {
  const std::unique_ptr<Hasher> hasher = Hasher::create(algorithm);
  hasher->add_bytes(bytes);
  return hasher->take_digest();
}

std::string combine_crcs(Algorithm algorithm, std::string_view first, std::string_view second,
                         uint64_t second_size) {
  MAYFLY_CHECK(is_crc(algorithm));
  if (algorithm == Algorithm::kCrc64Nvme) {
    return combine_words(kCrc64NvmePolynomial, first, second, second_size);
  }
  return combine_words(algorithm == Algorithm::kCrc32 ? kCrc32Polynomial : kCrc32cPolynomial, first,
                       second, second_size);
}

}  // namespace mayfly::s3
