// Every node increments one object with conditional writes, under seeded faults.

#include <random>
#include <set>

#include <gmock/gmock.h>

#include "fixture/test_cluster.h"
#include "frontend/s3/key_tree.h"
#include "frontend/s3/object_writer.h"
#include "simulator/shard_contents.h"

namespace mayfly::s3 {
namespace {

constexpr size_t kObjectSize = 5 * kBlockSize;  // Two chunks.

/// An object's ETag is its counter value, and its contents derive from that value.
struct History {
  bool is_stopping = false;
  uint64_t highest_confirmed = 0;  ///< Acknowledged to a writer, or returned to a reader.
  std::set<uint64_t> acknowledged;
};

EntryName get_counter_entry() { return {kRootDirectory, "counter"}; }

Task<Result<uint64_t>> read_counter(Context& context) {
  Result<ObjectReader> reader = co_await ObjectReader::open_object(context, get_counter_entry());
  if (reader.get_code() == kNoSuchKey) co_return 0;
  CO_RETURN_IF_ERROR(reader);
  std::string contents(reader->get_object().attributes.size, '\0');
  while (!reader->is_complete()) {
    CO_ASSIGN_OR_RETURN(const Piece piece, co_await reader->read_piece());
    const auto [begin, end] = piece.range;
    copy_blocks(piece.blocks, begin,
                std::as_writable_bytes(std::span(&contents[begin], end - begin)));
  }
  const uint64_t value = std::stoull(reader->get_object().metadata.etag);
  EXPECT_TRUE(contents == make_contents(kObjectSize, value)) << "value " << value;
  co_return value;
}

Task<Status> increment_counter(Context& context, History& history) {
  const uint64_t minimum = history.highest_confirmed;
  CO_ASSIGN_OR_RETURN(const uint64_t value, co_await read_counter(context));
  EXPECT_GE(value, minimum);
  history.highest_confirmed = std::max(history.highest_confirmed, value);

  CO_ASSIGN_OR_RETURN(auto writer,
                      co_await ObjectWriter::create_object(context, get_counter_entry()));
  WriteBuffer buffer = WriteBuffer::allocate({}, kObjectSize);
  make_contents(kObjectSize, value + 1).copy(buffer.storage.get(), kObjectSize);
  CO_RETURN_IF_ERROR(co_await writer.append_buffer(std::move(buffer)));
  co_await sleep_for(context.executor.get_random_duration(0ms, 400ms));
  const std::string etag = std::to_string(value);
  CO_RETURN_IF_ERROR(co_await writer.publish_object(
      {std::to_string(value + 1)},
      value == 0 ? WriteConditions{.must_be_absent = true} : WriteConditions{.if_match = etag}));
  EXPECT_TRUE(history.acknowledged.insert(value + 1).second) << "replaced twice: " << value;
  history.highest_confirmed = std::max(history.highest_confirmed, value + 1);
  co_return {};
}

Task<Status> run_client(Context& context, History& history) {
  while (!history.is_stopping) {
    const Status status = co_await increment_counter(context, history);
    EXPECT_THAT(status.get_code(), testing::AnyOf(0, kPreconditionFailed, EIO));
    co_await sleep_for(context.executor.get_random_duration(1ms, 800ms));
  }
  co_return {};
}

/// The pause may or may not end in an eviction.
void inject_faults(TestCluster& cluster, uint32_t seed) {
  std::mt19937 random(seed);
  const auto draw_node = [&] { return NodeId{static_cast<uint32_t>(random() % 5)}; };
  cluster.run_for(random() % 1000 * 1ms);
  cluster.get_network().set_conditions({.maximum_latency = 10ms,
                                        .loss_probability = 0.01,
                                        .duplicate_probability = 0.05,
                                        .reorder_probability = 0.01});
  const NodeId paused = draw_node();
  cluster.run_for(random() % 1000 * 1ms);
  cluster.pause_node(paused);
  cluster.run_for(random() % 4000 * 1ms);
  cluster.resume_node(paused);
  cluster.run_for(random() % 2000 * 1ms);
  cluster.crash_node(draw_node(), seed % 2 == 0);
  cluster.run_for(4s);
  cluster.get_network().set_conditions({});
}

void expect_no_files(TestCluster& cluster) {
  for (ShardId shard; shard.value < cluster.get_options().shard_count; ++shard.value) {
    const CopyId primary = cluster.get_latest_view().get_assignment(shard).primary;
    SimulatedNode& node = cluster.get_node(primary.node);
    const auto contents =
        node.run_task(read_shard_contents(*node.get_stack().find_copy(shard, primary)));
    EXPECT_EQ(contents->extents.size(), 0) << "shard " << shard.value;
    for (const auto& [key, value] : contents->records) {
      if (key.starts_with('I') || key.starts_with('T'))
        EXPECT_EQ(key, make_inode_key(kRootDirectory).bytes);
    }
  }
}

class RandomFaultsTest : public testing::TestWithParam<uint32_t> {};

TEST_P(RandomFaultsTest, ConditionalWritesAreAtomicAndLeakNothing) {
  History history;
  ClusterOptions options = make_test_options();
  if (GetParam() % 3 == 0) options.io_timeout = 1s;
  options.attach_services = [](SimulatedNode& node) {
    return std::make_shared<Context>(node.get_executor(), node.get_file_system(),
                                     node.get_stack().get_client_memory(), kMiB);
  };
  TestCluster cluster(options);
  for (const NodeId node : cluster.get_live_nodes()) {
    auto& context = cluster.get_node(node).get_services<Context>();
    std::ignore = cluster.get_client(node).start_task(run_client(context, history));
  }
  inject_faults(cluster, GetParam());
  history.is_stopping = true;
  cluster.restore_protection();
  cluster.run_for(15s);

  const NodeId survivor = cluster.get_live_nodes().front();
  const TestClient client = cluster.get_client(survivor);
  client.start_task(increment_counter(cluster.get_node(survivor).get_services<Context>(), history))
      .get();
  client.unlink_file(get_counter_entry()).get();
  cluster.run_for(15s);
  expect_no_files(cluster);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultsTest, testing::Range(0U, 24U));

}  // namespace
}  // namespace mayfly::s3
