#pragma once

#include "ipc/mirror_layout.h"

namespace mayfly::client {

/// A path relative to a directory of the store. The empty path names the directory itself.
struct StorePath {
  FileId directory;
  std::string_view path;
};

/// A client's side of the mirror region. A result was current at some instant during the call; no
/// result means that the daemon must be asked.
class MirrorReader {
 public:
  MirrorReader(std::span<std::byte> region, uid_t user) : layout_(region), user_(user) {}

  bool is_daemon_alive() const { return layout_.header->is_daemon_alive(); }

  /// May return an earlier lease id of the node, or 0.
  LeaseId get_lease_id() const { return get_lease().id; }

  const ipc::WatchTable& get_watches() const { return layout_.header->watches; }

  /// Finds only files that have no writer.
  std::optional<Attributes> find_attributes(FileId file) const;

  /// Resolves `path` without following a symlink. In any case it removes the resolved
  /// directories from it, so that the daemon has less to do.
  std::optional<Attributes> resolve_path(StorePath& path) const;

 private:
  ipc::MirroredLease get_lease() const;

  /// `lease` must have been read before the values that it protects: a later lease does not vouch
  /// for what the tables held between the two.
  bool is_lease_valid(const ipc::MirroredLease& lease) const;

  const ipc::MirrorLayout layout_;
  const uid_t user_;
};

}  // namespace mayfly::client
