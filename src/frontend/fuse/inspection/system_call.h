#pragma once

// What /proc shows of the system call that has caused a request. Yama, a PID namespace or a
// set-user-ID program can hide it. These functions make raw system calls, for `PrivateThreads`.

#include <sys/types.h>

#include <array>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "storage/store.h"

namespace mayfly {

struct SystemCall {
  long number = 0;
  std::array<uint64_t, 6> arguments = {};
  uint64_t stack_pointer = 0;

  /// A repetition of the call may come from another frame.
  bool operator==(const SystemCall& other) const {
    return number == other.number && arguments == other.arguments;
  }
};

/// Has the layout of `iovec`, for addresses in another process.
struct AddressRange {
  uintptr_t begin = 0;
  size_t length = 0;
};

/// A call of the `read` or `write` family.
struct TransferCall {
  uint64_t offset = 0;
  std::vector<AddressRange> buffers;
  int descriptor = -1;
};

/// The kernel shows a call only once its thread sleeps, which can be after its request has arrived.
/// The submitter of an asynchronous request keeps running, and may be in any other call.
inline constexpr int kAsynchronousAttemptCount = 10;
inline constexpr int kSynchronousAttemptCount = 1000;

/// Returns an empty string after any error. "maps" waits for the process's page faults.
std::string read_thread_file(pid_t thread, std::string_view name);

/// Returns whether `maps` shows a context of AIO or io_uring.
bool has_io_ring(std::string_view maps);

/// Returns the number of bytes read. It waits for the process's page faults.
size_t read_thread_memory(pid_t thread, std::span<const AddressRange> ranges,
                          std::span<std::byte> bytes);

std::optional<SystemCall> find_system_call(pid_t thread, int max_attempt_count);

/// As `find_system_call`, for a request that may be asynchronous. It waits for `thread` to sleep,
/// however long that is descheduled, until it has used more processor time than a request needs.
std::optional<SystemCall> wait_for_system_call(pid_t thread);

/// Returns whether `process` has called `execve` since its `fork`. It waits for an `execve`.
std::optional<bool> has_executed_program(pid_t process);

/// Returns whether `thread` is blocked outside any system call.
bool is_blocked_in_page_fault(pid_t thread);

/// Returns whether `thread` is blocked in a call whose requests never hold the file's inode lock.
bool is_call_without_inode_lock(pid_t thread);

/// Returns the buffers of `call`, which is of the `read` or `write` family.
std::optional<std::vector<AddressRange>> decode_buffers(pid_t thread, const SystemCall& call);

/// Decodes `call`, which is of the `read` or `write` family.
std::optional<TransferCall> decode_transfer_call(pid_t thread, const SystemCall& call);

bool is_descriptor_of(pid_t thread, int descriptor, FileId file);

struct RenameCall {
  bool is_rename = false;
  bool is_exclusive = false;  ///< It has RENAME_NOREPLACE.
  /// The last components of the two paths. Empty if they cannot be read. `target_name` is also
  /// empty if a directory of either path has that name.
  std::string source_name;
  std::string target_name;
};

/// Describes the call in which `thread` is blocked, if /proc shows it.
std::optional<RenameCall> find_rename_call(pid_t thread);

}  // namespace mayfly
