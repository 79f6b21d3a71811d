#include "staging/posix_archive.h"

#include <sys/stat.h>

#include <gmock/gmock.h>

#include "base/units.h"
#include "staging/range_reader.h"
#include "staging/report_files.h"

namespace mayfly {
namespace {

using testing::Pair;

class PosixArchiveTest : public testing::Test, public ReportFiles {};

TEST_F(PosixArchiveTest, ReadsUnalignedSparseFileBackPastCache) {
  const auto file = *get_posix_archive().create_file(get_path("file"), 0600);
  const std::string data(70'001, 'x');
  std::string contents(3 * kMiB + data.size(), '\0');
  for (const uint64_t offset : {kMiB + 5, 3 * kMiB}) {
    ASSERT_TRUE(file->write_bytes(offset, std::as_bytes(std::span(data))));
    contents.replace(offset, data.size(), data);
  }
  ASSERT_TRUE(file->sync_data());
  const CopyBuffer buffer(64 * kKiB);
  FileChecksum checksum{contents.size()};
  for (const ByteRange range : {ByteRange{0, kMiB + 7}, ByteRange{kMiB + 7, contents.size()}}) {
    ASSERT_TRUE(file->bypass_cache(range));
    ASSERT_TRUE(RangeReader(*file, range, buffer, checksum).read_remaining_pieces());
  }
  EXPECT_EQ(checksum.get_value(), compute_crc64(contents));
}

TEST_F(PosixArchiveTest, ListsTypesAndNeitherFollowsSymlinkNorBlocksOnFifo) {
  Archive& archive = get_posix_archive();
  ASSERT_TRUE(archive.make_directory(get_path("directory"), 0700));
  ASSERT_TRUE(archive.make_symlink(get_path("symlink"), "log"));
  ASSERT_EQ(::mkfifo(get_path("fifo").c_str(), 0600), 0);
  std::map<std::string, EntryType> types;
  const auto entries = (*archive.open_directory(get_path("")))->read_entries(10);
  for (const ListedEntry& entry : *entries) types[entry.name] = entry.type;
  EXPECT_THAT(types, testing::ElementsAre(
                         Pair("directory", EntryType::kDirectory), Pair("fifo", EntryType::kOther),
                         Pair("log", EntryType::kRegular), Pair("symlink", EntryType::kSymlink)));
  EXPECT_EQ(archive.open_file(get_path("symlink"), OpenMode::kRead).get_code(), ELOOP);
  EXPECT_EQ((*archive.open_file(get_path("fifo"), OpenMode::kRead))->get_attributes()->type,
            EntryType::kOther);
}

TEST_F(PosixArchiveTest, KeepsMtimeBefore1970) {
  const PreservedAttributes attributes{01750, -1'500'000'001};
  ASSERT_TRUE(
      get_posix_archive().sync_directory(get_path(""), {attributes.mode, attributes.mtime_ns}));
  EXPECT_EQ(get_posix_archive().get_attributes(get_path(""))->preserved, attributes);
}

}  // namespace
}  // namespace mayfly
