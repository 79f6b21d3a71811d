#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/result.h"
#include "metadata/protocol/attributes.h"

namespace mayfly {

/// The last attributes of the files that the store frees although a process has them open:
/// directories, FIFOs and sockets. They answer `fstat` after the removal. Not thread-safe.
///
/// The kernel reports no open of a FIFO or socket, so the most recently used ones are retained.
class RetainedAttributes {
 public:
  /// At least this many FIFOs and sockets are retained, and at most twice as many.
  static constexpr size_t kMinSpecialFileCount = 1024;

  void add_open_directory(const Attributes& directory);
  void remove_open_directory(FileId directory);

  /// Does nothing unless `attributes` are those of an open directory, a FIFO or a socket.
  void record_attributes(const Attributes& attributes);

  /// Returns the attributes of `file` without a link, or ESTALE if they are not retained.
  Result<Attributes> get_removed_attributes(FileId file);

 private:
  struct OpenDirectory {
    Attributes attributes;
    size_t open_count = 0;
  };

  const Attributes* find_attributes(FileId file) const;

  absl::flat_hash_map<FileId, OpenDirectory> directories_;
  absl::flat_hash_map<FileId, Attributes> recent_special_files_;
  absl::flat_hash_map<FileId, Attributes> older_special_files_;
};

}  // namespace mayfly
