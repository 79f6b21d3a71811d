#include "frontend/s3/object_reader.h"

#include <gmock/gmock.h>

#include "fixture/test_cluster.h"
#include "fs/api/forwarding_file_system.h"
#include "metadata/protocol/messages.h"

namespace mayfly::s3 {
namespace {

/// Every file is being imported, and its data takes a minute to arrive.
class SlowImportFileSystem : public ForwardingFileSystem {
 public:
  using ForwardingFileSystem::ForwardingFileSystem;

  Task<Result<AnnotatedAttributes>> get_annotated_attributes(FileId file) override {
    CO_ASSIGN_OR_RETURN(auto found, co_await get_target().get_annotated_attributes(file));
    found.attributes.is_importing = true;
    co_return found;
  }

  Task<Result<ReadResult>> read_file(FileHandle handle, uint64_t offset, uint64_t length) override {
    if (!std::exchange(has_waited_, true)) co_await sleep_for(1min);
    co_return co_await get_target().read_file(handle, offset, length);
  }

 private:
  bool has_waited_ = false;
};

Task<Status> download_object(Context& context, EntryName entry, Duration delay = {}) {
  CO_ASSIGN_OR_RETURN(ObjectReader reader, co_await ObjectReader::open_object(context, entry));
  co_await sleep_for(delay);
  while (!reader.is_complete()) CO_RETURN_IF_ERROR(co_await reader.read_piece());
  co_return {};
}

class ObjectReaderTest : public testing::Test {
 protected:
  Context make_context(FileSystem& file_system) {
    SimulatedNode& node = cluster.get_node(kClient);
    return {node.get_executor(), file_system, node.get_stack().get_client_memory(), kMiB};
  }

  TestCluster cluster;
  TestClient client = cluster.get_client(kClient);
  TestClient observer = cluster.get_client(kObserver);
  Context context = make_context(client.get_file_system());
};

TEST_F(ObjectReaderTest, DamagedEmptyFileIsAnError) {
  const TestFile file = cluster.add_file("");
  observer.set_attributes(file.id, {.marks_damaged = true}).get();
  EXPECT_EQ(client.start_task(download_object(context, file.name)).get_code(), EIO);
}

TEST_F(ObjectReaderTest, ChangeIsDetectedWhileAClosedWriterIsStillRegistered) {
  const TestFile file = cluster.add_file();
  const FileHandle handle = observer.open_file(file.id, kWritable).get();
  cluster.filter_requests<PublishWrites>(kObserver, FrameAction::kDrop);
  std::ignore = observer.close_file(handle);
  cluster.run_briefly();
  const Future<Empty> download = client.start_task(download_object(context, file.name, 500ms));
  cluster.run_briefly();
  cluster.get_client(kSpare).store_file(file.name, "DATA").get();
  EXPECT_EQ(download.get_code(), EIO);
}

TEST_F(ObjectReaderTest, ChangeIsDetectedAfterAKilledWriter) {
  const TestFile file = cluster.add_file();
  const FileHandle handle = observer.open_file(file.id, kWritable).get();
  observer.set_attributes(file.id, {.marks_killed_writer = true}).get();
  client.start_task(download_object(context, file.name, 500ms)).get();
  const Future<Empty> download = client.start_task(download_object(context, file.name, 500ms));
  cluster.run_briefly();
  observer.write_file(handle, 0, "DATA").get();
  observer.call(&FileSystem::sync_file, handle).get();
  EXPECT_EQ(download.get_code(), EIO);
}

TEST_F(ObjectReaderTest, DownloadThatOvertakesACloseKeepsTheCtime) {
  const TestFile file = cluster.add_file();
  const FileHandle handle = observer.open_file(file.id, kWritable).get();
  observer.write_file(handle, 0, "DATA").get();
  observer.call(&FileSystem::sync_file, handle).get();
  const int64_t expected = client.look_up(file.name).get().ctime_ns;
  cluster.filter_requests<PublishWrites>(kObserver, FrameAction::kDrop);
  std::ignore = observer.close_file(handle);
  cluster.run_briefly();
  client.start_task(download_object(context, file.name)).get();
  EXPECT_EQ(client.look_up(file.name).get().ctime_ns, expected);
}

TEST_F(ObjectReaderTest, EtagIsNotFinalDuringAWriteToSeveralChunks) {
  const uint64_t chunk_size = cluster.get_layout().chunk_size;
  // The second chunks of the files have different primaries.
  for (int index = 0; index < 8; ++index) {
    const TestFile file = cluster.add_file(std::string(chunk_size + 1, 'a'));
    const auto get_etag = [&] {
      return make_object({client.look_up(file.name).get()}).metadata.etag;
    };
    const FileHandle handle = observer.open_file(file.id, kWritable).get();
    for (const NodeId node : {kPrimary, kBackup, kSpare, kClient})
      cluster.filter_replies<WriteData>(node, FrameAction::kHold);
    const Future<Empty> write = observer.write_file(handle, chunk_size - 1, "bb");
    cluster.run_briefly();
    ASSERT_FALSE(write.is_ready());
    const std::string earlier_etag = get_etag();
    cluster.release_frames();
    write.get();
    observer.close_file(handle).get();
    EXPECT_NE(get_etag(), earlier_etag) << index;
  }
}

TEST_F(ObjectReaderTest, HoldsNoBufferWhileItWaitsForAnImport) {
  const TestFile file = cluster.add_file();
  SlowImportFileSystem file_system(client.get_file_system());
  Context slow_context = make_context(file_system);
  const Future<Empty> download = client.start_task(download_object(slow_context, file.name));
  cluster.run_briefly();
  const auto acquire_all_buffers = [](Context& owner) -> Task<Status> {
    const Credit credit = co_await owner.buffer_memory.acquire(owner.memory_bytes * 3 / 4);
    co_return {};
  };
  client.start_task(acquire_all_buffers(slow_context)).get();
  EXPECT_FALSE(download.is_ready());
  download.get();
  cluster.run_briefly();
}

}  // namespace
}  // namespace mayfly::s3
