#pragma once

#include <stop_token>

#include "metadata/imports/importer.h"
#include "metadata/protocol/import_records.h"

namespace mayfly {

/// Decides, for the inodes of one shard, when each part is imported: in the background in order of
/// creation, or at once on demand.
///
/// Only the inode's primary starts the import of a part, once at a time, and it records the arrival
/// only after its requests have returned. Applications change a part only after that. An earlier
/// primary's requests end with its lease id. So no import can undo an application's change.
class ImportScheduler {
 public:
  ImportScheduler(MetadataShard& shard, Importer& importer) : shard_(shard), importer_(importer) {}

  Importer& get_importer() const { return importer_; }

  /// Imports all pending records. Call it at the start of a term and after adding one.
  void start_background_imports();

  /// Starts the import of `part`, or ends its background priority.
  void request_part(const ImportPart& part);

  /// Fails with EIO if `part` never will. A name counts as missing until its directory has arrived.
  Result<bool> has_part_arrived(const ImportPart& part) const;

  /// Demands the missing `part`, and waits a short while. Returns whether it has arrived, or the
  /// error of its import (see import_steps.h).
  Task<Result<bool>> await_part(ImportPart part);

  /// Returns whether requests that add data or entries to `file` are in flight.
  bool has_running_steps(FileId file) const { return !list_running_parts(file).empty(); }

  /// Waits until there are none. The caller's latch of `file` keeps others from starting.
  Task<> drain_steps(FileId file);

 private:
  /// The import of one part.
  struct Step {
    std::stop_source demand;  ///< Stopped once an operation waits for the part.
    bool is_running = false;
    uint64_t hole_end = 0;  ///< The result of `import_chunk`.
    std::optional<Status> outcome;
    Condition finished;
  };

  struct BackgroundQueue {
    bool is_active = false;
    Condition extended;
  };

  std::vector<ImportPart> list_running_parts(FileId file) const;
  std::optional<ImportPart> find_unstarted_part(FileType type, ImportPart first) const;
  Task<> run_background_queue(FileType type, BackgroundQueue& queue, CreditPool& window);
  void start_step(const ImportPart& part, bool is_demanded, Credit window_slot);
  Task<> run_step(ImportPart part, std::shared_ptr<Step> step, Credit window_slot);
  Task<Status> import_part(const ImportPart& part, Step& step);
  Status record_outcome(const ImportPart& part, const Step& step, const Status& outcome);

  MetadataShard& shard_;
  Importer& importer_;
  std::map<ImportPart, std::shared_ptr<Step>> steps_;
  BackgroundQueue directories_;
  BackgroundQueue files_;
};

}  // namespace mayfly
