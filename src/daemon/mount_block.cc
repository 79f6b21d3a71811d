#include "daemon/mount_block.h"

#include <algorithm>
#include <thread>

#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

constexpr Duration kStoreEndPollInterval = 500ms;

}  // namespace

Result<FileDescriptor> block_mount_directory(StateDirectory& state, const StoreAccess& store,
                                             const std::filesystem::path& directory) {
  const auto uses_directory = [&](const NodeDescription& node) {
    return is_path_within(node.mount, directory.string());
  };
  if (std::ranges::any_of(store.get_local_nodes(), uses_directory)) {
    return make_error(EEXIST, "{} is in use by a node", directory.string());
  }
  RETURN_IF_ERROR(state.save_store(store));
  Result<FileDescriptor> claim = state.get_cleanup_list().block_directory(directory);
  // An excluded daemon and the launch monitor's task may block one directory at the same time.
  if (!claim) claim = state.get_cleanup_list().block_directory(directory);
  if (claim) state.abandon();
  return claim;
}

void hold_mount_block(std::unique_ptr<StateDirectory> state, FileDescriptor claim,
                      const std::filesystem::path& state_directory) {
  while (!have_most_nodes_exited(state->refresh_store())) {
    std::this_thread::sleep_for(kStoreEndPollInterval);
  }
  claim.reset();
  state = nullptr;
  std::ignore = StateDirectory::open(state_directory);  // Closing it removes the files.
}

}  // namespace mayfly
