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
using LineHandler = std::function<void(const ReportLine&)>;

/// Keeps records in an unlinked file in the temporary directory, since a later event may retract
/// them; only the retractions stay in memory. Errors are deferred to `read_lines`. The methods
/// block.
class RecordSpool {
 public:
  /// Assigns the following events to a new transfer.
  void begin_transfer(std::string archive_directory);
  void add_event(const ReportEvent& event);

  /// Passes each record that was not retracted to `on_line`. Threads may call it concurrently.
  Status read_lines(const LineHandler& on_line) const;

 private:
  using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

  struct SpooledRetraction {
    std::string path;
    uint64_t record_count = 0;  ///< The number of the transfer's records that precede it.
  };
  struct SpooledTransfer {
    std::string archive_directory;
    uint64_t record_count = 0;
    std::vector<SpooledRetraction> retractions;
  };

  Status create_file();

  File file_{nullptr, std::fclose};
  Status status_;
  std::vector<SpooledTransfer> transfers_;
};

}  // namespace mayfly
