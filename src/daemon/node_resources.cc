#include "daemon/node_resources.h"

#include <linux/magic.h>
#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/statfs.h>

#include <algorithm>
#include <fstream>
#include <thread>

#include <absl/strings/str_split.h>

#include "base/page_arena.h"
#include "daemon/system.h"

namespace mayfly {
namespace {

constexpr Size kDefaultDiskSize{.percent = 80};
constexpr uint32_t kCoresPerThread = 4;
constexpr uint32_t kMaxBulkThreadCount = 16;
constexpr uint32_t kMaxThreadCount = 8;
/// With fewer threads it has gained nothing. See journal/executor-ownership.md.
constexpr uint32_t kMinThreadCountForHomeThread = 3;
constexpr Duration kPollDuration = 1ms;
constexpr uint64_t kMaxAllocationCacheBytes = 512 * kKiB;
/// The part of the memory, as a divisor, that the caches of all threads may take.
constexpr uint64_t kAllocationCacheDivisor = 1024;
constexpr uint32_t kMaxConnectionCount = 4;
/// With this many connections to all peers together, every thread has several.
constexpr uint32_t kSufficientConnectionCount = 32;

/// Returns the lowest memory limit of this process's cgroup (version 1 or 2) and its ancestors.
uint64_t read_cgroup_memory_limit() {
  uint64_t limit_bytes = UINT64_MAX;
  std::ifstream memberships("/proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3 || (!fields[1].empty() && fields[1] != "memory")) continue;
    const char* file_name = fields[1].empty() ? "memory.max" : "memory.limit_in_bytes";
    std::filesystem::path directory = "/sys/fs/cgroup/" + fields[1];
    for (const auto component : absl::StrSplit(fields[2], '/')) {
      directory /= std::string(component);
      uint64_t bytes = 0;
      if (std::ifstream(directory / file_name) >> bytes) limit_bytes = std::min(limit_bytes, bytes);
    }
  }
  return limit_bytes;
}

size_t get_thread_stack_size() {
  pthread_attr_t attributes;
  size_t stack_size = 0;
  ::pthread_attr_init(&attributes);
  ::pthread_attr_getstacksize(&attributes, &stack_size);
  ::pthread_attr_destroy(&attributes);
  return stack_size;
}

/// Returns the address space that a daemon maps beyond --memory, and hardly touches: a stack for
/// each thread, the reservation of each malloc arena, and released pages. RLIMIT_DATA as `resource`
/// does not count those reservations, which are PROT_NONE.
uint64_t estimate_unused_address_space(const NodeResources& node, int resource) {
  constexpr uint64_t kMaxPoolThreadCount = 128;  // For staging, the disk, the mount and control.
  constexpr uint64_t kArenaSize = 64 * kMiB;
  // The page arena, the store heap and malloc can each hold all of --memory in turn, and release
  // its pages without unmapping them.
  constexpr uint64_t kAllocatorCount = 3;
  return (kAllocatorCount - 1) * node.memory_bytes +
         (kMaxPoolThreadCount + node.thread_count + node.bulk_thread_count) *
             get_thread_stack_size() +
         (resource == RLIMIT_DATA ? 0 : (node.thread_count + 1) * kArenaSize);
}

/// A failed allocation aborts the daemon, and all daemons reach the limit at about the same time.
Status check_memory_limits(const NodeResources& node) {
  for (const auto& [resource, option] : {std::pair(RLIMIT_AS, 'v'), std::pair(RLIMIT_DATA, 'd')}) {
    const uint64_t unused_bytes = estimate_unused_address_space(node, resource);
    rlimit limit{};
    if (::getrlimit(resource, &limit) != 0 || limit.rlim_cur >= node.memory_bytes + unused_bytes)
      continue;
    return make_error(ENOMEM,
                      "ulimit -{} allows {} MiB, but --memory is {} MiB, and thread stacks (ulimit "
                      "-s), arenas and released pages need {} MiB more",
                      option, limit.rlim_cur / kMiB, node.memory_bytes / kMiB,
                      divide_rounding_up(unused_bytes, kMiB));
  }
  return {};
}

/// `limit_bytes` is the daemon's share of CommitLimit.
Result<CommitReserveSize> compute_commit_reserve(const NodeResources& node, uint64_t limit_bytes) {
  constexpr uint64_t kStartedThreadCount = 32;  // The pools work without further threads.
  // The kernel keeps up to vm.user_reserve_kbytes from a large process, but not from small ones.
  constexpr uint64_t kMaxUserReserveBytes = 128 * kMiB;
  const CommitReserveSize size{
      .region_bytes = node.memory_bytes + ArenaRegion::kSize,
      .release_bytes = 64 * kMiB + std::min(node.memory_bytes / 8, kMaxUserReserveBytes)};
  const uint64_t required_bytes =
      size.get_total_bytes() + node.budget.block_cache_bytes + node.budget.ipc_bytes +
      (kStartedThreadCount + node.thread_count + node.bulk_thread_count) * get_thread_stack_size();
  if (required_bytes <= limit_bytes) return size;
  return make_error(
      ENOMEM,
      "vm.overcommit_memory is 2, and CommitLimit allows {} MiB for each daemon, but "
      "--memory is {} MiB, and thread stacks (ulimit -s) and reserves need {} MiB more",
      limit_bytes / kMiB, node.memory_bytes / kMiB,
      divide_rounding_up(required_bytes - node.memory_bytes, kMiB));
}

uint32_t count_usable_cores() {
  cpu_set_t cores;
  if (::sched_getaffinity(0, sizeof(cores), &cores) == 0) return CPU_COUNT(&cores);
  return std::thread::hardware_concurrency();
}

}  // namespace

Result<HostCapacity> measure_host_capacity(const std::filesystem::path& disk_directory) {
  struct statfs disk = {};
  if (::statfs(disk_directory.c_str(), &disk) != 0) {
    return make_system_error(errno, "cannot access " + disk_directory.string());
  }
  const uint64_t physical_bytes = ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE);
  const std::optional<uint64_t> commit_limit_bytes = read_commit_limit();
  return HostCapacity{.memory_bytes = std::min({physical_bytes, read_cgroup_memory_limit(),
                                                commit_limit_bytes.value_or(UINT64_MAX)}),
                      .commit_limit_bytes = commit_limit_bytes,
                      .free_disk_bytes = disk.f_bavail * disk.f_frsize,
                      .is_disk_in_memory = disk.f_type == TMPFS_MAGIC,
                      .core_count = count_usable_cores()};
}

Result<NodeResources> divide_host_capacity(const HostCapacity& host, uint32_t local_node_count,
                                           const ClusterSettings& settings) {
  NodeResources node;
  node.memory_bytes = settings.memory.to_bytes(host.memory_bytes / local_node_count);
  ASSIGN_OR_RETURN(node.budget, divide_memory(node.memory_bytes, settings.node_count));

  // A disk tier on tmpfs would take memory beyond --memory, so only an explicit --disk enables it.
  const Size disk = settings.disk.value_or(host.is_disk_in_memory ? Size() : kDefaultDiskSize);
  const uint64_t free_disk_bytes = host.free_disk_bytes / local_node_count;
  node.disk_bytes = std::min(disk.to_bytes(free_disk_bytes), free_disk_bytes);

  node.thread_count =
      settings.thread_count != 0
          ? settings.thread_count
          : std::clamp(host.core_count / local_node_count / kCoresPerThread, 1U, kMaxThreadCount);
  // With fewer cores, polling and further threads would only compete with the application.
  if (host.core_count / local_node_count >= kCoresPerThread) {
    node.bulk_thread_count = std::min(kCoresPerThread * node.thread_count, kMaxBulkThreadCount);
    node.poll_duration = kPollDuration;
    node.has_home_thread = node.thread_count >= kMinThreadCountForHomeThread;
  }
  node.is_partitioned = node.thread_count > 1;
  node.allocation_cache_bytes =
      std::min(kMaxAllocationCacheBytes, node.memory_bytes / kAllocationCacheDivisor /
                                             (node.thread_count + node.bulk_thread_count));
  RETURN_IF_ERROR(check_memory_limits(node));
  if (host.commit_limit_bytes) {
    ASSIGN_OR_RETURN(node.commit_reserve,
                     compute_commit_reserve(node, *host.commit_limit_bytes / local_node_count));
  }
  node.connection_count = std::clamp(kSufficientConnectionCount / settings.node_count, 1U,
                                     std::min(node.thread_count, kMaxConnectionCount));
  return node;
}

}  // namespace mayfly
