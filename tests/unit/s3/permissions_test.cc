#include "frontend/s3/permissions.h"

#include <gmock/gmock.h>

#include "fixture/test_cluster.h"
#include "frontend/s3/key_listing.h"
#include "frontend/s3/key_tree.h"
#include "frontend/s3/object_writer.h"

namespace mayfly::s3 {
namespace {

Task<Status> open_entry(Context& context, EntryName entry) {
  CO_RETURN_IF_ERROR(co_await ObjectReader::open_object(context, entry));
  co_return {};
}

Task<Status> put_entry(Context& context, EntryName entry) {
  CO_ASSIGN_OR_RETURN(auto writer, co_await ObjectWriter::create_object(context, std::move(entry)));
  co_return co_await writer.publish_object({}, {});
}

TEST(S3PermissionsTest, ModeBitsRestrictAllUsersButRoot) {
  for (const uid_t user : {0, 1000}) {
    TestCluster cluster;
    const TestClient client = cluster.get_client(kClient);
    const FileId bucket = cluster.add_directory().id;
    const EntryName entry{bucket, "key"};
    const FileId file = client.store_file(entry, "data").get();
    SimulatedNode& node = cluster.get_node(kClient);
    const auto file_system = create_permission_checking_file_system(node.get_file_system(), user);
    Context context{node.get_executor(), *file_system, node.get_stack().get_client_memory(), kMiB};
    const int expected = user == 0 ? 0 : EACCES;

    client.set_attributes(file, {.mode = 0}).get();
    EXPECT_EQ(client.start_task(open_entry(context, entry)).get_code(), expected);
    client.set_attributes(bucket, {.mode = 0}).get();
    const KeyQuery query{.max_count = 1};
    EXPECT_EQ(client.start_task(find_key(*file_system, bucket, "key")).get_code(), expected);
    EXPECT_EQ(client.start_task(list_keys(*file_system, bucket, query)).get_code(), expected);
    client.set_attributes(bucket, {.mode = 0555}).get();
    EXPECT_EQ(client.start_task(find_key(*file_system, bucket, "key")).get_code(), 0);
    EXPECT_EQ(client.start_task(put_entry(context, entry)).get_code(), expected);
    EXPECT_EQ(client.start_task(create_directories(*file_system, bucket, "a/b")).get_code(),
              expected);
    EXPECT_EQ(client.start_task(delete_key(*file_system, bucket, "key", {})).get_code(), expected);
    cluster.run_briefly();
  }
  EXPECT_EQ(describe_error(EACCES).name, "AccessDenied");
}

}  // namespace
}  // namespace mayfly::s3
