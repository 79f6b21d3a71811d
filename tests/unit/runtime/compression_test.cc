#include "runtime/tcp/compression.h"

#include <algorithm>
#include <random>

#include <gtest/gtest.h>

namespace mayfly {
namespace {

TEST(CompressionTest, RestoresRandomBytesOfAnySize) {
  for (const size_t size : {0, 1, 1000, 1'000'000}) {
    std::string bytes(size, '\0');
    std::ranges::generate(bytes, std::minstd_rand(size));
    EXPECT_TRUE(*decompress_bytes(compress_bytes(bytes)) == bytes) << size;
  }
}

TEST(CompressionTest, ShrinksATableAndRejectsAWrongSize) {
  std::string table;
  for (int rank = 0; rank < 1000; ++rank) table += fmt::format("host{} /tmp/mayfly/mnt ", rank);
  const CompressedBytes compressed = compress_bytes(table);
  EXPECT_LT(compressed.bytes.size(), table.size() / 4);
  EXPECT_EQ(*decompress_bytes(compressed), table);
  for (const uint32_t size : {compressed.original_size - 1, compressed.original_size + 1}) {
    EXPECT_EQ(decompress_bytes({size, compressed.bytes}).get_code(), EBADMSG);
  }
}

}  // namespace
}  // namespace mayfly
