#include "staging/job/job_lock.h"

#include <sys/stat.h>

#include "base/task_group.h"
#include "staging/archive/archive_files.h"
#include "staging/job/plan_holders.h"

namespace mayfly::staging {
namespace {

constexpr std::string_view kLockFileName = "lock";
/// How soon a node notices that the directory has been created.
constexpr Duration kOpenRetryDelay = 100ms;
/// A node that is cut off from its job for longer than a failover no longer speaks for it.
constexpr size_t kMaxUnavailableCount = 10;
/// A replaced lock file has its heartbeat again within `kObservationTime`.
constexpr size_t kRenewalCountPerCheck = 2;
constexpr Duration kReleaseTimeout = 1s;
constexpr Duration kObservationTime = 3 * kLockHeartbeatInterval;
/// Without locks, the heartbeat alone decides, and a busy archive may delay it.
constexpr Duration kObservationTimeWithoutLocks = 20s;

struct ReleaseJobLock {
  static constexpr std::string_view kName = "staging.ReleaseJobLock";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  std::string control_directory;
};

Error make_busy_error(const std::string& control_directory) {
  return make_error(EBUSY, "{:?} belongs to a job that is running", control_directory);
}

/// The drain creates a precopy directory again that has been removed.
bool is_lock_file_replaced(Archive& archive, const std::string& directory, ArchiveFile& file) {
  const auto current = archive.get_attributes(join_path(directory, kLockFileName));
  const auto own = file.get_attributes();
  return current && own && current->inode != own->inode;
}

/// Opening the file bypasses the attribute cache of NFS.
Result<int64_t> read_heartbeat(Archive& archive, const std::string& path) {
  ASSIGN_OR_RETURN(const auto file, archive.open_file(path, OpenMode::kRead));
  ASSIGN_OR_RETURN(const ArchiveAttributes attributes, file->get_attributes());
  return attributes.preserved.mtime_ns;
}

}  // namespace

JobLocks::JobLocks(const StagingEnvironment& environment) : environment_(environment) {
  environment.endpoint.handle_calls<ReleaseJobLock>([this](CallContext&, ReleaseJobLock request) {
    return release_lock(std::move(request.control_directory));
  });
}

void JobLocks::keep_locked(const Transfer& transfer) {
  if (transfer.precopy_directory.empty() || is_released(transfer.precopy_directory)) return;
  if (!locked_directories_.insert(transfer.precopy_directory).second) return;
  environment_.executor.spawn(hold_lock(transfer));
}

// The calls bypass the throttle, in whose queue a heartbeat could wait for minutes.
Task<> JobLocks::hold_lock(Transfer transfer) {
  const std::string& directory = transfer.precopy_directory;
  Executor& executor = environment_.executor;
  std::unique_ptr<ArchiveFile> file;
  size_t renewal_count = 0;
  const auto renew_lock = [&]() -> Status {
    if (transfer.mount) RETURN_IF_ERROR(environment_.check_mount(*transfer.mount));
    if (file && !transfer.is_checkpoint && ++renewal_count % kRenewalCountPerCheck == 0 &&
        is_lock_file_replaced(environment_.archive, directory, *file))
      file.reset();
    return renew_lock_file(environment_.archive, directory, executor.get_wall_time_ns(), file);
  };
  Duration retry_delay = kOpenRetryDelay;
  // Ticks, unlike the clock, stand still while the job is suspended.
  for (size_t unavailable_count = 0; !is_released(directory);) {
    unavailable_count = is_node_available(environment_.membership) ? 0 : unavailable_count + 1;
    Credit thread = co_await thread_.acquire(1);
    const bool is_renewed = co_await environment_.runner.run_function([&] {
      if (unavailable_count > kMaxUnavailableCount || !renew_lock()) file.reset();
      return file != nullptr;
    });
    thread = {};
    if (is_released(directory)) break;
    co_await changed_.wait(executor.get_time() +
                           (is_renewed ? kLockHeartbeatInterval : retry_delay));
    retry_delay = std::min(2 * retry_delay, kLockHeartbeatInterval);
  }
  if (file) co_await environment_.runner.run_callback([&] { file.reset(); });
  locked_directories_.erase(directory);
  changed_.notify_all();
}

Task<Status> JobLocks::release_lock(std::string control_directory) {
  released_directories_.insert(control_directory);
  changed_.notify_all();
  while (locked_directories_.contains(control_directory)) co_await changed_.wait();
  co_return {};
}

Task<> JobLocks::release_on_all_holders(std::string control_directory) {
  // A node that has rejoined may have displaced a holder, which still has its lock.
  const Membership& membership = environment_.membership;
  const std::vector<NodeId> nodes =
      membership.is_sole_survivor()
          ? get_participants(environment_)
          : select_plan_holders(membership.get_view(), 4 * kPlanHolderCount);
  const CallOptions options{.deadline = environment_.executor.get_time() + kReleaseTimeout};
  std::ignore =
      co_await run_concurrently(nodes.size(), nodes.size(), [&](size_t index) -> Task<Status> {
        std::ignore = co_await environment_.endpoint.call(
            nodes[index], ReleaseJobLock{control_directory}, options);
        co_return {};
      });
}

Status create_lock_file(Archive& archive, const std::string& control_directory) {
  const auto file =
      archive.create_file(join_path(control_directory, kLockFileName), S_IRUSR | S_IWUSR);
  if (file.get_code() == EEXIST) return {};
  RETURN_IF_ERROR(file);
  return (*file)->sync_data();
}

Status claim_lock_file(Archive& archive, const std::string& control_directory,
                       const LockOwner& owner) {
  const std::string path = join_path(control_directory, kLockFileName);
  const std::string owner_line = fmt::format("{:016x} {}", owner.drain_id, owner.scheduler_job_id);
  Status status = write_text(archive, path, 0, owner_line + "\n");
  if (status.get_code() != EEXIST) return status;
  // An empty file may be left by a failed attempt of `owner`. The manifest then decides.
  bool has_other_owner = false;
  RETURN_IF_ERROR(read_lines(archive, path, [&](std::string_view line) {
    has_other_owner = line != owner_line;
    return Status();
  }));
  return has_other_owner ? make_busy_error(control_directory) : Status();
}

Status remove_lock_file(Archive& archive, const std::string& control_directory) {
  return ignore_error(archive.unlink_file(join_path(control_directory, kLockFileName)), ENOENT);
}

Status renew_lock_file(Archive& archive, const std::string& control_directory, int64_t time_ns,
                       std::unique_ptr<ArchiveFile>& file) {
  if (!file) {
    ASSIGN_OR_RETURN(
        file, archive.open_file(join_path(control_directory, kLockFileName), OpenMode::kUpdate));
  }
  // A failure means that the archive has no locks, or that another process is testing this one.
  std::ignore = file->try_lock(ArchiveLock::kShared);
  return file->set_mtime(time_ns);
}

Result<bool> may_belong_to_job(Archive& archive, const std::string& control_directory,
                               const std::string& scheduler_job_id) {
  bool has_other_owner = false;
  const Status status =
      read_lines(archive, join_path(control_directory, kLockFileName), [&](std::string_view line) {
        has_other_owner = !line.ends_with(" " + scheduler_job_id);
        return Status();
      });
  RETURN_IF_ERROR(ignore_error(status, ENOENT));
  return !has_other_owner;
}

Status HeartbeatObserver::observe_directory(const std::string& control_directory) {
  if (observations_.contains(control_directory)) return {};
  ASSIGN_OR_RETURN(const int64_t heartbeat_ns,
                   read_heartbeat(archive_, join_path(control_directory, kLockFileName)));
  observations_[control_directory] = {heartbeat_ns, runtime_.get_time()};
  return {};
}

Result<std::unique_ptr<ArchiveFile>> HeartbeatObserver::lock_abandoned_directory(
    const std::string& control_directory, bool ignores_locks) {
  const std::string path = join_path(control_directory, kLockFileName);
  Result<std::unique_ptr<ArchiveFile>> file = archive_.open_file(path, OpenMode::kUpdate);
  if (file.get_code() == ENOENT) return std::unique_ptr<ArchiveFile>();
  RETURN_IF_ERROR(file);
  RETURN_IF_ERROR(observe_directory(control_directory));
  const Observation first = observations_.at(control_directory);
  // The processes of a job that has just been killed may still be releasing their locks.
  for (Status lock = (*file)->try_lock(ArchiveLock::kExclusive);;) {
    const Duration observed_time = runtime_.get_time() - first.start_time;
    ASSIGN_OR_RETURN(const int64_t heartbeat_ns, read_heartbeat(archive_, path));
    if (heartbeat_ns != first.heartbeat_ns) return make_busy_error(control_directory);
    const bool has_locks = lock || lock.get_code() == EWOULDBLOCK;
    if (observed_time >= (has_locks ? kObservationTime : kObservationTimeWithoutLocks)) {
      if (lock.get_code() != EWOULDBLOCK || ignores_locks) return file;
      return make_error(EBUSY,
                        "{:?} is locked by a job that is suspended, or whose host has died; if the "
                        "job has ended, run `mayfly recover --ignore-locks`",
                        control_directory);
    }
    runtime_.sleep_for(kLockHeartbeatInterval / 4);
    if (!lock) lock = (*file)->try_lock(ArchiveLock::kExclusive);
  }
}

}  // namespace mayfly::staging
