#pragma once

#include <cstdio>
#include <functional>
#include <memory>
#include <variant>
#include <vector>

#include "staging/report_format.h"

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

  /// Removes an older report at `report_path`, which could be mistaken for this one. If
  /// `report_path` is empty, only the failures are collected.
  explicit ReportWriter(std::string report_path);

  /// Assigns the following events to a new transfer.
  void begin_transfer(std::string archive_directory);
  void add_event(const ReportEvent& event);

  /// Passes each failed record to `on_failure`, and makes the report appear complete and durable.
  Status write_report(const LineHandler& on_failure);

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

  const std::string report_path_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> spool_{nullptr, std::fclose};
  Status spool_status_;
  std::vector<SpooledTransfer> transfers_;
};

/// Fails if a report could not be written to `report_path` now. An empty path passes.
Status check_report_path(const std::string& report_path);

}  // namespace mayfly
