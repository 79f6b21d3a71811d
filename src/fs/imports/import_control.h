#pragma once

#include "metadata/protocol/restore_messages.h"

namespace mayfly {

struct Client;
struct Importer;

/// The state of all imports of a store. The shards are not read at one moment, so only two equal
/// states in a row without pending work prove that the imports have ended.
struct ImportState {
  ImportTotals totals;
  bool has_pending_directories = false;
  bool has_pending_files = false;
  std::vector<ShardId> shards_with_failures;

  friend bool operator==(const ImportState&, const ImportState&) = default;
};

/// How staging begins and observes imports through one node. Methods run on the executor. Those
/// with a `timeout` fail with ETIMEDOUT after it, and can be repeated.
class ImportControl {
 public:
  ImportControl(Client& client, Importer& importer) : client_(client), importer_(importer) {}

  /// Every node needs a source before the first import begins. It runs on the client partition, and
  /// must outlive its tasks. Call this on the control partition.
  void set_source(ImportSource& source);

  /// Fails with kConflict until applications may use the directory.
  Task<Result<FileId>> begin_import(BeginImport request, Duration timeout);

  /// These three hide failover, and fail as the methods of `FileSystem` do.
  Task<Result<RestoreEntry::Reply>> restore_entry(RestoreEntry request, Duration timeout);
  Task<Result<std::string>> get_restored_source(FileId file, Duration timeout);
  Task<Status> wait_for_data(FileId file, uint64_t size, Duration timeout);

  /// Fails with kConflict while `directory` is being moved.
  Task<Result<FileId>> get_parent(FileId directory, Duration timeout);

  Task<Result<ImportState>> query_state(Duration timeout);
  Task<Result<ListImportFailures::Reply>> list_failures(ShardId shard, ListImportFailures request,
                                                        Duration timeout);

 private:
  Client& client_;
  Importer& importer_;
};

}  // namespace mayfly
