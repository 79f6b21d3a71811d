#pragma once

// The *drain* saves results and checkpoints while COMMAND runs. One holder of the plan leads it, so
// it goes on while `mayfly run` is silent.

#include <string>
#include <vector>

#include "base/result.h"

namespace mayfly::staging {

/// The phases of a job only advance.
enum class DrainPhase : uint8_t {
  kIdle,
  kRestored,  ///< The checkpoint directories have what the archive has. COMMAND has not started.
  kRunning,
  kCommandFailed,
  kCommandSucceeded,
  kAbandoned,  ///< The final stage-out no longer waits for the drain.
};

struct DrainMessage {
  uint64_t id = 0;  ///< Unique among the messages of all leaders.
  std::string text;
};

/// What the last commit of a checkpoint directory lacks.
struct UncommittedFiles {
  uint32_t checkpoint_index = 0;   ///< Among the checkpoints of the plan.
  std::vector<std::string> paths;  ///< "" stands for the whole directory.
  bool are_logs = false;           ///< Once they are saved as partial, they do not fail the job.
};

/// The outcome of `AdvanceDrain::saves_backlog`.
enum class BacklogState : uint8_t { kPending, kSaved, kFailed };

struct DrainState {
  /// The work of `kRestored`, or that after COMMAND's end, is over.
  bool is_complete = false;
  std::string error;  ///< Why the drain is not complete, or has failed to start; or empty.
  uint64_t progress_count = 0;
  std::vector<DrainMessage> messages;
  /// As many paths from `AdvanceDrain::path_offset` as fit into a message.
  std::vector<UncommittedFiles> uncommitted_files;
  uint64_t uncommitted_path_count = 0;  ///< Of all checkpoints.
  BacklogState backlog = BacklogState::kPending;
};

/// Advances the drain to `phase`. Any daemon accepts it, and answers within about a second.
struct AdvanceDrain {
  using Reply = DrainState;

  DrainPhase phase = DrainPhase::kIdle;
  uint64_t last_message_id = 0;  ///< The reply has only later messages.
  /// Asks a running drain to save, once and with priority, the closed results and the checkpoints.
  bool saves_backlog = false;
  uint64_t path_offset = 0;  ///< Among the uncommitted paths of all checkpoints.

  bool is_valid() const { return phase <= DrainPhase::kAbandoned; }
};

}  // namespace mayfly::staging
