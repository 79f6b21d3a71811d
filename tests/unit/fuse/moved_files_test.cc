#include "frontend/fuse/operations/moved_files.h"

#include <unistd.h>

#include <gmock/gmock.h>

#include "fixture/test_cluster.h"
#include "metadata/protocol/messages.h"

namespace mayfly {
namespace {

using Answer = MovedFiles::Answer;

constexpr Caller kHiddenCaller = {.thread = 0};

/// A `rename` on `kClient` holds the lock of the root directory until `end_rename`.
class MovedFilesTest : public testing::Test {
 protected:
  MovedFilesTest() {
    moved_files.set_kernel_entries({std::bind_front(&MovedFilesTest::wait_for_lock, this),
                                    [](const EntryName&) { return false; }});
  }

  Task<bool> wait_for_lock(EntryName name) {
    ++notification_count;
    while (is_locked && name.directory == kRootDirectory) co_await sleep_for(1ms);
    co_return true;
  }

  void end_rename() {
    is_locked = false;
    cluster.run_briefly();
  }

  Task<Result<Answer>> select_answer(Caller caller, EntryName name, Attributes attributes) {
    moved_files.record_lookup(caller, name, attributes.id);
    co_return co_await moved_files.select_answer(caller, name, attributes, true);
  }

  Future<Answer> start_lookup(Caller caller, const EntryName& name) {
    return cluster.client.start_task(
        select_answer(caller, name, cluster.client.look_up(name).get()));
  }

  EntryName add_link(FileId directory = kRootDirectory) {
    EntryName name = cluster.make_name(kOtherShard, directory);
    cluster.observer.call(&FileSystem::make_link, directory, name.name, file.id).get();
    return name;
  }

  void look_up_other_files(bool is_hidden) {
    constexpr int kUnusedThread = 1 << 23;
    const FileId directory{kRootDirectory.value + 100};
    for (int index = 0; index < 10'000; ++index) {
      const Caller caller = {.thread = is_hidden ? 0 : kUnusedThread + index};
      const Attributes other{.id = {directory.value + 1 + index}};
      cluster.client.start_task(select_answer(caller, {directory, std::to_string(index)}, other))
          .get();
    }
  }

  TestCluster cluster;
  const TestFile file = cluster.add_file();
  const EntryName target = cluster.make_name(kOtherShard);
  const Caller visible_caller = {.thread = ::getpid()};
  bool is_locked = true;
  size_t notification_count = 0;
  MovedFiles moved_files{
      cluster.get_node(kClient).get_executor(), cluster.client.get_file_system(),
      [](pid_t) -> Task<std::optional<RenameCall>> { co_return RenameCall{.is_rename = true}; }};
};

TEST_F(MovedFilesTest, HardLinksGetTheSameNode) {
  const EntryName link = add_link();
  for (const Caller caller : {visible_caller, kHiddenCaller}) {
    for (const EntryName& name : {file.name, link, file.name})
      EXPECT_EQ(start_lookup(caller, name).get(), Answer::kFile);
  }
}

TEST_F(MovedFilesTest, LinkThatReturnsToItsOldNameGetsAnAlias) {
  add_link();
  start_lookup(visible_caller, file.name).get();
  cluster.observer.rename_entry(file.name, target).get();
  const auto answer = start_lookup(visible_caller, target);
  cluster.filter_requests<LookUp>(kClient, FrameAction::kHold);
  cluster.run_briefly();
  cluster.observer.rename_entry(target, file.name).get();
  cluster.release_frames();
  EXPECT_EQ(answer.get(), Answer::kAlias);
}

TEST_F(MovedFilesTest, HiddenLookupsOfAnotherLinkDoNotHideAMove) {
  const FileId directory = cluster.add_directory().id;
  const EntryName early_link = add_link(directory);
  const EntryName late_link = add_link(directory);
  start_lookup(kHiddenCaller, file.name).get();
  EXPECT_EQ(start_lookup(kHiddenCaller, early_link).get(), Answer::kFile);
  cluster.observer.rename_entry(file.name, target).get();
  EXPECT_EQ(start_lookup(kHiddenCaller, late_link).get(), Answer::kStale);
  EXPECT_EQ(start_lookup(kHiddenCaller, late_link).get(), Answer::kFile);
  EXPECT_EQ(start_lookup(kHiddenCaller, target).get(), Answer::kStale);
}

TEST_F(MovedFilesTest, ManyLookupsBetweenThoseOfARenameDoNotHideAMove) {
  for (const Caller caller : {visible_caller, kHiddenCaller}) start_lookup(caller, file.name).get();
  for (const bool is_hidden : {false, true}) look_up_other_files(is_hidden);
  cluster.observer.rename_entry(file.name, target).get();
  EXPECT_EQ(start_lookup(visible_caller, target).get(), Answer::kAlias);
  EXPECT_EQ(start_lookup(kHiddenCaller, target).get(), Answer::kStale);
  EXPECT_LE(notification_count, 5);
}

TEST_F(MovedFilesTest, OldHiddenLookupIsForgottenOnceItsDirectoryWasUnlocked) {
  start_lookup(kHiddenCaller, file.name).get();
  look_up_other_files(/*is_hidden=*/true);
  end_rename();
  cluster.observer.rename_entry(file.name, target).get();
  EXPECT_EQ(start_lookup(kHiddenCaller, target).get(), Answer::kFile);
}

}  // namespace
}  // namespace mayfly
