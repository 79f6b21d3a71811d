#include "bench/content.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

namespace mayfly::bench {
namespace {

// A block is one fixed random pattern XORed with a 64-bit mask that is hashed from the file's key
// and the block's index. That loop has no multiplication, so it vectorizes with SSE2 alone.
constexpr size_t kBlockSize = 4096;
constexpr size_t kWordSize = sizeof(uint64_t);

static_assert(std::endian::native == std::endian::little);

const std::byte* get_pattern() {
  static const auto pattern = [] {
    std::array<uint64_t, kBlockSize / kWordSize> words;
    for (size_t index = 0; index < words.size(); ++index) words[index] = get_random_value(0, index);
    return words;
  }();
  return std::as_bytes(std::span(pattern)).data();
}

size_t get_length_in_block(uint64_t offset, size_t length) {
  return std::min<size_t>(length, kBlockSize - offset % kBlockSize);
}

void generate_within_block(uint64_t key, uint64_t offset, std::span<std::byte> data) {
  const std::byte* pattern = get_pattern() + offset % kBlockSize;
  uint64_t mask = std::rotr(get_random_value(key, offset / kBlockSize),
                            static_cast<int>(offset % kWordSize) * 8);
  const size_t word_count = data.size() / kWordSize;
  for (size_t index = 0; index < word_count; ++index) {
    uint64_t word;
    std::memcpy(&word, pattern + index * kWordSize, kWordSize);
    word ^= mask;
    std::memcpy(data.data() + index * kWordSize, &word, kWordSize);
  }
  for (size_t index = word_count * kWordSize; index < data.size(); ++index, mask >>= 8) {
    data[index] = pattern[index] ^ static_cast<std::byte>(mask);
  }
}

}  // namespace

uint64_t get_random_value(uint64_t seed, uint64_t index) {
  const std::array input = {seed, index};
  return XXH3_64bits(input.data(), sizeof(input));
}

Content::Content(uint64_t seed, std::string_view path)
    : key_(get_random_value(seed, XXH3_64bits(path.data(), path.size()))) {}

void Content::generate_bytes(uint64_t offset, std::span<std::byte> data) const {
  while (!data.empty()) {
    const size_t length = get_length_in_block(offset, data.size());
    generate_within_block(key_, offset, data.first(length));
    offset += length;
    data = data.subspan(length);
  }
}

Status Content::check_bytes(uint64_t offset, std::span<const std::byte> data) const {
  std::array<std::byte, kBlockSize> buffer;
  while (!data.empty()) {
    const auto expected = std::span(buffer).first(get_length_in_block(offset, data.size()));
    generate_within_block(key_, offset, expected);
    if (std::memcmp(expected.data(), data.data(), expected.size()) != 0) {
      const auto [expected_byte, actual_byte] = std::ranges::mismatch(expected, data);
      return make_error(EBADMSG, "wrong byte at offset {}: expected {:#04x}, read {:#04x}",
                        offset + (actual_byte - data.begin()), std::to_integer<int>(*expected_byte),
                        std::to_integer<int>(*actual_byte));
    }
    offset += expected.size();
    data = data.subspan(expected.size());
  }
  return {};
}

}  // namespace mayfly::bench
