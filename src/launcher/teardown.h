#pragma once

#include "daemon/control_messages.h"
#include "daemon/state_directory.h"

namespace mayfly {

/// The ranks on other hosts that have not confirmed a teardown.
struct UnconfirmedRanks {
  std::vector<size_t> silent_ranks;
  std::vector<size_t> paused_ranks;  ///< Those of `silent_ranks` whose supervisors still existed.
};

/// Tears down every node of the store in `state_directory` that answers, then ends the other
/// processes that hold a slot of `state`, which is that directory. Stopped processes and an
/// unfinished bring-up are included. With `were_launchers_killed`, the caller has waited for them
/// since, so a process that its SIGKILL has not ended is not awaited again.
UnconfirmedRanks tear_down_store(const StateDirectory& state,
                                 const std::filesystem::path& state_directory,
                                 TearDownNode request = {}, bool were_launchers_killed = false);

/// Implements `mayfly down`. Fails with ENOENT if there is no store, and with EBUSY if a supervisor
/// is paused. A host that does not answer at all may have no power, which is no failure.
Status shut_down_store(const std::filesystem::path& state_directory, TearDownNode request = {});

}  // namespace mayfly
