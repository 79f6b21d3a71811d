#include "frontend/fuse/inspection/creating_call.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <filesystem>

#include "frontend/fuse/inspection/system_call.h"

namespace mayfly {
namespace {

using Path = std::filesystem::path;

/// A path among the arguments of a call.
struct PathArgument {
  int directory = AT_FDCWD;
  Path path;  ///< It has no trailing slash.
};

/// With `has_directory`, a descriptor precedes the path in the arguments.
PathArgument read_path_argument(pid_t thread, const SystemCall& call, size_t index,
                                bool has_directory) {
  std::array<char, PATH_MAX + 1> text = {};
  const AddressRange address = {call.arguments.at(index), PATH_MAX};
  read_thread_memory(thread, {&address, 1}, std::as_writable_bytes(std::span(text)));
  const Path path(text.data());
  return {has_directory ? static_cast<int>(call.arguments.at(index - 1)) : AT_FDCWD,
          path.has_filename() ? path : path.parent_path()};
}

/// Returns whether `argument` ends with `store_path`, if it has no symlink.
bool leads_to(pid_t thread, const PathArgument& argument, std::string_view store_path) {
  const std::string link = argument.directory == AT_FDCWD
                               ? fmt::format("/proc/{}/cwd", thread)
                               : fmt::format("/proc/{}/fd/{}", thread, argument.directory);
  std::array<char, PATH_MAX + 1> directory = {};
  ::syscall(SYS_readlinkat, AT_FDCWD, link.c_str(), directory.data(), PATH_MAX);
  return (directory.data() / argument.path).lexically_normal().native().ends_with(store_path);
}

/// Returns whether the lookup of `store_path` is that of the last component of `target`. The call
/// also looks up the components of `source`.
bool is_target(pid_t thread, std::string_view store_path, const PathArgument& target,
               const PathArgument& source = {}) {
  const Path name = Path(store_path).filename();
  if (target.path.filename() != name) return false;
  if (std::ranges::count(target.path, name) + std::ranges::count(source.path, name) == 1)
    return true;
  const PathArgument parent{target.directory, target.path.parent_path()};
  return leads_to(thread, target, store_path) && !leads_to(thread, parent, store_path) &&
         (source.path.empty() || !leads_to(thread, source, store_path));
}

}  // namespace

bool is_creating_entry(pid_t thread, std::string_view path, FileType type) {
  const std::optional<SystemCall> call = find_system_call(thread, kSynchronousAttemptCount);
  // A worker of io_uring has no stack, and shows the call of the thread that has created it.
  if (!call || call->stack_pointer == 0) return false;
  const long number = call->number;
  const bool is_relative = number == SYS_mkdirat || number == SYS_openat ||
                           number == SYS_renameat || number == SYS_renameat2;
  const auto read_path = [&](size_t index) {
    return read_path_argument(thread, *call, is_relative ? 2 * index + 1 : index, is_relative);
  };
  if (number == SYS_rename || number == SYS_renameat || number == SYS_renameat2)
    return is_target(thread, path, read_path(1), read_path(0));
  bool creates = number == SYS_mkdir || number == SYS_mkdirat || number == SYS_creat;
  if (number == SYS_open || number == SYS_openat) {
    const uint64_t flags = call->arguments.at(is_relative ? 2 : 1);
    creates =
        type == FileType::kRegular && (flags & O_CREAT) != 0 && (flags & (O_TRUNC | O_EXCL)) != 0;
  }
  return creates && is_target(thread, path, read_path(0));
}

}  // namespace mayfly
