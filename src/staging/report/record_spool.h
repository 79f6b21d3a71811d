#pragma once

#include <cstdio>
#include <deque>
#include <functional>
#include <memory>
#include <variant>
#include <vector>

#include "base/file_descriptor.h"
#include "staging/report/report_format.h"

namespace mayfly {

/// Withdraws all earlier records at and below `path`, because that directory is copied again.
struct Retraction {
  std::string path;
};

using ReportEvent = std::variant<FileRecord, Retraction>;
using LineHandler = std::function<void(const ReportLine&)>;

/// Keeps records in an unlinked file in the temporary directory, since a later event may retract
/// them. The retractions stay in memory, and so do the records that the file does not take. The
/// methods block.
class RecordSpool {
 public:
  /// Assigns the following events to a new transfer.
  void begin_transfer(std::string archive_directory);
  void add_event(const ReportEvent& event);

  /// Passes each record that was not retracted to `on_line`. Threads may call it concurrently.
  Status read_lines(const LineHandler& on_line) const;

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

  void flush_tail();

  FileDescriptor file_;
  std::vector<size_t> page_sizes_;  ///< Of the parts of `file_`, each of which has whole records.
  uint64_t file_size_ = 0;
  std::deque<std::string> tail_pages_;  ///< They follow those of `file_`.
  std::vector<SpooledTransfer> transfers_;
};

}  // namespace mayfly
