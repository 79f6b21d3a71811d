#include <gtest/gtest.h>

#include "daemon/control_client.h"
#include "daemon/control_server.h"
#include "daemon/listeners.h"
#include "daemon/store_access.h"
#include "daemon/system.h"

namespace mayfly {
namespace {

constexpr ControlTimeouts kTimeouts{.connect = 30s};

class ControlTest : public testing::Test {
 protected:
  /// A session replies with all the text that it has received.
  ControlServer::Session open_session() const {
    return [token = session_token, text = std::string()](Encoded request, auto respond) mutable {
      text += std::get<CallStaging>(*decode<DataProcessRequest>(std::move(request))).request;
      respond(encode(Result<std::string>(text)));
    };
  }

  const Secret secret = Secret::generate();
  const std::shared_ptr<Empty> session_token = std::make_shared<Empty>();
  Listener listener = *open_listener("127.0.0.1", {});
  const Listener silent_listener = *open_listener("127.0.0.1", {});
  ControlServer server{std::move(listener.socket), ControlService::kDataProcess, secret, 0,
                       [this] { return open_session(); }};
};

TEST_F(ControlTest, SessionLastsAsLongAsItsConnection) {
  {
    ControlConnection connection(listener.address, ControlService::kDataProcess, secret);
    EXPECT_EQ(*connection.call(CallStaging{"a"}, kTimeouts), "a");
    EXPECT_EQ(*call_server(listener.address, secret, CallStaging{"c"}, kTimeouts), "c");
    EXPECT_EQ(*connection.call(CallStaging{"b"}, kTimeouts), "ab");
  }
  EXPECT_TRUE(poll_until([&] { return session_token.use_count() == 1; }, kTimeouts.reply));
}

TEST_F(ControlTest, CarriesMessagesLargerThanTheSocketBuffers) {
  const std::string text(kMaxFrameBytes - kKiB, 'x');
  EXPECT_TRUE(*call_server(listener.address, secret, CallStaging{text}, kTimeouts) == text);
}

TEST_F(ControlTest, RefusesAWrongSecretAndAnotherService) {
  EXPECT_EQ(call_server(listener.address, Secret::generate(), CallStaging{}, kTimeouts).get_code(),
            EACCES);
  EXPECT_EQ(call_server(listener.address, secret, TearDownNode{}, kTimeouts).get_code(),
            ECONNRESET);
}

TEST_F(ControlTest, DistinguishesASilentServerFromAnAbsentOne) {
  EXPECT_EQ(call_server(silent_listener.address, secret, CallStaging{}, {50ms}).get_code(),
            ETIMEDOUT);
  server.stop_listening();
  EXPECT_EQ(call_server(listener.address, secret, CallStaging{}, kTimeouts).get_code(),
            ECONNREFUSED);
}

TEST_F(ControlTest, ServerThatClosesConnectionsDoesNotCountAsExited) {
  std::atomic<int> connection_count = 0;
  const std::jthread closer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      wait_for_input({silent_listener.socket.get()}, get_steady_time() + 10ms);
      const Result<FileDescriptor> socket = accept_connection(silent_listener.socket.get());
      if (socket && *socket) ++connection_count;
    }
  });
  const auto reply = call_server(silent_listener.address, secret, CallStaging{}, kTimeouts);
  EXPECT_FALSE(is_process_gone(reply.get_error()));
  EXPECT_GT(connection_count, 1);
}

TEST_F(ControlTest, SufficientReplyEndsTheOtherCalls) {
  const auto results = call_servers({silent_listener.address, listener.address}, secret,
                                    CallStaging{"a"}, kTimeouts, [](const auto&) { return true; });
  EXPECT_EQ(results[0].get_code(), ECANCELED);
  EXPECT_EQ(*results[1], "a");
}

}  // namespace
}  // namespace mayfly
