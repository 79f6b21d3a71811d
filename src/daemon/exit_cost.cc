#include "daemon/exit_cost.h"

#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <absl/strings/match.h>

#include "daemon/system.h"

namespace mayfly {
namespace {

bool has_text(const std::filesystem::path& path, const char* text) {
  const Result<std::string> contents = read_whole_file(path);
  return contents && absl::StrContains(*contents, text);
}

}  // namespace

bool has_transparent_huge_pages() {
  constexpr const char* kModePath = "/sys/kernel/mm/transparent_hugepage/enabled";
  return ::prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0) != 1 &&
         (has_text(kModePath, "[always]") || has_text(kModePath, "[madvise]"));
}

bool has_synchronous_discard(const FileDescriptor& file) {
  struct stat status = {};
  if (::fstat(file.get(), &status) != 0) return false;
  const std::string link =
      fmt::format("/sys/dev/block/{}:{}", major(status.st_dev), minor(status.st_dev));
  std::error_code error;
  const std::filesystem::path device = std::filesystem::read_symlink(link, error).filename();
  return has_text("/proc/fs/ext4" / device / "options", "\ndiscard\n") &&
         has_text("/sys/fs/ext4" / device / "journal_task", "<none>");
}

}  // namespace mayfly
