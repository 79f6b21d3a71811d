#include "daemon/running_marker.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/file_descriptor.h"

namespace mayfly {

std::filesystem::path get_running_marker_path(const DaemonOptions& options) {
  if (!options.rendezvous || options.settings.min_node_count == 0) return {};
  std::error_code error;
  return std::filesystem::absolute(
      fmt::format("{}.{}.running", options.secret_file, options.rendezvous->to_string()), error);
}

Status create_running_marker(const std::filesystem::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file && errno == EEXIST) {
    return make_error(
        EEXIST, "{} says that the store is already running; delete it if that store has ended",
        path.string());
  }
  if (!file) return make_system_error(errno, "cannot create " + path.string());
  const FileDescriptor parent(::open(path.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  // Some file systems cannot sync a directory.
  if (::fsync(file.get()) == 0 && (::fsync(parent.get()) == 0 || errno == EINVAL)) return {};
  const Error error = make_system_error(errno, "cannot sync " + path.string());
  ::unlink(path.c_str());
  return error;
}

}  // namespace mayfly
