#include "staging/archive/posix_archive.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <csignal>
#include <thread>

#include <gmock/gmock.h>

#include "base/file_descriptor.h"
#include "base/units.h"
#include "staging/archive/range_reader.h"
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

TEST_F(PosixArchiveTest, WaitsUntilLeaseIsReleased) {
  const FileDescriptor holder(::open(get_path("leased").c_str(), O_RDWR | O_CREAT, 0600));
  ASSERT_EQ(::write(holder.get(), "data", 4), 4);
  // Unlike SIGIO, this signal is ignored by default.
  ASSERT_EQ(::fcntl(holder.get(), F_SETSIG, SIGURG), 0);
  ASSERT_EQ(::fcntl(holder.get(), F_SETLEASE, F_WRLCK), 0);
  const std::jthread releaser([&](const std::stop_token& stop) {
    while (::fcntl(holder.get(), F_GETLEASE) == F_WRLCK && !stop.stop_requested()) {
      std::this_thread::sleep_for(50ms);
    }
    ::fcntl(holder.get(), F_SETLEASE, F_UNLCK);
  });
  const auto file = get_posix_archive().open_file(get_path("leased"), OpenMode::kRead);
  ASSERT_TRUE(file);
  std::array<std::byte, 8> bytes{};
  EXPECT_EQ(*(*file)->read_bytes(0, bytes), 4);
}

TEST_F(PosixArchiveTest, KeepsMtimeBefore1970) {
  const PreservedAttributes attributes{01750, -1'500'000'001};
  ASSERT_TRUE(
      get_posix_archive().sync_directory(get_path(""), {attributes.mode, attributes.mtime_ns}));
  EXPECT_EQ(get_posix_archive().get_attributes(get_path(""))->preserved, attributes);
}

}  // namespace
}  // namespace mayfly
