#include "client/library/mount_list.h"

#include <sys/mman.h>
#include <sys/sysmacros.h>

#include <gtest/gtest.h>

#include "base/file_descriptor.h"

namespace mayfly::client {
namespace {

std::unique_ptr<MountList> parse_text(std::string_view text) {
  const FileDescriptor file(::memfd_create("mountinfo", 0));
  EXPECT_EQ(::pwrite(file.get(), text.data(), text.size(), 0), std::ssize(text));
  auto list = std::make_unique<MountList>();
  list->read_file(file.get());
  return list;
}

TEST(MountListTest, DecodesEntriesAfterLongLines) {
  const auto list =
      parse_text("1 0 0:30 / / rw - overlay overlay lowerdir=" + std::string(20'000, 'x') + "\n" +
                 "2 1 0:51 / /mnt/a\\040b\\134 rw shared:7 - fuse.mayfly mayfly-12 rw,user_id=0\n");
  ASSERT_EQ(list->get_entries().size(), 1);
  const MountEntry& mount = list->get_entries()[0];
  EXPECT_EQ(mount.socket_name, "mayfly-12");
  EXPECT_EQ(mount.directory, "/mnt/a b\\");
  EXPECT_EQ(mount.device, makedev(0, 51));
}

TEST(MountListTest, KeepsEachDeviceOnce) {
  const auto list = parse_text(
      "2 1 0:51 / /covered rw - fuse.mayfly mayfly-1 rw\n"
      "3 1 0:52 / /whole rw - fuse.mayfly mayfly-2 rw\n"
      "4 1 0:52 /raw /partial rw - fuse.mayfly mayfly-2 rw\n"
      "5 2 0:53 / /covered/child rw - tmpfs tmpfs rw\n");
  ASSERT_EQ(list->get_entries().size(), 2);
  EXPECT_EQ(list->get_entries()[1].socket_name, "mayfly-2");
}

TEST(MountListTest, IgnoresMountsBeyondItsCapacity) {
  std::string text;
  for (size_t id = 2; id < 2 * MountList::kMaxMountCount; ++id) {
    text += std::to_string(id) + " 1 0:" + std::to_string(id) +
            " / /mount rw - fuse.mayfly mayfly-1 rw\n";
  }
  EXPECT_EQ(parse_text(text)->get_entries().size(), MountList::kMaxMountCount);
}

}  // namespace
}  // namespace mayfly::client
