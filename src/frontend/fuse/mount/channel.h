#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/credit_pool.h"
#include "base/file_descriptor.h"
#include "runtime/executor/threaded_executor.h"

namespace mayfly {

/// Reads requests from the FUSE device into a bounded pool of buffers.
///
/// One I/O thread at a time watches the device, so a request wakes one thread. That thread passes
/// the device to the next before it handles a large read or write, so bulk copies run in parallel.
///
/// The kernel demands room for the largest write in every read of the device. Only a large write
/// keeps its buffer; when all are kept, further requests wait in the kernel, in arrival order. If
/// no buffer returns soon, the writes are stalled, and requests are read into temporary files.
class FuseChannel {
 public:
  /// Called on an I/O thread, outside the executor. `message` is valid until it returns.
  using Handler = absl::AnyInvocable<void(std::span<std::byte> message) const>;

  /// The data of a write. It may be destroyed on any thread, before the channel.
  struct Payload {
    std::span<std::byte> bytes;
    std::shared_ptr<void> owner;
    bool is_in_file = false;  ///< `bytes` take no memory until they are accessed.
  };

  FuseChannel(ThreadedExecutor& executor, int device, uint64_t memory_bytes, Handler handler);

  Status start_reading();

  /// Returns the id of the current message. Call it inside the handler.
  static uint64_t get_request_id();

  /// Waits for a credit of `pool`, which allows the access to a `payload` in a file. The credit and
  /// the resident pages return with the payload, or with `may_yield` once its write has stalled.
  static Task<> admit_payload(Payload& payload, CreditPool& pool, bool may_yield);

  /// Extends the life of `bytes`, a part of the current message. Call it inside the handler.
  Payload retain_payload(std::span<std::byte> bytes);

 private:
  Status watch_device(size_t thread_index);
  void post_wait();
  void wait_for_request();
  void read_request();

  /// Returns null if all buffers are in use; `release_buffer` or `detect_stall` then resumes
  /// reading.
  std::shared_ptr<std::byte> acquire_buffer();
  void release_buffer(std::byte* buffer);
  std::shared_ptr<std::byte> get_overflow_buffer();

  /// Declares a stall unless a buffer is released in time. Only one call is pending at a time.
  Task<> detect_stall();

  ThreadedExecutor& executor_;
  const int device_;
  const Handler handler_;
  std::atomic<int64_t> available_copy_bytes_;

  size_t thread_index_ = 0;  ///< Only that I/O thread changes it and the next two members.
  std::unique_ptr<PolledDescriptor> watch_;
  std::shared_ptr<std::byte> overflow_buffer_;

  std::mutex mutex_;  ///< Guards the members below.
  size_t unallocated_buffer_count_;
  std::vector<std::unique_ptr<std::byte[]>> free_buffers_;
  bool is_waiting_for_buffer_ = false;
  uint64_t release_count_ = 0;
  bool is_detecting_stall_ = false;
  bool is_stalled_ = false;
};

}  // namespace mayfly
