#include "client/path_operations.h"

#include <cstdio>

namespace mayfly::client {
namespace {

using ipc::Operation;

ipc::Reply look_up_path(Location location, bool follows_symlink) {
  Connection& connection = *location.mount.connection;
  const std::optional<Attributes> file = connection.get_mirror().resolve_path(location.path);
  if (file && !(follows_symlink && file->type == FileType::kSymlink)) return {.attributes = *file};
  return connection.send_request(
      {.operation = Operation::kLookUp, .flags = follows_symlink ? 0 : O_NOFOLLOW},
      {location.path});
}

int change_entry(int directory, const char* path, const ipc::Request& request) {
  std::optional<Location> location = locate_path(directory, path);
  if (!location) return kUseMount;
  Connection& connection = *location->mount.connection;
  connection.get_mirror().resolve_path(location->path);
  return -connection.send_request(request, {location->path}).error;
}

}  // namespace

int get_path_status(int directory, const char* path, bool follows_symlink, struct stat& status) {
  const std::optional<Location> location = locate_path(directory, path);
  if (!location) return kUseMount;
  const ipc::Reply reply = look_up_path(*location, follows_symlink);
  if (reply.error == 0) status = location->mount.make_status(reply.attributes);
  return -reply.error;
}

int check_path_access(int directory, const char* path, bool follows_symlink, int access) {
  const std::optional<Location> location = locate_path(directory, path);
  if (!location || (access & ~(R_OK | W_OK | X_OK)) != 0) return kUseMount;
  const ipc::Reply reply = look_up_path(*location, follows_symlink);
  if (reply.error != 0) return -reply.error;
  const uid_t user = location->mount.connection->get_owner().user;
  return is_access_granted(user, reply.attributes, access) ? 0 : -EACCES;
}

int make_directory(int directory, const char* path, mode_t mode) {
  return change_entry(
      directory, path,
      {.operation = Operation::kMakeDirectory, .mode = static_cast<uint16_t>(mode)});
}

int remove_directory(int directory, const char* path) {
  return change_entry(directory, path, {Operation::kRemoveDirectory});
}

int unlink_file(int directory, const char* path) {
  return change_entry(directory, path, {Operation::kUnlink});
}

int rename_entry(int directory, const char* path, int new_directory, const char* new_path,
                 unsigned flags) {
  if ((flags & ~RENAME_NOREPLACE) != 0) return kUseMount;
  std::optional<Location> source = locate_path(directory, path);
  if (!source) return kUseMount;
  std::optional<Location> target = locate_path(new_directory, new_path);
  if (!target || target->mount.connection != source->mount.connection) return kUseMount;
  Connection& connection = *source->mount.connection;
  const std::optional<Attributes> file = connection.get_mirror().resolve_path(source->path);
  // The daemon would leave a directory to the kernel too.
  if (file && file->type == FileType::kDirectory) return kUseMount;
  connection.get_mirror().resolve_path(target->path);
  const ipc::Request request{.operation = Operation::kRename, .flags = static_cast<int32_t>(flags)};
  return -connection.send_request(request, {source->path, target->path}).error;
}

}  // namespace mayfly::client
