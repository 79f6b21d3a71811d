#include "fuse/channel.h"

#include <fcntl.h>

#include <algorithm>

#include <spdlog/spdlog.h>

#include "fs/file_system.h"
#include "fuse/message.h"

namespace mayfly {
namespace {

constexpr size_t kBufferSize = kMaxIoSize + 4 * kKiB;

/// Copying this much takes less time than passing the device to another thread.
constexpr size_t kMaxSmallIoSize = 64 * kKiB;

/// The part of the memory, as a divisor, that holds copies of small writes.
constexpr uint64_t kCopyMemoryDivisor = 4;

/// The buffer of the message that this thread is handling.
thread_local const std::shared_ptr<std::byte>* current_buffer = nullptr;

bool is_large_io(std::span<const std::byte> message) {
  const auto read = parse_message<fuse_read_in>(message);
  return (read.header.opcode == FUSE_READ ? read.arguments.size : message.size()) > kMaxSmallIoSize;
}

}  // namespace

FuseChannel::FuseChannel(ThreadedExecutor& executor, int device, uint64_t memory_bytes,
                         Handler handler)
    : executor_(executor),
      device_(device),
      handler_(std::move(handler)),
      available_copy_bytes_(static_cast<int64_t>(memory_bytes / kCopyMemoryDivisor)),
      unallocated_buffer_count_(
          std::max<size_t>((memory_bytes - available_copy_bytes_) / kBufferSize, 1)) {}

Status FuseChannel::start_reading() {
  if (::fcntl(device_, F_SETFL, O_NONBLOCK) != 0) {
    return make_system_error(errno, "cannot make the FUSE device non-blocking");
  }
  return watch_device(executor_.get_thread_count() - 1);
}

FuseChannel::Payload FuseChannel::retain_payload(std::span<std::byte> bytes) {
  if (bytes.size() > kMaxSmallIoSize) return {bytes, *current_buffer};
  const int64_t size = std::ssize(bytes);
  if (available_copy_bytes_.fetch_sub(size) < size) {
    available_copy_bytes_ += size;
    return {bytes, *current_buffer};
  }
  std::shared_ptr<std::byte> copy(new std::byte[size], [this, size](const std::byte* data) {
    delete[] data;
    available_copy_bytes_ += size;
  });
  std::ranges::copy(bytes, copy.get());
  return {{copy.get(), bytes.size()}, std::move(copy)};
}

Status FuseChannel::watch_device(size_t thread_index) {
  FileDescriptor duplicate(::fcntl(device_, F_DUPFD_CLOEXEC, 0));
  if (!duplicate) return make_system_error(errno, "cannot duplicate the FUSE device");
  ASSIGN_OR_RETURN(
      watch_, PolledDescriptor::create(executor_.get_thread(thread_index), std::move(duplicate)));
  thread_index_ = thread_index;
  post_wait();
  return {};
}

void FuseChannel::post_wait() {
  executor_.get_thread(thread_index_).post([this] { wait_for_request(); });
}

void FuseChannel::wait_for_request() {
  watch_->wait_readable([this] { read_request(); });
}

void FuseChannel::read_request() {
  const std::shared_ptr<std::byte> buffer = acquire_buffer();
  if (!buffer) return;
  const ssize_t size = ::read(device_, buffer.get(), kBufferSize);
  if (size < 0) {
    // ENOENT means that the request was interrupted, and ENODEV that the mount is gone.
    if (errno == EAGAIN || errno == EINTR || errno == ENOENT) {
      wait_for_request();
    } else if (errno != ENODEV) {
      spdlog::error(make_system_error(errno, "cannot read the FUSE device").message);
    }
    return;
  }
  const std::span message(buffer.get(), static_cast<size_t>(size));
  const bool should_pass_device = executor_.get_thread_count() > 1 && is_large_io(message);
  if (!should_pass_device || !watch_device(thread_index_ + 1)) wait_for_request();

  current_buffer = &buffer;
  handler_(message);
  current_buffer = nullptr;
}

std::shared_ptr<std::byte> FuseChannel::acquire_buffer() {
  const std::lock_guard lock(mutex_);
  if (free_buffers_.empty()) {
    if (unallocated_buffer_count_ == 0) {
      is_waiting_for_buffer_ = true;
      return nullptr;
    }
    --unallocated_buffer_count_;
    free_buffers_.push_back(std::make_unique_for_overwrite<std::byte[]>(kBufferSize));
  }
  std::byte* buffer = free_buffers_.back().release();
  free_buffers_.pop_back();
  return {buffer, [this](std::byte* released) { release_buffer(released); }};
}

void FuseChannel::release_buffer(std::byte* buffer) {
  const std::lock_guard lock(mutex_);
  free_buffers_.emplace_back(buffer);
  if (std::exchange(is_waiting_for_buffer_, false)) post_wait();
}

}  // namespace mayfly
