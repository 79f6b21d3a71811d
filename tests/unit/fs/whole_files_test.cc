#include "metadata/files/whole_files.h"

#include "file_system_fixture.h"

namespace mayfly {
namespace {

class WholeFileTest : public FileSystemTest {
 protected:
  Future<Empty> create_file(const EntryName& target) const {
    return client.call(&FileSystem::create_whole_file, target.directory, target.name,
                       WholeFile{0640, 1234, std::as_bytes(std::span(contents))});
  }

  const EntryName name = cluster.make_name();
  std::string contents = make_contents(kBlockSize + 1);
};

TEST_F(WholeFileTest, IsOneMutationAndLeavesAClosedFile) {
  client.make_directory(cluster.make_name()).get();
  cluster.take_requests();
  create_file(name).get();
  cluster.run_briefly();
  EXPECT_EQ(cluster.take_requests().size(), 2);
  const Attributes attributes = observer.look_up(name).get();
  EXPECT_EQ(attributes.mode, 0640);
  EXPECT_EQ(attributes.mtime_ns, 1234);
  EXPECT_FALSE(attributes.has_writer);
  EXPECT_EQ(observer.load_file(name).get(), contents);
}

TEST_F(WholeFileTest, RefusesAnExistingNameAndMoreThanOneChunk) {
  EXPECT_EQ(create_file(file.name).get_code(), EEXIST);
  EXPECT_EQ(observer.load_file(file.name).get(), "data");
  contents = make_contents(cluster.get_layout().chunk_size + 1);
  EXPECT_EQ(create_file(name).get_code(), EINVAL);
  EXPECT_EQ(observer.look_up(name).get_code(), ENOENT);
}

TEST_F(WholeFileTest, HappensOnceAcrossAFailover) {
  cluster.filter_replies<CreateWholeFile>(kPrimary, FrameAction::kDrop);
  const auto create = create_file(name);
  cluster.run_briefly();
  ASSERT_FALSE(create.is_ready());
  cluster.crash_and_evict(kPrimary);
  EXPECT_EQ(create.get_code(), 0);
  EXPECT_EQ(observer.load_file(name).get(), contents);
}

}  // namespace
}  // namespace mayfly
