#include "bench/network.h"

#include <gtest/gtest.h>

namespace mayfly::bench {
namespace {

TEST(AddressTest, ParsesNamesAndIpv6Addresses) {
  EXPECT_EQ(Address::parse("node7:4000")->host, "node7");
  EXPECT_EQ(Address::parse("node7:4000")->port, 4000);
  EXPECT_EQ(Address::parse("[::1]:4000")->host, "::1");
}

TEST(AddressTest, RejectsMalformedText) {
  for (const char* text : {"", "node", "node:", ":1", "node:0", "node:65537", "node:1x"}) {
    EXPECT_EQ(Address::parse(text).get_code(), EINVAL) << text;
  }
}

TEST(MessageTest, RejectsMalformedLines) {
  for (const char* line : {"", "[]", R"({"type":9,"body":{}})", R"({"type":0,"body":{}})"}) {
    EXPECT_EQ(decode_message(line).get_code(), EPROTO) << line;
  }
}

TEST(NetworkTest, DeliversMessagesAndReportsDisconnection) {
  const TimePoint deadline = std::chrono::steady_clock::now() + 60s;
  const auto server = *MessageServer::listen({"127.0.0.1", 0}, 10s);
  auto client = *MessageClient::connect({"127.0.0.1", server->get_port()}, deadline, 10s);

  Completion completion = {.rank_index = 7, .error = "two\nlines"};
  completion.statistics.record_operation(5us, 100);
  client->send_message(completion);
  const ServerEvent event = *server->wait_for_event(deadline);
  const auto& received = std::get<Completion>(*event.message);
  EXPECT_EQ(received.error, completion.error);
  EXPECT_EQ(received.statistics.latency_buckets, completion.statistics.latency_buckets);

  server->send_message(event.connection, Shutdown{true});
  EXPECT_TRUE(std::get<Shutdown>(*client->receive_message()).is_success);

  client.reset();
  EXPECT_FALSE(server->wait_for_event(deadline)->message);
  EXPECT_EQ(server->wait_for_event(std::chrono::steady_clock::now() + 1ms).get_code(), ETIMEDOUT);
}

}  // namespace
}  // namespace mayfly::bench
