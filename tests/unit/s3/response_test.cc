#include "frontend/s3/response.h"

#include <gmock/gmock.h>

#include "fixture/test_cluster.h"
#include "memory_stream.h"

namespace mayfly::s3 {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

Task<Response> fail_after(Duration duration) {
  co_await sleep_for(duration);
  co_return make_error_response({ENOSPC});
}

std::string capture_slow_response(Duration duration) {
  TestCluster cluster;
  MemoryStream stream("", 1);
  HttpConnection connection(cluster.get_node(kClient).get_executor(), stream);
  cluster.client.start_task(send_slow_response(connection, fail_after(duration))).get();
  return stream.output;
}

TEST(SlowResponseTest, EarlyErrorHasItsOwnStatus) {
  EXPECT_THAT(capture_slow_response(1s), StartsWith("HTTP/1.1 507 "));
}

TEST(SlowResponseTest, LateErrorFollowsWhiteSpace) {
  const std::string output = capture_slow_response(17s);
  EXPECT_THAT(output, StartsWith("HTTP/1.1 200 "));
  EXPECT_THAT(output, HasSubstr("Transfer-Encoding: chunked\r\n"));
  EXPECT_THAT(output, HasSubstr("?>\r\n1\r\n\n\r\n1\r\n\n\r\n"));
  EXPECT_THAT(output, HasSubstr("<Error><Code>InsufficientStorage</Code>"));
  EXPECT_THAT(output, EndsWith("</Error>\r\n0\r\n\r\n"));
}

}  // namespace
}  // namespace mayfly::s3
