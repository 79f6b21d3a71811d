#pragma once

#include <cstdio>
#include <functional>
#include <memory>
#include <variant>
#include <vector>

#include "staging/report_format.h"
#include "staging/transfer.h"

namespace mayfly {

/// Withdraws all earlier records at and below `path`, because that directory is copied again.
struct Retraction {
  std::string path;
};

using ReportEvent = std::variant<FileRecord, Retraction>;

/// Turns the events of one or more transfers into a report that has each file once.
///
/// Records wait in an unlinked file in the temporary directory, since a later event may retract
/// them; only the retractions stay in memory. Errors are deferred to `write_report`, so that a
/// report that cannot be written never stops a stage-out. The methods block.
class ReportWriter {
 public:
  using LineHandler = std::function<void(const ReportLine&)>;

  /// If both `paths` are empty, only the failures are collected, unless `collects_all_records`.
  explicit ReportWriter(ReportPaths paths, bool collects_all_records = false);

  /// Removes older files at the paths, which could be mistaken for the new ones.
  void remove_old_files() const;

  /// Assigns the following events to a new transfer.
  void begin_transfer(std::string archive_directory);
  void add_event(const ReportEvent& event);

  /// Passes each collected record to `on_line`, and makes the files appear complete and durable.
  Status write_report(const LineHandler& on_line);

 private:
  struct SpooledRetraction {
    std::string path;
    uint64_t record_count = 0;  ///< The number of the transfer's records that precede it.
  };
  struct SpooledTransfer {
    std::string archive_directory;
    uint64_t record_count = 0;
    std::vector<SpooledRetraction> retractions;
  };

  Status create_spool();
  Result<FileRecord> read_record();
  Status read_lines(const LineHandler& on_line);

  const ReportPaths paths_;
  const bool collects_all_records_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> spool_{nullptr, std::fclose};
  Status spool_status_;
  std::vector<SpooledTransfer> transfers_;
};

/// Fails if one of `paths` could not be written now.
Status check_report_paths(const ReportPaths& paths);

}  // namespace mayfly
