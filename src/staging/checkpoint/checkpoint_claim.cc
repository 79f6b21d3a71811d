#include "staging/checkpoint/checkpoint_claim.h"

#include <thread>

namespace mayfly::staging {

CheckpointClaim::~CheckpointClaim() {
  stop_request_.set_value();
  // The thread may hang in the archive.
  if (heartbeat_end_.valid() &&
      heartbeat_end_.wait_for(kLockHeartbeatInterval) != std::future_status::ready) {
    return;
  }
  if (owns_lock_file_) std::ignore = remove_lock_file(archive_, control_directory_);
}

Status CheckpointClaim::acquire_lock(const LockOwner& owner) {
  RETURN_IF_ERROR(claim_lock_file(archive_, control_directory_, owner));
  owns_lock_file_ = true;
  std::packaged_task<void()> send_heartbeats(
      [&archive = archive_, directory = control_directory_, stop = stop_request_.get_future()] {
        const ClientRuntime runtime = make_system_client_runtime();
        std::unique_ptr<ArchiveFile> file;
        do {
          if (!renew_lock_file(archive, directory, runtime.get_wall_time_ns(), file)) file.reset();
        } while (stop.wait_for(kLockHeartbeatInterval) != std::future_status::ready);
      });
  heartbeat_end_ = send_heartbeats.get_future();
  try {
    std::thread(std::move(send_heartbeats)).detach();
  } catch (const std::system_error& error) {
    return make_system_error(error.code().value(),
                             fmt::format("cannot start the heartbeat of {:?}", control_directory_));
  }
  return {};
}

}  // namespace mayfly::staging
