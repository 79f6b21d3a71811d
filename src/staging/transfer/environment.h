#pragma once

#include <algorithm>
#include <functional>
#include <memory>

#include "cluster/membership/membership.h"
#include "fs/api/file_system.h"
#include "metadata/protocol/inode_hint.h"
#include "metadata/protocol/records.h"
#include "rpc/endpoint.h"
#include "staging/archive/archive.h"
#include "staging/archive/archive_mount.h"
#include "staging/archive/archive_throttle.h"
#include "staging/job/job_ending.h"
#include "staging/transfer/paths.h"

namespace mayfly {

class ImportControl;

namespace staging {
class NodeLeaseGate;
}

/// What staging uses of its node. The referenced objects must outlive the `StagingService`.
struct StagingEnvironment {
  Executor& executor;
  Endpoint& endpoint;
  Membership& membership;
  FileSystem& file_system;
  /// Returns a file system whose mutations take effect only under the given lease id.
  std::function<std::unique_ptr<FileSystem>(LeaseId)> create_fenced_file_system;
  /// As the methods of `Node`.
  std::function<InodeHint(FileId)> peek_inode;
  std::function<bool(int64_t)> charge_memory;
  ImportControl& imports;
  Archive& archive;
  BlockingRunner& runner;     ///< For blocking work that does not touch the archive.
  ArchiveThrottle& throttle;  ///< For the calls of `archive`.
  /// Calls `archive` for fallback transfers. A hung archive may occupy all threads of `throttle`.
  BlockingRunner& fallback_runner;
  /// As the methods of `MountChecker`.
  std::function<Status(const ArchiveMount&)> check_mount;
  std::function<void(const ArchiveMount&)> invalidate_mount = [](const ArchiveMount&) {};
  Layout layout;
  uint64_t memory_bytes = 0;  ///< `MemoryBudget::staging_bytes`.
  /// Is called on the executor of every reachable node, at most once, after the daemons have run
  /// the plan of an owner that disappeared.
  std::function<void()> on_plan_finished;
  std::function<void(SupervisorNotice)> notify_supervisor = [](const SupervisorNotice&) {};
  /// Returns `TrafficCounters::application_io_count`.
  std::function<uint64_t()> get_application_io_count = [] { return 0; };
  std::string host_name = get_local_host_name();
  Duration io_timeout = 60s;  ///< Bounds each wait of an application's call for a checkpoint.
  /// Fences the calls of the POSIX archive. Null for any other.
  staging::NodeLeaseGate* lease_gate = nullptr;
  bool has_write_behind = false;  ///< An application's write may return before staging sees it.
  /// See frontend/fuse/inspection/creating_call.h.
  std::function<bool(int thread, std::string_view path, FileType type)> is_creating_entry =
      [](int, std::string_view, FileType) { return false; };
  /// Returns the name of a file if the node's cache has it.
  std::function<std::optional<EntryName>(FileId)> peek_name = [](FileId) { return std::nullopt; };
};

/// Returns the number of files that a node copies at once, which is also a suitable thread count.
constexpr uint32_t get_staging_concurrency(uint64_t memory_bytes) {
  return std::clamp<uint64_t>(memory_bytes / (512 * kKiB), 2, 32);
}

}  // namespace mayfly
