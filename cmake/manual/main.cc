#include <fstream>

#include "cli/commands/arguments.h"
#include "cli/exit_codes.h"
#include "manual/formats.h"

namespace mayfly {
namespace {

Status save_text(const char* path, const std::string& text) {
  std::ofstream file(path);
  if (file << text << std::flush) return {};
  return make_error(EIO, "cannot write {}", path);
}

}  // namespace
}  // namespace mayfly

int main(int argc, char** argv) {
  using namespace mayfly;
  if (argc != 3) {
    return report_error({EINVAL, "usage: generate_manual MAN_PAGE BASH_COMPLETION"}, kExitUsage);
  }
  const Status status = visit_command_definitions([&](const CLI::App& program) -> Status {
    RETURN_IF_ERROR(save_text(argv[1], format_man_page(program)));
    return save_text(argv[2], format_bash_completion(program));
  });
  return status ? kExitSuccess : report_error(status.get_error(), kExitFailure);
}
