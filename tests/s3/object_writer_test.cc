#include "s3/object_writer.h"

#include <gmock/gmock.h>

#include "fixture/test_cluster.h"
#include "s3/key_tree.h"

namespace mayfly::s3 {
namespace {

/// Puts an object whose directory moves, and gets a file of that name, just after the first check.
Task<Status> put_during_move(Context& context, EntryName entry) {
  CO_ASSIGN_OR_RETURN(auto writer, co_await ObjectWriter::create_object(context, entry));
  bool has_moved = false;
  const auto check_path = [&]() -> Task<Status> {
    if (std::exchange(has_moved, true)) co_return make_moved_directory_error();
    constexpr std::string_view kContents = "newer";
    co_return co_await context.file_system.create_whole_file(
        entry.directory, entry.name, {.contents = std::as_bytes(std::span(kContents))});
  };
  co_return co_await writer.publish_object({}, {}, check_path);
}

TEST(ObjectWriterTest, ReplacesNoFileThatIsNewerThanTheCheckOfItsPath) {
  TestCluster cluster;
  const TestClient client = cluster.get_client(kClient);
  SimulatedNode& node = cluster.get_node(kClient);
  Context context{node.get_executor(), node.get_file_system(), node.get_stack().get_client_memory(),
                  kMiB};
  const EntryName entry = cluster.make_name();
  EXPECT_EQ(client.start_task(put_during_move(context, entry)).get_code(), kServiceUnavailable);
  EXPECT_EQ(client.load_file(entry).get(), "newer");
  cluster.run_briefly();
}

}  // namespace
}  // namespace mayfly::s3
