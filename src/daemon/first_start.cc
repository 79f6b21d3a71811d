#include "daemon/first_start.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/file_descriptor.h"

namespace mayfly {

Status consume_first_start_file(const std::filesystem::path& path) {
  if (path.empty()) {
    return Error{EINVAL, "without --first-start-file, a silent rank may still run the store"};
  }
  if (::unlink(path.c_str()) != 0) {
    return make_system_error(errno, "cannot remove --first-start-file " + path.string());
  }
  const FileDescriptor parent(::open((path.parent_path() / ".").c_str(), O_RDONLY | O_CLOEXEC));
  // Some file systems cannot sync a directory.
  if (::fsync(parent.get()) == 0 || errno == EINVAL) return {};
  return make_system_error(errno, "cannot sync the removal of " + path.string());
}

}  // namespace mayfly
