#pragma once

namespace mayfly {

/// A daemon uses the defaults. Tests that direct a request to a given node turn them off.
struct LocalityOptions {
  bool places_locally = true;  ///< See fs/io/local_placement.h.
  bool reads_backups = true;   ///< See replication/stream/backup_reads.h.
};

}  // namespace mayfly
