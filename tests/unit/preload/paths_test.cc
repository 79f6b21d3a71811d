#include <cstdio>

#include "preload/store_fixture.h"

namespace mayfly {
namespace {

int get_open_error(const char* path, int flags) {
  return get_error(FileDescriptor(::open(path, flags, 0644)).get());
}

auto get_fields(const struct stat& status) {
  return std::tuple(status.st_dev, status.st_ino, status.st_mode, status.st_nlink, status.st_uid,
                    status.st_gid, status.st_size, status.st_blocks, status.st_blksize,
                    status.st_mtim.tv_sec, status.st_mtim.tv_nsec, status.st_ctim.tv_nsec);
}

TEST_F(StoreTest, StatusEqualsTheKernels) {
  const FileDescriptor file = create_file("file", "data");
  FILE* const stream = std::fopen("file", "r");
  struct stat expected = {};
  ASSERT_EQ(::fstat(::fileno(stream), &expected), 0);
  std::fclose(stream);
  struct stat status = {};
  ASSERT_EQ(::stat("file", &status), 0);
  EXPECT_EQ(get_fields(status), get_fields(expected));
  ASSERT_EQ(::fstat(file.get(), &status), 0);
  EXPECT_EQ(get_fields(status), get_fields(expected));
  struct statx extended = {};
  ASSERT_EQ(::statx(file.get(), "", AT_EMPTY_PATH, STATX_BASIC_STATS, &extended), 0);
  EXPECT_EQ(std::tuple(extended.stx_ino, extended.stx_size, extended.stx_mtime.tv_nsec),
            std::tuple(expected.st_ino, 4U, static_cast<uint32_t>(expected.st_mtim.tv_nsec)));
}

TEST_F(StoreTest, ReportsErrorsOfPaths) {
  create_file("file");
  std::filesystem::create_directories("parent/child");
  ASSERT_EQ(::symlink("loop", "loop"), 0);
  ASSERT_EQ(::symlink("file", "link"), 0);
  EXPECT_EQ(get_open_error("missing", O_RDONLY), ENOENT);
  EXPECT_EQ(get_open_error("missing/file", O_CREAT), ENOENT);
  EXPECT_EQ(get_open_error("file/", O_RDONLY), ENOTDIR);
  EXPECT_EQ(get_open_error("file/.", O_RDONLY), ENOTDIR);
  EXPECT_EQ(get_open_error("file/../file", O_RDONLY), ENOTDIR);
  EXPECT_EQ(get_open_error("file", O_CREAT | O_EXCL), EEXIST);
  EXPECT_EQ(get_open_error("link", O_CREAT | O_EXCL), EEXIST);
  EXPECT_EQ(get_open_error("link", O_NOFOLLOW), ELOOP);
  EXPECT_EQ(get_open_error("loop", O_RDONLY), ELOOP);
  EXPECT_EQ(get_open_error("parent", O_WRONLY), EISDIR);
  EXPECT_EQ(get_open_error("parent", O_CREAT), EISDIR);
  EXPECT_EQ(get_open_error("new/", O_CREAT), EISDIR);
  EXPECT_EQ(get_open_error(std::string(256, 'n').c_str(), O_CREAT), ENAMETOOLONG);
  EXPECT_EQ(get_error(::access("file", X_OK)), EACCES);
  EXPECT_EQ(get_error(::mkdir("file", 0755)), EEXIST);
  EXPECT_EQ(get_error(::mkdir(".", 0755)), EEXIST);
  EXPECT_EQ(get_error(::unlink("parent")), EISDIR);
  EXPECT_EQ(get_error(::unlink("missing")), ENOENT);
  EXPECT_EQ(get_error(::rmdir("file")), ENOTDIR);
  EXPECT_EQ(get_error(::rmdir("parent")), ENOTEMPTY);
  EXPECT_EQ(get_error(::rmdir("parent/child/.")), EINVAL);
  EXPECT_EQ(get_error(::rename("file", "parent")), EISDIR);
  EXPECT_EQ(get_error(::rename("parent", "file")), ENOTDIR);
  EXPECT_EQ(get_error(::rename("parent", "parent/child/moved")), EINVAL);
  EXPECT_EQ(get_error(::rename("file", "file")), 0);
  EXPECT_EQ(get_error(::rename("file", (peer_directory / "other").c_str())), EXDEV);
  EXPECT_EQ(get_error(::renameat2(AT_FDCWD, "file", AT_FDCWD, "link", RENAME_NOREPLACE)), EEXIST);
  EXPECT_EQ(get_error(::renameat2(AT_FDCWD, "file", AT_FDCWD, "file", RENAME_NOREPLACE)), EEXIST);
}

TEST_F(StoreTest, FollowsSymlinksAndParents) {
  std::filesystem::create_directories("parent/child");
  create_file("parent/file", "inner");
  create_file("file", "outer");
  ASSERT_EQ(::symlink("parent/child", "relative"), 0);
  ASSERT_EQ(::symlink("/dev", "absolute"), 0);
  ASSERT_EQ(::symlink("created", "dangling"), 0);
  const auto load_path = [](const std::filesystem::path& path) {
    return read_text(FileDescriptor(::open(path.c_str(), O_RDONLY)).get(), 5);
  };
  EXPECT_EQ(load_path("relative/../file"), "inner");
  EXPECT_EQ(load_path(directory / "parent//./child/../../file"), "outer");
  EXPECT_EQ(load_path(".." / directory.filename() / "file"), "outer");
  EXPECT_EQ(load_path("absolute/zero"), std::string(5, '\0'));
  EXPECT_EQ(load_path(directory / std::filesystem::path("/dev/zero").lexically_relative(directory)),
            std::string(5, '\0'));
  EXPECT_EQ(get_open_error("dangling", O_CREAT), 0);
  EXPECT_TRUE(std::filesystem::is_regular_file(peer_directory / "created"));
  EXPECT_TRUE(std::filesystem::is_symlink("dangling"));
}

TEST_F(StoreTest, RelativePathsFollowRenamedDirectory) {
  ASSERT_EQ(::mkdir("old", 0755), 0);
  const FileDescriptor parent(::open("old", O_RDONLY));
  ASSERT_EQ(::fchdir(parent.get()), 0);
  std::filesystem::rename(peer_directory / "old", peer_directory / "new");
  std::filesystem::create_directory(peer_directory / "old");
  create_file("first", "data");
  EXPECT_EQ(::renameat(parent.get(), "first", AT_FDCWD, "second"), 0);
  EXPECT_EQ(load_on_peer("new/second"), "data");
}

TEST_F(StoreTest, AppliesUmask) {
  const mode_t original_mask = ::umask(027);
  ::close(::creat("file", 0666));
  ::mkdir("child", 0777);
  ::umask(original_mask);
  EXPECT_EQ(std::filesystem::status("file").permissions(), std::filesystem::perms(0640));
  EXPECT_EQ(std::filesystem::status("child").permissions(), std::filesystem::perms(0750));
}

TEST_F(StoreTest, DirectoryInheritsTheSetgidBit) {
  ASSERT_EQ(::chmod(".", 02770), 0);
  ASSERT_EQ(::mkdir("child", 0700), 0);
  EXPECT_EQ(std::filesystem::status(peer_directory / "child").permissions(),
            std::filesystem::perms(02700));
}

TEST_F(StoreTest, ChecksPermissions) {
  const int expected_error = ::geteuid() == 0 ? 0 : EACCES;
  ASSERT_EQ(::mkdir("child", 0700), 0);
  const FileDescriptor file(::open("child/file", O_RDWR | O_CREAT, 0));
  EXPECT_EQ(get_open_error("child/file", O_RDONLY), expected_error);
  EXPECT_EQ(get_open_error("child/file", O_WRONLY | O_CREAT), expected_error);
  EXPECT_EQ(::fchmod(file.get(), 0400), 0);
  write_text(file.get(), "data");
  EXPECT_EQ(get_open_error("child/file", O_RDONLY), 0);
  ASSERT_EQ(::chmod("child", 0500), 0);
  EXPECT_EQ(get_open_error("child/file", O_CREAT), 0);
  EXPECT_EQ(get_open_error("child/other", O_CREAT), expected_error);
  ASSERT_EQ(::chmod("child", 0600), 0);
  EXPECT_EQ(get_error(::access("child/file", F_OK)), expected_error);
  ASSERT_EQ(::chmod("child", 0700), 0);
}

TEST_F(StoreTest, SeesEveryChangeOfAnotherNode) {
  for (size_t size = 1; size <= 100; ++size) {
    const std::string contents = make_random_text(size, size);
    store_file(peer_directory / (size % 2 == 0 ? "file" : "temporary"), contents);
    if (size % 2 != 0)
      std::filesystem::rename(peer_directory / "temporary", peer_directory / "file");
    for (int repetition = 0; repetition < 3; ++repetition) {
      ASSERT_EQ(std::filesystem::file_size("file"), size);
      ASSERT_EQ(read_text(FileDescriptor(::open("file", O_RDONLY)).get(), 200), contents);
    }
  }
  std::filesystem::remove(peer_directory / "file");
  EXPECT_EQ(get_open_error("file", O_RDONLY), ENOENT);
}

}  // namespace
}  // namespace mayfly
