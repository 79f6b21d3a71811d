#include "cli/commands/preload.h"

#include <unistd.h>

#include <filesystem>

#include "cli/exit_codes.h"
#include "client/preload/asan_option.h"
#include "daemon/system.h"

namespace mayfly {

Result<std::string> find_preload_library() {
  ASSIGN_OR_RETURN(const std::filesystem::path program, get_executable_path());
  std::string library = program.parent_path().parent_path() / "lib/libmayfly_preload.so";
  if (::access(library.c_str(), R_OK) != 0)
    return make_system_error(errno, "cannot read " + library);
  if (library.find_first_of(" :") != std::string::npos) {
    return make_error(EINVAL, "LD_PRELOAD cannot name '{}', which has a space or a colon", library);
  }
  return library;
}

Status enable_preload() {
  ASSIGN_OR_RETURN(const std::string library, find_preload_library());
  // It comes last, so that a profiler or a sanitizer still sees the application's calls.
  const char* const value = std::getenv("LD_PRELOAD");
  std::string libraries = value != nullptr ? value : "";
  if (libraries.find(library) != std::string::npos) return {};
  // The library has this option as a default too, which a program's own defaults would replace.
  std::string asan_options = preload::kAsanLinkOrderOption;
  if (const char* const options = std::getenv("ASAN_OPTIONS")) (asan_options += ':') += options;
  ::setenv("ASAN_OPTIONS", asan_options.c_str(), 1);
  libraries += (libraries.empty() ? "" : ":") + library;
  ::setenv("LD_PRELOAD", libraries.c_str(), 1);
  return {};
}

int execute_with_preload(const CommandLine& command) {
  if (const Status status = enable_preload(); !status) {
    return report_error(status.get_error(), kExitStoreFailed);
  }
  execute_program(command);
}

}  // namespace mayfly
