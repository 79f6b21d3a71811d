// One process stands in for two on the same node: stdio opens files without the preload library.

#include <sys/mman.h>

#include <cstdio>
#include <cstring>

#include "preload/store_fixture.h"

namespace mayfly {
namespace {

constexpr size_t kMappingSize = 1 << 20;

struct Unmapper {
  void operator()(char* address) const { ::munmap(address, kMappingSize); }
};
using MappedBytes = std::unique_ptr<char[], Unmapper>;

MappedBytes map_descriptor(int descriptor) {
  return MappedBytes(static_cast<char*>(
      ::mmap(nullptr, kMappingSize, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0)));
}

MappedBytes map_through_kernel(const char* name) {
  const std::unique_ptr<FILE, int (*)(FILE*)> stream(std::fopen(name, "r+"), std::fclose);
  return map_descriptor(::fileno(stream.get()));
}

void check_mapping_coherence(int file, char* mapping) {
  EXPECT_STREQ(mapping, "abcd");
  ASSERT_EQ(::pwrite(file, "B", 1, 1), 1);
  EXPECT_STREQ(mapping, "aBcd");
  mapping[2] = 'C';
  EXPECT_EQ(read_text(file, 4, 0), "aBCd");
  mapping[0] = 'A';
  mapping[3] = 'x';
  ASSERT_EQ(::pwrite(file, "D", 1, 3), 1);
  EXPECT_STREQ(mapping, "ABCD");
  ASSERT_EQ(::pwrite(file, "E", 1, kMappingSize - 1), 1);
  EXPECT_EQ(mapping[kMappingSize - 1], 'E');
  mapping[3] = 'x';
  ASSERT_EQ(::ftruncate(file, 3), 0);
  EXPECT_STREQ(mapping, "ABC");
}

TEST_F(StoreTest, IsCoherentWithOwnMapping) {
  const FileDescriptor file = create_file("file", "abcd");
  check_mapping_coherence(file.get(), map_descriptor(file.get()).get());
  EXPECT_EQ(load_on_peer("file"), "ABC");
}

TEST_F(StoreTest, IsCoherentWithMappingOfPlainDescriptor) {
  const FileDescriptor file = create_file("file");
  const MappedBytes mapping = map_through_kernel("file");
  write_text(file.get(), "abcd");
  check_mapping_coherence(file.get(), mapping.get());
}

TEST_F(StoreTest, FsyncStoresPagesOfOtherDescriptors) {
  const FileDescriptor file = create_file("file", "abcd");
  const MappedBytes mapping = map_through_kernel("file");
  mapping[0] = 'A';
  ASSERT_EQ(::fsync(file.get()), 0);
  EXPECT_EQ(load_on_peer("file"), "Abcd");
}

TEST_F(StoreTest, PlainReaderSeesEveryWriteAndTruncate) {
  const FileDescriptor file = create_file("file");
  FILE* const stream = std::fopen("file", "r");
  for (const off_t offset : {0, 20'000'000}) {
    for (uint32_t seed = 1; seed <= 20; ++seed) {
      const std::string text = make_random_text(5000, seed);
      ASSERT_EQ(::pwrite(file.get(), text.data(), text.size(), offset), std::ssize(text));
      ASSERT_TRUE(read_text(::fileno(stream), 9000, offset) == text);
    }
  }
  ::close(::open("file", O_WRONLY | O_TRUNC));
  EXPECT_EQ(read_text(::fileno(stream), 9000, 0), "");
  std::fclose(stream);
}

}  // namespace
}  // namespace mayfly
