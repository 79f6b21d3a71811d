#include "staging/report/transfer_ledger.h"

#include <xxhash.h>

#include <absl/container/btree_map.h>

#include "base/planted_bug.h"
#include "base/units.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

constexpr size_t kMaxSelectionBytes = 8 * kMiB;
constexpr size_t kSelectionBytesPerPath = 80;

using PathHash = std::pair<uint64_t, uint64_t>;

PathHash hash_path(std::string_view path) {
  const XXH128_hash_t hash = XXH3_128bits(path.data(), path.size());
  return {hash.low64, hash.high64};
}

/// Of the records of one path, that with the lowest rank remains; among equals, the newest.
enum class Rank : uint8_t {
  kVerified,
  kSaved,
  kSavedPartial,
  kCurrentFailure,
  kEarlierFailure,
  kSecondaryFailure
};

Rank get_rank(const FileRecord& record, Rank failure_rank) {
  if (!record.error) return Rank::kVerified;
  if (!record.saved_copy) return failure_rank;
  return record.saved_copy->is_partial ? Rank::kSavedPartial : Rank::kSaved;
}

std::string truncate_path(const std::string& path, size_t depth) {
  std::vector<std::string> components = split_path(path);
  components.resize(std::min(components.size(), depth));
  return fmt::to_string(fmt::join(components, "/"));
}

/// Collects paths, and replaces them with their ancestors to stay within `kMaxSelectionBytes`.
class BoundedPathSet {
 public:
  void add_path(const std::string& path) {
    insert_path(path);
    while (byte_count_ > kMaxSelectionBytes) {
      depth_limit_ = std::exchange(greatest_depth_, 0) - 1;
      byte_count_ = 0;
      for (const std::string& old_path : std::exchange(paths_, {})) insert_path(old_path);
    }
  }

  PathSelection make_selection() const {
    PathSelection selection;
    // Only a path beyond PATH_MAX is refused, and no pass can copy that.
    for (const std::string& path : paths_) std::ignore = selection.add_path(path);
    return selection;
  }

 private:
  void insert_path(const std::string& path) {
    const auto [position, is_new] = paths_.insert(truncate_path(path, depth_limit_));
    if (!is_new) return;
    byte_count_ += kSelectionBytesPerPath + position->size();
    greatest_depth_ = std::max<size_t>(greatest_depth_, std::ranges::count(*position, '/') + 1);
  }

  std::set<std::string> paths_;
  size_t byte_count_ = 0;
  size_t depth_limit_ = SIZE_MAX;
  size_t greatest_depth_ = 0;
};

/// Distributes `records` to `set_count` spools by their paths.
Result<std::vector<RecordSpool>> split_records(const RecordSpool& records, uint64_t set_count) {
  std::vector<RecordSpool> sets(set_count);
  for (RecordSpool& set : sets) set.begin_transfer("");
  RETURN_IF_ERROR(records.read_lines([&](const ReportLine& line) {
    sets[hash_path(line.record.path).first % set_count].add_event(line.record);
  }));
  return sets;
}

Result<RecordCounts> count_records(const RecordSpool& records) {
  RecordCounts counts;
  RETURN_IF_ERROR(
      records.read_lines([&](const ReportLine& line) { counts.add_record(line.record); }));
  return counts;
}

}  // namespace

void RecordCounts::add_record(const FileRecord& record) {
  ++(record.error ? failure_count : verified_count);
  if (!record.error) verified_bytes += record.size;
  if (!record.warning.empty()) ++warning_count;
  if (record.saved_copy) ++(record.saved_copy->is_partial ? partial_count : fallback_count);
  if (record.error && record.error_code == kArchiveFault && archive_fault_count++ == 0) {
    archive_fault = *record.error;
  }
}

void RecordCounts::add_counts(const RecordCounts& other) {
  verified_count += other.verified_count;
  verified_bytes += other.verified_bytes;
  failure_count += other.failure_count;
  warning_count += other.warning_count;
  partial_count += other.partial_count;
  fallback_count += other.fallback_count;
  archive_fault_count += other.archive_fault_count;
  if (archive_fault.empty()) archive_fault = other.archive_fault;
}

TransferLedger::TransferLedger(std::string archive_directory, uint64_t merge_set_size)
    : archive_directory_(std::move(archive_directory)), merge_set_size_(merge_set_size) {}

void TransferLedger::begin_pass(PassKind kind, std::string destination) {
  pass_kind_ = kind;
  pass_destination_ = std::move(destination);
  pass_records_ = {};
  streamed_counts_ = {};
}

void TransferLedger::begin_job() { pass_records_.begin_transfer(archive_directory_); }

void TransferLedger::add_event(const ReportEvent& event) {
  const auto* record = std::get_if<FileRecord>(&event);
  if (record == nullptr) return pass_records_.add_event(event);
  if (const std::optional<FileRecord> converted = convert_record(*record)) {
    streamed_counts_.add_record(*converted);
    pass_records_.add_event(*converted);
  }
}

/// Only a file that has its final name is "ok".
std::optional<FileRecord> TransferLedger::convert_record(FileRecord record) const {
  if (pass_kind_ == PassKind::kArchive) return record;
  if (record.error) {
    if (pass_kind_ == PassKind::kListing && record.type == EntryType::kDirectory)
      return std::nullopt;
    return record;
  }
  if (pass_kind_ == PassKind::kListing) {
    return make_failed_record(
        record.path, record.type,
        {kArchiveFault, "the stage-out ended before the archive had confirmed a copy"});
  }
  const bool is_partial = pass_kind_ == PassKind::kPartial;
  const std::string path = join_path(pass_destination_, record.path);
  const bool is_conflict = pass_kind_ == PassKind::kConflict;
  return FileRecord{
      .path = record.path,
      .type = record.type,
      .error =
          is_conflict
              ? fmt::format("{}; this one is saved as {}", kNameConflictMessage, path)
              : fmt::format("{} {}",
                            is_partial ? "partial: the file is open for writing or damaged, its "
                                         "writer died, or it continues an earlier attempt's "
                                         "result (see --allow-unclosed); its bytes are in"
                                       : "the archive failed; the file is saved as",
                            path),
      .saved_copy = SavedCopy{path, record.size, record.checksum, is_partial || is_conflict}};
}

RecordCounts TransferLedger::end_pass(const PathSelection& covered_paths) {
  const Result<RecordCounts> pass_counts = count_records(pass_records_);
  const uint64_t old_count = counts_.verified_count + counts_.failure_count;
  if (old_count == 0) {
    counts_ = pass_counts ? *pass_counts : streamed_counts_;
    records_ = std::make_shared<RecordSpool>(std::move(pass_records_));
    return counts_;
  }
  if (!pass_counts) return streamed_counts_;
  Result<RecordSpool> merged = merge_pass(
      covered_paths, old_count + pass_counts->verified_count + pass_counts->failure_count);
  // Without the merge, the earlier records remain true, although they may name too many failures.
  if (const auto counts = merged ? count_records(*merged) : merged.get_error()) {
    counts_ = *counts;
    records_ = std::make_shared<RecordSpool>(*std::move(merged));
  }
  return *pass_counts;
}

Result<RecordSpool> TransferLedger::merge_pass(const PathSelection& covered_paths,
                                               uint64_t record_count) const {
  RecordSpool merged;
  merged.begin_transfer(archive_directory_);
  const uint64_t set_count = divide_rounding_up(record_count, merge_set_size_);
  if (set_count == 1) {
    RETURN_IF_ERROR(merge_set(pass_records_, *records_, covered_paths, merged));
    return merged;
  }
  ASSIGN_OR_RETURN(auto pass_sets, split_records(pass_records_, set_count));
  ASSIGN_OR_RETURN(auto earlier_sets, split_records(*records_, set_count));
  for (uint64_t index = 0; index < set_count; ++index) {
    RETURN_IF_ERROR(merge_set(std::exchange(pass_sets[index], {}),
                              std::exchange(earlier_sets[index], {}), covered_paths, merged));
  }
  return merged;
}

Status TransferLedger::merge_set(const RecordSpool& pass_records,
                                 const RecordSpool& earlier_records,
                                 const PathSelection& covered_paths, RecordSpool& merged) const {
  const bool is_archive_pass = pass_kind_ == PassKind::kArchive;
  const auto visit_records =
      [&](const std::function<void(const FileRecord&, Rank)>& visit) -> Status {
    RETURN_IF_ERROR(pass_records.read_lines([&](const ReportLine& line) {
      const FileRecord& record = line.record;
      // The failure of a directory elsewhere says nothing about the one in the archive.
      if (!is_archive_pass && record.type == EntryType::kDirectory) return;
      const bool is_current = is_archive_pass || record.error_code == kFileNotClosed;
      visit(record, get_rank(record, is_current ? Rank::kCurrentFailure : Rank::kSecondaryFailure));
    }));
    return earlier_records.read_lines([&](const ReportLine& line) {
      const Rank rank = get_rank(line.record, Rank::kEarlierFailure);
      const bool is_replaceable =
          rank == Rank::kEarlierFailure || is_bug_planted("staging_forgets_earlier_passes");
      if (is_archive_pass && is_replaceable && covered_paths.contains_path(line.record.path))
        return;
      visit(line.record, rank);
    });
  };
  absl::btree_map<PathHash, Rank> best_ranks;
  RETURN_IF_ERROR(visit_records([&](const FileRecord& record, Rank rank) {
    Rank& best_rank = best_ranks.try_emplace(hash_path(record.path), rank).first->second;
    best_rank = std::min(best_rank, rank);
  }));
  return visit_records([&](const FileRecord& record, Rank rank) {
    const auto found = best_ranks.find(hash_path(record.path));
    if (found == best_ranks.end() || found->second != rank) return;
    best_ranks.erase(found);
    merged.add_event(record);
  });
}

Status TransferLedger::reject_records(const std::function<bool(const ReportLine&)>& is_rejected,
                                      const Error& error) {
  RecordSpool records;
  records.begin_transfer(archive_directory_);
  RETURN_IF_ERROR(records_->read_lines([&](const ReportLine& line) {
    const FileRecord& record = line.record;
    const bool fails = !record.error && is_rejected(line);
    records.add_event(fails ? make_failed_record(record.path, record.type, error) : record);
  }));
  ASSIGN_OR_RETURN(counts_, count_records(records));
  records_ = std::make_shared<RecordSpool>(std::move(records));
  return {};
}

PathSelection TransferLedger::select_paths(Predicate is_selected) const {
  BoundedPathSet paths;
  if (counts_.failure_count == 0) return {};
  const Status status = records_->read_lines([&](const ReportLine& line) {
    const FileRecord& record = line.record;
    if (record.error && !record.saved_copy && is_selected(record)) paths.add_path(record.path);
  });
  if (!status) paths.add_path("");
  return paths.make_selection();
}

}  // namespace mayfly::staging
