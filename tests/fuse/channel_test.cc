#include "fuse/channel.h"

#include <sys/socket.h>

#include <array>
#include <semaphore>

#include <gmock/gmock.h>

#include "base/units.h"
#include "fuse/message.h"

namespace mayfly {
namespace {

std::vector<std::byte> make_large_write(uint8_t value) {
  std::vector<std::byte> message(80 * kKiB, std::byte{value});
  const fuse_in_header header = {.opcode = FUSE_WRITE};
  std::memcpy(message.data(), &header, sizeof(header));
  return message;
}

TEST(FuseChannelTest, ReadsRequestsWhileStalledWritesHoldAllBuffers) {
  std::array<int, 2> ends = {};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), 0);
  const FileDescriptor kernel(ends[0]);
  const FileDescriptor device(ends[1]);
  const std::unique_ptr<ThreadedExecutor> executor = *ThreadedExecutor::create({2});
  std::binary_semaphore handled(0);
  std::optional<FuseChannel> channel;
  std::vector<FuseChannel::Payload> payloads;
  channel.emplace(*executor, device.get(), 3 * kMiB, [&](std::span<std::byte> message) {
    payloads.push_back(channel->retain_payload(message));
    handled.release();
  });
  ASSERT_TRUE(channel->start_reading());

  constexpr size_t kWriteCount = 6;
  for (size_t index = 0; index < kWriteCount; ++index) {
    const std::vector<std::byte> message = make_large_write(index);
    EXPECT_EQ(::write(kernel.get(), message.data(), message.size()), std::ssize(message));
    if (!handled.try_acquire_for(30s)) break;
  }
  executor->stop();

  ASSERT_EQ(payloads.size(), kWriteCount);
  for (size_t index = 0; index < kWriteCount; ++index) {
    EXPECT_EQ(payloads[index].is_in_file, index >= 2);
    EXPECT_TRUE(std::ranges::equal(payloads[index].bytes, make_large_write(index)));
  }
}

}  // namespace
}  // namespace mayfly
