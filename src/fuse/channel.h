#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/file_descriptor.h"
#include "runtime/threaded_executor.h"

namespace mayfly {

/// Reads requests from the FUSE device into a bounded pool of buffers.
///
/// One I/O thread at a time watches the device, so a request wakes one thread. That thread passes
/// the device to the next before it handles a large read or write, so bulk copies run in parallel.
///
/// The kernel demands room for the largest write in every read of the device. Only a large write
/// keeps its buffer; when all are kept, further requests wait in the kernel, in arrival order.
class FuseChannel {
 public:
  /// Called on an I/O thread, outside the executor. `message` is valid until it returns.
  using Handler = absl::AnyInvocable<void(std::span<std::byte> message) const>;

  /// The data of a write. It may be destroyed on any thread, before the channel.
  struct Payload {
    std::span<std::byte> bytes;
    std::shared_ptr<void> owner;
  };

  FuseChannel(ThreadedExecutor& executor, int device, uint64_t memory_bytes, Handler handler);

  Status start_reading();

  /// Extends the life of `bytes`, a part of the current message. Call it inside the handler.
  Payload retain_payload(std::span<std::byte> bytes);

 private:
  Status watch_device(size_t thread_index);
  void post_wait();
  void wait_for_request();
  void read_request();

  /// Returns null if all buffers are in use; `release_buffer` then resumes reading.
  std::shared_ptr<std::byte> acquire_buffer();
  void release_buffer(std::byte* buffer);

  ThreadedExecutor& executor_;
  const int device_;
  const Handler handler_;
  std::atomic<int64_t> available_copy_bytes_;

  size_t thread_index_ = 0;  ///< Only that I/O thread changes it and `watch_`.
  std::unique_ptr<PolledDescriptor> watch_;

  std::mutex mutex_;  ///< Guards the members below.
  size_t unallocated_buffer_count_;
  std::vector<std::unique_ptr<std::byte[]>> free_buffers_;
  bool is_waiting_for_buffer_ = false;
};

}  // namespace mayfly
