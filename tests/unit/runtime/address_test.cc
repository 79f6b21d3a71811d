#include "runtime/tcp/address.h"

#include <fcntl.h>

#include <gmock/gmock.h>

#include "runtime/loopback_cluster.h"

namespace mayfly {
namespace {

using testing::HasSubstr;

TEST(AddressTest, ParsesAndFormatsHostAndPort) {
  EXPECT_THAT(*parse_address("[::1]:65535"), testing::FieldsAre("::1", 65535));
  for (const char* text : {"node-7.cluster:4000", "127.0.0.1:0", "[::1]:80"}) {
    EXPECT_EQ(parse_address(text)->to_string(), text);
  }
}

TEST(AddressTest, ErrorNamesTheInvalidAddress) {
  for (const char* text : {"", "node", "node:", ":80", "node:65536", "node:-1", "node:8x", "::1:80",
                           "[]:1", "[::1]"}) {
    const Result<Address> address = parse_address(text);
    ASSERT_EQ(address.get_code(), EINVAL) << text;
    EXPECT_THAT(address.get_error().message, HasSubstr(fmt::format("'{}'", text)));
  }
}

TEST(AddressTest, FindsTheLoopbackHost) {
  EXPECT_EQ(*find_interface_host("lo"), "127.0.0.1");
  EXPECT_EQ(*find_source_host(LoopbackListener().address), "127.0.0.1");
}

TEST(AddressTest, UnknownInterfaceListsTheAvailableOnes) {
  EXPECT_THAT(find_interface_host("absent0").get_error().message,
              testing::ContainsRegex("'absent0'.*available:.* lo"));
}

TEST(SocketTest, ErrorNamesTheAddressInUse) {
  const LoopbackListener listener;
  const Result<FileDescriptor> second = bind_listener(listener.address);
  ASSERT_EQ(second.get_code(), EADDRINUSE);
  EXPECT_THAT(second.get_error().message, HasSubstr(listener.address.to_string()));
}

TEST(SocketTest, AllSocketsAreCloseOnExec) {
  const LoopbackListener listener;
  const FileDescriptor client = *start_connecting(listener.address);
  const FileDescriptor accepted = listener.wait_for_connection();
  for (const int socket : {listener.socket.get(), client.get(), accepted.get()}) {
    EXPECT_EQ(::fcntl(socket, F_GETFD), FD_CLOEXEC);
  }
}

TEST(SocketTest, ReportsADescriptorLimitThatIsTooLow) {
  EXPECT_THAT(raise_descriptor_limit(9'000'000'000).get_error().message, HasSubstr("9000000000"));
}

}  // namespace
}  // namespace mayfly
