#include "staging/archive/archive_mount.h"

#include <linux/magic.h>

#include <fstream>

#include <gtest/gtest.h>

#include "staging/report_files.h"

namespace mayfly {
namespace {

ArchiveMount make_nfs_mount() { return {"/archive/results", 77, "/archive", NFS_SUPER_MAGIC, "a"}; }

TEST(ArchiveMountTest, AcceptsOtherNodeAndReplacedDirectory) {
  EXPECT_TRUE(
      compare_archive_mounts(make_nfs_mount(), {"/archive", 2, "/archive", NFS_SUPER_MAGIC, "b"}));
}

TEST(ArchiveMountTest, AcceptsTheExportingNode) {
  const ArchiveMount server{"/archive/results", 77, "/", XFS_SUPER_MAGIC, "b"};
  EXPECT_TRUE(compare_archive_mounts(make_nfs_mount(), server));
  EXPECT_TRUE(compare_archive_mounts(server, make_nfs_mount()));
}

TEST(ArchiveMountTest, RefusesTheDirectoryBelowTheMount) {
  for (const ArchiveMount& actual :
       {ArchiveMount{"/archive", 77, "/", XFS_SUPER_MAGIC, "a"},
        ArchiveMount{"/archive/results", 78, "/", NFS_SUPER_MAGIC, "b"},
        ArchiveMount{"/archive", 1, "/archive", AUTOFS_SUPER_MAGIC, "b"}}) {
    EXPECT_EQ(compare_archive_mounts(make_nfs_mount(), actual).get_code(), ENOMEDIUM);
  }
}

TEST(ArchiveMountTest, RefusesLocalDisksOfTheSameImage) {
  const ArchiveMount expected{"/results", 77, "/", EXT4_SUPER_MAGIC, "a"};
  EXPECT_TRUE(compare_archive_mounts(expected, expected));
  EXPECT_EQ(
      compare_archive_mounts(expected, {"/results", 77, "/", EXT4_SUPER_MAGIC, "b"}).get_code(),
      ENOMEDIUM);
}

TEST(ArchiveMountTest, CheckerFollowsChangesOfTheDirectory) {
  const ReportFiles files;
  const std::string path = files.get_path("archive");
  std::filesystem::create_directory(path);
  const ArchiveMount mount = *describe_archive_mount(path + "/not/created");
  EXPECT_EQ(mount.existing_directory, path);
  MountChecker checker;
  EXPECT_TRUE(checker.check_mount(mount));
  std::filesystem::rename(path, path + ".away");
  std::filesystem::create_directory_symlink("/proc", path);
  EXPECT_EQ(checker.check_mount(mount).get_code(), ENOMEDIUM);
  std::filesystem::remove(path);
  std::ofstream(path).put('x');
  EXPECT_EQ(checker.check_mount(mount).get_code(), ENOMEDIUM);
  std::filesystem::remove(path);
  EXPECT_TRUE(checker.check_mount(mount));
}

}  // namespace
}  // namespace mayfly
