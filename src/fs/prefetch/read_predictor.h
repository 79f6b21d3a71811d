#pragma once

#include <list>

#include <absl/container/btree_map.h>

#include "base/units.h"
#include "fs/prefetch/read_sequence.h"

namespace mayfly {

struct ObservedRead {
  int process_id = 0;
  FileId file;
  uint64_t file_size = 0;
  const std::optional<EntryName>& name;
  ByteRange range;  ///< Not empty, and within the file.
  TimePoint time;
};

/// Predicts the next reads of each process from its last ones, and those that follow no order of
/// their process from the reads of the whole node. It does no I/O.
class ReadPredictor {
 public:
  static constexpr uint64_t kMaxSmallFileSize = 64 * kKiB;

  struct Output {
    std::vector<Prediction> predictions;
    /// A directory whose listing `add_index` should get, also if that is empty or has failed.
    std::optional<FileId> listed_directory;
    /// If the directory has at most this many files, that listing may bring the small ones.
    uint32_t small_file_limit = 0;
  };

  /// The unread predictions of all processes have about `limits`. The predictor itself needs up to
  /// a sixth of `limits.table_bytes`.
  explicit ReadPredictor(WindowBytes limits);

  Output record_read(const ObservedRead& read);

  /// Notes that the file of the prediction `key` does not exist, or still has a writer.
  void record_missing(uint64_t key) { missing_.add_key(key); }

  /// Notes that a process has got `files` from a listing, and may read them in this order.
  void record_listing(std::span<const FileId> files);

  void add_index(DirectoryIndex index);
  uint32_t get_max_index_size() const { return max_index_size_; }

  /// Returns how many reads of the process may pass before its window needs `record_read`.
  size_t get_batch_size(int process_id) const;

  const PredictionCounts& get_counts() const { return counts_; }

 private:
  struct Reader {
    std::vector<std::shared_ptr<FileVisit>> visits;  ///< The last few, oldest first.
    std::list<ReadSequence> sequences;               ///< The one that was last right comes first.
    PredictionCredit credit;
    size_t small_file_count = 0;  ///< Of the last unpredicted visits, if they share a directory.
    bool reads_whole_directories = false;  ///< It has read most small files of its last one.
    /// Of the sequence that was last right, and of the one before.
    uint64_t sequence_length = 0;
    uint64_t previous_sequence_length = 0;
    size_t reads_per_step = 1;
    size_t read_count = 0;  ///< Since the last right prediction.
    TimePoint read_time;
    uint64_t active_period = 0;
  };

  Reader& get_reader(int process_id);
  WindowBytes get_window_share(Reader& reader);
  void start_visit(Reader& reader, const std::shared_ptr<FileVisit>& visit, Output& output);
  void start_run(Reader& reader, const FileVisit& visit, Output& output);
  bool follow_sequence(Reader& reader, std::span<const uint64_t> keys,
                       const std::shared_ptr<const FileVisit>& visit, Output& output);
  bool find_sequence(Reader& reader, Output& output);
  bool find_indexed_sequence(Reader& reader, const VisitList& visits, Output& output);
  void add_sequence(Reader& reader, ReadOrder order, VisitList visits, Output& output,
                    std::optional<size_t> unordered_count = std::nullopt);
  void extend_first_sequence(Reader& reader, Output& output);

  const WindowBytes limits_;
  const size_t max_reader_count_;
  const uint32_t max_index_size_;
  PredictionCounts counts_;
  SuccessorTable successors_;
  MissingReads missing_;
  RangeMerger merger_{2 * limits_.table_bytes};
  /// Newest first. One whose listing is in flight is empty and incomplete.
  std::list<std::shared_ptr<const DirectoryIndex>> indexes_;
  absl::btree_map<int, std::unique_ptr<Reader>> readers_;
  Reader node_reader_;

  // The readers that have had a window in this period, and in the one before, share the bytes.
  uint64_t period_ = 1;
  TimePoint period_end_;
  size_t active_count_ = 0;
  size_t previous_active_count_ = 0;
};

}  // namespace mayfly
