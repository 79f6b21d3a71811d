#include "cli/commands/checkpoint_command.h"

#include "cli/commands/staging_commands.h"
#include "staging/checkpoint/declaration_client.h"

namespace mayfly {

Status declare_checkpoint(const std::filesystem::path& state_directory) {
  ASSIGN_OR_RETURN(const StoreAccess store, connect_to_store(state_directory));
  return staging::send_declaration(make_daemon_connector(store), make_system_client_runtime());
}

}  // namespace mayfly
