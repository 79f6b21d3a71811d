#include "frontend/s3/key_listing.h"

#include <random>
#include <set>

#include <gmock/gmock.h>

#include "fixture/test_cluster.h"
#include "frontend/s3/key_tree.h"

namespace mayfly::s3 {
namespace {

class KeyListingTest : public testing::Test {
 protected:
  /// The characters lie on both sides of the slash.
  std::string draw_text(size_t max_length) {
    constexpr std::string_view kCharacters = "a//-0\xe9";
    std::string text(random() % (max_length + 1), '\0');
    for (char& character : text) character = kCharacters[random() % kCharacters.size()];
    return text;
  }

  /// Makes `key` a file, a marker or an empty directory, unless it conflicts with another.
  void add_key(const std::string& key) {
    if (!check_key(key, kMaxKeyLength)) return;
    const auto entry = client.start_task(create_directories(file_system, kRootDirectory, key));
    if (entry.get_code() != 0) return;
    if (!key.ends_with('/')) {
      if (client.store_file(entry.get(), "").get_code() == 0) keys.insert(key);
    } else if (random() % 2 == 0) {
      const AttributeChange change{.annotation = encode(ObjectMetadata{}).bytes};
      client.set_attributes(entry.get().directory, change).get();
      keys.insert(key);
    }
  }

  std::vector<std::string> list_all_pages(KeyQuery query) const {
    std::vector<std::string> lines;
    while (true) {
      const KeyPage page = client.start_task(list_keys(file_system, kRootDirectory, query)).get();
      for (const ListedKey& line : page.keys) lines.push_back(line.key);
      if (!page.is_truncated) return lines;
      EXPECT_EQ(page.keys.size(), query.max_count);
      query.after_key = lines.back();
    }
  }

  std::vector<std::string> compute_expected_lines(const KeyQuery& query) const {
    std::set<std::string> lines;
    for (std::string key : keys) {
      if (!key.starts_with(query.prefix)) continue;
      const size_t index = key.find(query.delimiter, query.prefix.size());
      if (!query.delimiter.empty() && index != std::string::npos) {
        key.resize(index + query.delimiter.size());
      }
      if (key > query.after_key) lines.insert(key);
    }
    return {lines.begin(), lines.end()};
  }

  TestCluster cluster;
  const TestClient& client = cluster.client;
  FileSystem& file_system = client.get_file_system();
  std::mt19937 random;
  std::set<std::string> keys;
};

TEST_F(KeyListingTest, RandomQueriesAgreeWithASortedSet) {
  for (int count = 0; count < 600; ++count) add_key(draw_text(7));
  ASSERT_GT(keys.size(), 100);
  const std::vector<std::string> delimiters{"", "", "/", "/", "-", "a/", "/0"};
  for (int count = 0; count < 600; ++count) {
    KeyQuery query{draw_text(3), delimiters[random() % delimiters.size()], "", 1 + random() % 12};
    if (count % 2 == 0) query.after_key = (count % 4 == 0 ? query.prefix : "") + draw_text(4);
    ASSERT_EQ(list_all_pages(query), compute_expected_lines(query))
        << "prefix " << query.prefix << ", delimiter " << query.delimiter << ", after "
        << query.after_key << ", page size " << query.max_count;
  }
}

TEST_F(KeyListingTest, PageCostsNoMoreRequestsInALargerDirectory) {
  const auto count_page_requests = [&](int file_count) {
    for (int index = 0; index < file_count; ++index) add_key(fmt::format("{:0200}", index));
    cluster.run_for(1s);
    const KeyQuery query{.after_key = fmt::format("{:0200}", 50), .max_count = 20};
    client.start_task(list_keys(file_system, kRootDirectory, query)).get();  // Fills the cache.
    cluster.take_requests();
    EXPECT_TRUE(
        client.start_task(list_keys(file_system, kRootDirectory, query)).get().is_truncated);
    return cluster.take_requests().size();
  };
  const size_t small_count = count_page_requests(100);
  EXPECT_LE(count_page_requests(2000), small_count);
}

TEST_F(KeyListingTest, FailsIfAShardIsLost) {
  for (int index = 0; index < 100; ++index) add_key(fmt::format("{}", index));
  cluster.crash_node(kBackup);
  cluster.crash_and_evict(kPrimary);
  const KeyQuery query{.max_count = 1000};
  EXPECT_EQ(client.start_task(list_keys(file_system, kRootDirectory, query)).get_code(), EIO);
}

}  // namespace
}  // namespace mayfly::s3
