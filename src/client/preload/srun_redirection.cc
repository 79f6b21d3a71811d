// A script that resets PATH, or runs on another node, bypasses the wrapper of srun.

#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <cstdlib>
#include <string_view>

#include "client/preload/srun_variables.h"

namespace mayfly::preload {
namespace {

/// glibc passes the arguments of `main` to constructors.
[[gnu::constructor]] void redirect_srun(int /*argument_count*/, char** arguments) {
  if (std::string_view(program_invocation_short_name) != "srun") return;
  const char* const wrapper = std::getenv(kSrunWrapperVariable);
  std::array<char, PATH_MAX> program{};
  if (wrapper == nullptr || ::readlink("/proc/self/exe", program.data(), program.size() - 1) < 0 ||
      !std::string_view(program.data()).ends_with("/srun")) {
    return;
  }
  if (std::getenv(kSrunCheckedVariable) != nullptr) {
    ::unsetenv(kSrunCheckedVariable);  // The tasks may call srun too.
    return;
  }
  ::setenv(kSrunProgramVariable, program.data(), 1);
  ::execv(wrapper, arguments);
}

}  // namespace
}  // namespace mayfly::preload
