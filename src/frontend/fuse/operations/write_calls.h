#pragma once

#include <absl/container/node_hash_map.h>

#include "frontend/fuse/inspection/caller_inspector.h"
#include "frontend/fuse/operations/write_attempt.h"
#include "frontend/fuse/page_cache/mapped_pages.h"

namespace mayfly {

/// Completes WRITE requests from the system calls that cause them. A request has neither the flags
/// of `pwritev2` nor the end of its call, and the kernel can zero bytes of a cached one.
///
/// Every call is inspected, until /proc does not show one of its handle. Methods run on the
/// executor.
class WriteCalls {
 public:
  struct Request {
    KernelFile file;
    pid_t thread = 0;
    uint64_t offset = 0;
    std::span<std::byte> bytes;
    bool is_append = false;
    bool may_be_zeroed = false;
  };

  /// Begins with the first byte of a request. It is longer for a joined call, and shorter if the
  /// store has refused the rest.
  struct StoredRange {
    uint64_t offset = 0;
    uint64_t length = 0;
  };

  struct Plan {
    bool is_append = false;
    bool is_verified = false;  ///< The store gets the caller's bytes, even if they were zeroed.
    std::vector<std::byte> call_bytes;  ///< If not empty, append these instead.
    std::optional<StoredRange> stored;  ///< Set if an earlier request has stored the bytes.
    Credit credit;
    std::optional<WriteCall> call;
  };

  /// Without `inspector`, each request stands for itself.
  explicit WriteCalls(CallerInspector* inspector) : inspector_(inspector) {}

  /// Restores zeroed bytes of `request`. Call `finish_write` once they are stored or refused.
  Task<Result<Plan>> plan_write(Request request);
  void finish_write(const Request& request, std::optional<StoredRange> stored);

  void remove_handle(FileHandle handle) { handles_.erase(handle); }

 private:
  struct Call : TransferCall {
    SystemCall system_call;
    uint64_t length = 0;
    int flags = 0;
    bool has_size_limit = false;  ///< RLIMIT_FSIZE can end the call early.
  };

  /// The requests of a call that are yet to finish.
  struct Remainder {
    pid_t thread = 0;
    uint64_t offset = 0;
    uint64_t length = 0;
    bool is_append = false;
    bool is_joined = false;  ///< The call's first request stores all of its bytes.
    StoredRange stored;
    WriteCall call;

    bool starts_with(const Request& request) const {
      return length > 0 && thread == request.thread && offset == request.offset &&
             request.bytes.size() <= length;
    }
  };

  struct HandleState {
    bool has_failed = false;  ///< The start of a call is then unknown.
    Remainder remainder;
  };

  static std::optional<Call> find_call(const Request& request);
  Task<Result<std::vector<std::byte>>> load_bytes(Request request, const Call& call, uint64_t index,
                                                  uint64_t length);

  CallerInspector* inspector_;
  absl::node_hash_map<FileHandle, HandleState> handles_;
  CreditPool buffer_bytes_{kMaxIoSize};
};

}  // namespace mayfly
