#include "frontend/fuse/mount/channel.h"

#include <fcntl.h>

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/condition.h"
#include "frontend/fuse/mount/message.h"
#include "frontend/fuse/mount/overflow_buffer.h"
#include "fs/api/file_system.h"

namespace mayfly {
namespace {

constexpr size_t kBufferSize = kMaxIoSize + 4 * kKiB;

/// Copying this much takes less time than passing the device to another thread.
constexpr size_t kMaxSmallIoSize = 64 * kKiB;

/// The part of the memory, as a divisor, that holds copies of small writes.
constexpr uint64_t kCopyMemoryDivisor = 4;

constexpr Duration kStallTimeout = 100ms;

/// The buffer of the message that this thread is handling.
thread_local const std::shared_ptr<std::byte>* current_buffer = nullptr;
thread_local bool is_current_buffer_in_file = false;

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

uint64_t FuseChannel::get_request_id() {
  return parse_message<Empty>({current_buffer->get(), sizeof(fuse_in_header)}).header.unique;
}

FuseChannel::Payload FuseChannel::retain_payload(std::span<std::byte> bytes) {
  const auto keep_buffer = [&] {
    if (is_current_buffer_in_file) release_resident_pages(current_buffer->get(), kBufferSize);
    return Payload{bytes, *current_buffer, is_current_buffer_in_file};
  };
  if (bytes.size() > kMaxSmallIoSize) return keep_buffer();
  const int64_t size = std::ssize(bytes);
  if (available_copy_bytes_.fetch_sub(size) < size) {
    available_copy_bytes_ += size;
    return keep_buffer();
  }
  std::shared_ptr<std::byte> copy(new std::byte[size], [this, size](const std::byte* data) {
    delete[] data;
    available_copy_bytes_ += size;
  });
  std::ranges::copy(bytes, copy.get());
  return {{copy.get(), bytes.size()}, std::move(copy)};
}

Task<> FuseChannel::admit_payload(Payload& payload, CreditPool& pool, bool may_yield) {
  struct Admission {
    Credit credit;
    std::shared_ptr<void> buffer;
  };
  Credit credit = co_await pool.acquire(1);
  const auto admission =
      std::make_shared<Admission>(Admission{std::move(credit), std::move(payload.owner)});
  payload.owner = admission;
  if (!may_yield) co_return;
  Executor& executor = co_await CurrentExecutor();
  executor.start_timer(executor.get_time() + kStallTimeout, [weak = std::weak_ptr(admission)] {
    if (const std::shared_ptr<Admission> stalled = weak.lock()) {
      release_resident_pages(static_cast<std::byte*>(stalled->buffer.get()), kBufferSize);
      stalled->credit = {};
    }
  });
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
  IoThread::record_request();
  const std::shared_ptr<std::byte> buffer = acquire_buffer();
  if (!buffer) return executor_.post([this] { executor_.spawn(detect_stall()); });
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
  is_current_buffer_in_file = buffer == overflow_buffer_;
  const auto write = parse_message<fuse_write_in>(message);
  const bool is_write = write.header.opcode == FUSE_WRITE;
  // The handler must get the requests of an asynchronous append in the kernel's order.
  const bool is_append = is_write && (write.arguments.flags & O_APPEND) != 0;
  if (is_write || !is_current_buffer_in_file) overflow_buffer_.reset();
  // Another thread would read the next request into a kept overflow buffer, over this message.
  const bool should_pass_device =
      !overflow_buffer_ && !is_append && executor_.get_thread_count() > 1 && is_large_io(message);
  if (!should_pass_device || !watch_device(thread_index_ + 1)) wait_for_request();

  current_buffer = &buffer;
  handler_(message);
  current_buffer = nullptr;
}

std::shared_ptr<std::byte> FuseChannel::acquire_buffer() {
  const std::lock_guard lock(mutex_);
  if (free_buffers_.empty()) {
    if (unallocated_buffer_count_ == 0) {
      std::shared_ptr<std::byte> overflow = is_stalled_ ? get_overflow_buffer() : nullptr;
      is_waiting_for_buffer_ = !overflow;
      return overflow;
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
  ++release_count_;
  is_stalled_ = false;
  if (std::exchange(is_waiting_for_buffer_, false)) post_wait();
}

std::shared_ptr<std::byte> FuseChannel::get_overflow_buffer() {
  if (overflow_buffer_) return overflow_buffer_;
  Result<std::shared_ptr<std::byte>> created = create_overflow_buffer(kBufferSize);
  if (created) {
    overflow_buffer_ = *std::move(created);
  } else {
    spdlog::warn(created.get_error().to_string());
  }
  return overflow_buffer_;
}

Task<> FuseChannel::detect_stall() {
  std::unique_lock lock(mutex_);
  if (std::exchange(is_detecting_stall_, true)) co_return;
  while (is_waiting_for_buffer_ && !is_stalled_) {
    const uint64_t release_count = release_count_;
    lock.unlock();
    co_await sleep_for(kStallTimeout);
    lock.lock();
    is_stalled_ = release_count == release_count_;
    if (is_stalled_ && std::exchange(is_waiting_for_buffer_, false)) post_wait();
  }
  is_detecting_stall_ = false;
}

}  // namespace mayfly
