#pragma once

#include <fcntl.h>

#include <absl/container/node_hash_map.h>

#include "frontend/fuse/inspection/write_call.h"
#include "frontend/fuse/mount/client_interface.h"
#include "frontend/fuse/mount/kernel_sizes.h"
#include "frontend/fuse/operations/append_turns.h"
#include "frontend/fuse/operations/write_attempt.h"

namespace mayfly {

/// Stores WRITE requests as their system calls require. A request lacks the flags of `pwritev2`,
/// and the kernel can zero bytes of a cached one.
///
/// At the kernel's size, the request of RWF_APPEND equals that of a `pwrite`, and the request of
/// RWF_NOAPPEND that of an append. The flags matter only if the file has another size, so /proc is
/// read only if another node may have changed it. A possible RWF_APPEND that /proc does not show is
/// stored only into a hole. Methods run on the executor.
class WriteCalls {
 public:
  struct Request {
    KernelFile file;
    uint64_t offset = 0;
    std::span<std::byte> bytes;
    int open_flags = 0;
    AppendMode mode = AppendMode::kDefault;  ///< See `kSetAppendModeCommand`.
  };

  /// Begins with the first byte of a request. It is shorter if the store has refused the rest.
  struct StoredRange {
    uint64_t offset = 0;
    uint64_t length = 0;
  };

  WriteCalls(FileSystem& file_system, PageCache& page_cache, KernelDescriptors& descriptors,
             KernelSizes& sizes, CallerInspector& inspector)
      : file_system_(file_system),
        page_cache_(page_cache),
        descriptors_(descriptors),
        sizes_(sizes),
        inspector_(inspector),
        turns_(file_system, page_cache, descriptors) {}

  /// Follows `PageCache::add_file` for a file that has `size`.
  void add_handle(KernelFile file, uint64_t size, bool is_emptied);
  void remove_handle(KernelFile file);

  /// Calls `PageCache::begin_write`. With `allows_direct_short_count`, a synchronous call with
  /// O_DIRECT can return a short count.
  Task<Result<StoredRange>> store_request(Request request, WriteAttempt& attempt,
                                          bool allows_direct_short_count);

  /// Precedes a request whose caller holds the inode lock of `file`, and is no WRITE.
  void end_call(FileId file) { turns_.end_call(file); }

  /// Precedes a reply that gives the kernel `size`, which it takes under the inode lock.
  void record_truncate(FileId file, uint64_t size) {
    KernelSizes::Change(sizes_, file).confirm_size(size);
  }

 private:
  enum class Placement : uint8_t { kOverwrite, kAppend, kHole };

  /// The last successful requests of a handle that are adjacent and of one thread. It has the
  /// earlier requests of the present call.
  struct Run {
    pid_t thread = 0;
    ByteRange range;
    bool is_append = false;
    uint64_t stored_end = 0;
    /// `KernelSize::serial` at the arrival of the last request, if that one extended the size.
    std::optional<uint64_t> extension_serial;
  };

  /// The rest of a call whose flags contradict those of its descriptor.
  struct Remainder {
    SystemCall system_call;
    uint64_t length = 0;
  };

  struct Handle {
    std::shared_ptr<KernelSize> size;
    uint64_t size_serial = 0;  ///< From before the present call.
    uint64_t raised_size = 0;  ///< The last one that `raise_size` has given to the kernel.
    std::optional<Run> run;
    Remainder remainder;
    bool has_used_append_flag = false;
    bool is_hidden = false;  ///< /proc has not shown one of its calls.
  };

  /// A request in progress.
  struct Write : Request {
    WriteAttempt& attempt;
    Handle& handle;
    std::optional<Run> run;         ///< Set if the request follows it directly.
    uint64_t expected_size = 0;     ///< `KernelSize::expected` at its arrival.
    std::optional<WriteCall> call;  ///< Set by `inspect_call`.
    bool is_inspected = false;
    bool has_no_flags = false;   ///< Set by `inspect_flags`, instead of `call`.
    bool is_size_exact = false;  ///< `measure_size` has returned the size at the start of the call.
    Remainder remainder;         ///< Includes this request.

    bool is_append() const {
      return mode == AppendMode::kDefault ? (open_flags & O_APPEND) != 0
                                          : mode == AppendMode::kAppend;
    }
  };

  Task<Result<StoredRange>> place_and_store(Write& write, bool allows_direct_short_count);
  Task<Result<Placement>> select_placement(Write& write);
  Task<Result<Placement>> select_placement_at_size(Write& write);
  Task<Result<Placement>> select_append_placement(Write& write);
  Task<Result<Placement>> resolve_refusal(Write& write, bool may_have_stored);
  Task<Result<Placement>> refuse_hidden_call(Write& write);
  Task<Error> request_repetition(const Attributes& attributes);
  Task<> raise_size(Handle& handle, const Attributes& attributes);
  Task<Result<Placement>> apply_append_flag(Write& write);
  Task<Result<StoredRange>> append_request(Write& write, bool allows_direct_short_count);
  Task<Status> check_append_offset(Write& write, uint64_t offset, bool had_turn);
  Task<Result<bool>> may_continue_call(Write& write);
  Task<bool> continues_atomic_append(Write& write);

  Task<Result<uint64_t>> measure_size(Write& write);
  Task<Status> inspect_flags(Write& write);
  Task<Status> inspect_call(Write& write);
  Task<Result<std::optional<uint64_t>>> find_index(Write& write, bool is_append);
  Task<Result<bool>> verify_bytes(Write& write, uint64_t index, bool restores_zeros);

  FileSystem& file_system_;
  PageCache& page_cache_;
  KernelDescriptors& descriptors_;
  KernelSizes& sizes_;
  CallerInspector& inspector_;
  AppendTurns turns_;
  absl::node_hash_map<FileHandle, Handle> handles_;
  absl::flat_hash_map<FileId, size_t> handle_counts_;
};

}  // namespace mayfly
