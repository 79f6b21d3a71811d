#pragma once

#include "staging/report/record_spool.h"
#include "staging/transfer/path_selection.h"

namespace mayfly::staging {

/// What one pass over the selected files of a transfer does.
enum class PassKind : uint8_t {
  kArchive,   ///< Copies them to their final names.
  kPartial,   ///< Saves them in a partial directory, even if they are open.
  kFallback,  ///< Saves them in the fallback directory.
  kListing,   ///< Names the files that a hung pass did not reach.
  kConflict,  ///< Saves the files that share their archive path with another transfer's.
};

struct RecordCounts {
  uint64_t verified_count = 0;
  uint64_t verified_bytes = 0;
  uint64_t failure_count = 0;  ///< Includes the saved files.
  uint64_t warning_count = 0;
  uint64_t partial_count = 0;
  uint64_t fallback_count = 0;
  uint64_t archive_fault_count = 0;
  std::string archive_fault;  ///< The message of one of them.

  void add_record(const FileRecord& record);
  void add_counts(const RecordCounts& other);
};

/// Merges the passes of one transfer into one record for each path: the best that any pass has
/// achieved. So a retry can never make the report poorer. The records are in temporary files, and
/// the memory is bounded whatever their number. The methods block.
class TransferLedger {
 public:
  using Predicate = bool (*)(const FileRecord&);

  /// A merge holds the hashes of about `merge_set_size` paths at a time.
  explicit TransferLedger(std::string archive_directory, uint64_t merge_set_size = 1 << 19);

  /// `destination` is the directory to which the pass copies.
  void begin_pass(PassKind kind, std::string destination);
  /// Starts one job of the pass. A retraction applies only to the records of its job.
  void begin_job();
  void add_event(const ReportEvent& event);

  /// Merges the pass, and returns the counts of its own records. `covered_paths` are those for
  /// which the pass has reported everything, so that an earlier failure there no longer applies.
  RecordCounts end_pass(const PathSelection& covered_paths);

  /// Returns the paths of the records that satisfy `is_selected`. If they are too many, returns
  /// their ancestors at the greatest depth that fits.
  PathSelection select_paths(Predicate is_selected) const;

  /// Fails the verified records that satisfy `is_rejected` with `error`.
  Status reject_records(const std::function<bool(const ReportLine&)>& is_rejected,
                        const Error& error);

  const std::string& get_archive_directory() const { return archive_directory_; }
  const RecordCounts& get_counts() const { return counts_; }

  /// Returns the merged records, which a later pass does not change.
  std::shared_ptr<const RecordSpool> get_records() const { return records_; }

 private:
  std::optional<FileRecord> convert_record(FileRecord record) const;
  Result<RecordSpool> merge_pass(const PathSelection& covered_paths, uint64_t record_count) const;
  Status merge_set(const RecordSpool& pass_records, const RecordSpool& earlier_records,
                   const PathSelection& covered_paths, RecordSpool& merged) const;

  const std::string archive_directory_;
  const uint64_t merge_set_size_;
  std::shared_ptr<const RecordSpool> records_ = std::make_shared<RecordSpool>();
  RecordCounts counts_;
  PassKind pass_kind_ = PassKind::kArchive;
  std::string pass_destination_;
  RecordSpool pass_records_;
  RecordCounts streamed_counts_;  ///< Of the pass, for the case that its spool fails.
};

}  // namespace mayfly::staging
