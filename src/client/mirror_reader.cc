#include "client/mirror_reader.h"

#include "client/clock.h"
#include "ipc/path_components.h"

namespace mayfly::client {

std::optional<Attributes> MirrorReader::find_attributes(FileId file) const {
  StorePath path{file};
  return resolve_path(path);
}

std::optional<Attributes> MirrorReader::resolve_path(StorePath& path) const {
  const ipc::MirroredLease lease = get_lease();
  StorePath unresolved = path;
  std::string_view remaining = path.path;
  std::optional<ipc::AttributeEntry> file = layout_.attributes.find({path.directory});
  while (file && !remaining.empty()) {
    const Attributes directory = std::exchange(file, {})->attributes;
    if (directory.type != FileType::kDirectory || !is_access_granted(user_, directory, X_OK)) break;
    unresolved = {directory.id, remaining};
    const std::string_view name = ipc::take_component(remaining);
    if (name == ".") {
      file = {directory};
    } else if (const auto entry = layout_.names.find({directory.id, name})) {
      file = layout_.attributes.find({entry->file});
    }
  }
  if (!is_lease_valid(lease)) return std::nullopt;
  path = unresolved;
  if (!file ||
      (file->attributes.type == FileType::kDirectory && get_time() >= file->times_expiry)) {
    return std::nullopt;
  }
  return file->attributes;
}

ipc::MirroredLease MirrorReader::get_lease() const {
  return layout_.header->lease.load().value_or(ipc::MirroredLease());
}

bool MirrorReader::is_lease_valid(const ipc::MirroredLease& lease) const {
  return get_time() < lease.expiry && is_daemon_alive();
}

}  // namespace mayfly::client
