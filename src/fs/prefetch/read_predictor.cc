#include "fs/prefetch/read_predictor.h"

#include "base/buffer.h"

namespace mayfly {
namespace {

constexpr size_t kVisitCount = 8;
constexpr size_t kSequenceCount = 4;
constexpr size_t kIndexCount = 64;
constexpr Duration kActivityPeriod = 1s;

// Each of these needs less than a sixteenth of its window bytes.
constexpr uint64_t kWindowBytesPerReader = 128 * kKiB;
constexpr uint64_t kWindowBytesPerName = 2 * kKiB;
constexpr uint64_t kWindowBytesPerSuccessor = 512;

// In units of `PredictionCredit`.
constexpr int kListingCost = 8;
/// For a file that was prefetched too early: its writer must recall what the prefetch has got.
constexpr int kEarlyPrefetchCost = 16;
constexpr int kCreditPerInitialStep = 24;
constexpr size_t kCreditPerSmallFile = 4;

constexpr size_t kMinSmallFileCount = 3;
constexpr size_t kMaxUnorderedCount = 1024;

std::shared_ptr<FileVisit> find_visit(std::span<const std::shared_ptr<FileVisit>> visits,
                                      FileId file) {
  const auto found = std::ranges::find(visits, file, &FileVisit::file);
  return found == visits.end() ? nullptr : *found;
}

void append_visit(std::vector<std::shared_ptr<FileVisit>>& visits,
                  std::shared_ptr<FileVisit> visit) {
  if (visits.size() == kVisitCount) visits.erase(visits.begin());
  visits.push_back(std::move(visit));
}

/// Returns the last three of `visits`, in which an order has been found.
VisitList select_examples(const VisitList& visits) {
  return {visits.end() - std::min<ptrdiff_t>(std::ssize(visits), 3), visits.end()};
}

}  // namespace

ReadPredictor::ReadPredictor(WindowBytes limits)
    : limits_(limits),
      max_reader_count_(std::clamp<uint64_t>(limits.table_bytes / kWindowBytesPerReader, 4, 1024)),
      max_index_size_(std::clamp<uint64_t>(limits.table_bytes / kWindowBytesPerName, 64, 1 << 16)),
      successors_(
          std::clamp<uint64_t>(limits.table_bytes / kWindowBytesPerSuccessor, 256, 1 << 20)) {}

ReadPredictor::Output ReadPredictor::record_read(const ObservedRead& read) {
  if (read.time >= period_end_) {
    ++period_;
    period_end_ = read.time + kActivityPeriod;
    previous_active_count_ = std::exchange(active_count_, 0);
  }
  Reader& reader = get_reader(read.process_id);
  reader.read_time = read.time;
  ++reader.read_count;
  Output output;
  if (const std::shared_ptr<FileVisit> visit = find_visit(reader.visits, read.file)) {
    if (visit->add_read(read.range)) start_run(reader, *visit, output);
    return output;
  }
  const auto visit = std::make_shared<FileVisit>(read.file, read.file_size, read.name);
  visit->process_id = read.process_id;
  visit->add_read(read.range);
  start_visit(reader, visit, output);
  return output;
}

void ReadPredictor::record_listing(std::span<const FileId> files) {
  for (size_t index = 2; index < files.size(); ++index)
    successors_.set_successor(files[index - 2], files[index - 1], files[index]);
}

void ReadPredictor::add_index(DirectoryIndex index) {
  indexes_.remove_if([&](const auto& other) { return other->directory == index.directory; });
  indexes_.push_front(std::make_shared<const DirectoryIndex>(std::move(index)));
  size_t name_count = 0;
  for (const auto& other : indexes_) name_count += other->names.size();
  while (indexes_.size() > kIndexCount || name_count > max_index_size_) {
    name_count -= indexes_.back()->names.size();
    indexes_.pop_back();
  }
}

size_t ReadPredictor::get_batch_size(int process_id) const {
  const auto found = readers_.find(process_id);
  if (found == readers_.end()) return SIZE_MAX;
  const Reader& reader = *found->second;
  if (!reader.sequences.empty())
    return reader.sequences.front().get_batch_size() * reader.reads_per_step;
  return node_reader_.sequences.empty() ? SIZE_MAX : 1;
}

ReadPredictor::Reader& ReadPredictor::get_reader(int process_id) {
  if (const auto found = readers_.find(process_id); found != readers_.end()) return *found->second;
  if (readers_.size() == max_reader_count_) {
    readers_.erase(std::ranges::min_element(
        readers_, {}, [](const auto& item) { return item.second->read_time; }));
  }
  return *(readers_[process_id] = std::make_unique<Reader>());
}

WindowBytes ReadPredictor::get_window_share(Reader& reader) {
  if (std::exchange(reader.active_period, period_) != period_) ++active_count_;
  const size_t count = std::max(active_count_, previous_active_count_);
  return {limits_.table_bytes / count, limits_.streamed_bytes / count};
}

void ReadPredictor::start_visit(Reader& reader, const std::shared_ptr<FileVisit>& visit,
                                Output& output) {
  const std::array keys = {make_read_key(visit->name), make_read_key(visit->file)};
  append_visit(reader.visits, visit);
  const bool is_predicted =
      follow_sequence(reader, keys, visit, output) || find_sequence(reader, output);
  if (!is_predicted && !find_visit(node_reader_.visits, visit->file)) {
    append_visit(node_reader_.visits, visit);
    const bool has_other_process = std::ranges::any_of(node_reader_.visits, [&](const auto& other) {
      return other->process_id != visit->process_id;
    });
    if (!follow_sequence(node_reader_, keys, visit, output) && has_other_process)
      find_sequence(node_reader_, output);
  } else if (is_predicted && reader.sequence_length < kVisitCount) {
    // A process that takes its files from a queue has short sequences by chance.
    follow_sequence(node_reader_, keys, visit, output);
  }
  // Any earlier, this visit would confirm a recorded order by itself.
  if (const auto& visits = reader.visits; visits.size() > 2)
    successors_.set_successor(visits.end()[-3]->file, visits.end()[-2]->file, visit->file);
  for (const uint64_t key : keys) {
    if (!missing_.remove_key(key)) continue;
    reader.credit.add_amount(-kEarlyPrefetchCost);
    node_reader_.credit.add_amount(-kEarlyPrefetchCost);
  }
}

void ReadPredictor::start_run(Reader& reader, const FileVisit& visit, Output& output) {
  const std::array keys = {make_read_key(visit.file, visit.run.begin)};
  if (follow_sequence(reader, keys, nullptr, output) || visit.previous_stride == 0) return;
  reader.credit.record_unpredicted_read();
  if (ReadOrder order = find_strided_order(visit))
    add_sequence(reader, std::move(order), {}, output);
}

bool ReadPredictor::follow_sequence(Reader& reader, std::span<const uint64_t> keys,
                                    const std::shared_ptr<const FileVisit>& visit, Output& output) {
  const auto sequence = std::ranges::find_if(reader.sequences, [&](ReadSequence& candidate) {
    return std::ranges::any_of(
        keys, [&](uint64_t key) { return candidate.record_read(key, visit, reader.credit); });
  });
  if (sequence == reader.sequences.end()) return false;
  if (sequence->is_wrong()) {
    reader.sequences.erase(sequence);
    return false;
  }
  reader.sequences.splice(reader.sequences.begin(), reader.sequences, sequence);
  reader.sequence_length = sequence->get_length();
  reader.reads_whole_directories = sequence->is_directory_mostly_read();
  // Only a decrease takes effect at once, since a batch that is too large empties the window.
  reader.reads_per_step = std::min(std::exchange(reader.read_count, 0), reader.reads_per_step + 1);
  extend_first_sequence(reader, output);
  return true;
}

bool ReadPredictor::find_sequence(Reader& reader, Output& output) {
  reader.credit.record_unpredicted_read();
  reader.sequences.remove_if(std::mem_fn(&ReadSequence::record_interruption));
  const FileVisit& last = *reader.visits.back();
  if (!last.name.name.empty()) {
    VisitList visits;
    std::ranges::copy_if(reader.visits, std::back_inserter(visits), [&](const auto& visit) {
      return visit->name.directory == last.name.directory;
    });
    if (ReadOrder order = find_numbered_order(visits)) {
      add_sequence(reader, std::move(order), select_examples(visits), output);
      return true;
    }
    if (find_indexed_sequence(reader, visits, output)) return true;
  }
  const VisitList visits(reader.visits.begin(), reader.visits.end());
  ReadOrder order = find_recorded_order(visits, successors_);
  if (!order) return false;
  add_sequence(reader, std::move(order), select_examples(visits), output);
  return true;
}

/// `visits` are the reader's last ones in one directory.
bool ReadPredictor::find_indexed_sequence(Reader& reader, const VisitList& visits, Output& output) {
  const FileVisit& last = *visits.back();
  const FileId directory = last.name.directory;
  if (visits.size() < 2 || visits.end()[-2] != reader.visits.end()[-2]) reader.small_file_count = 0;
  reader.small_file_count = last.size <= kMaxSmallFileSize ? reader.small_file_count + 1 : 0;
  const bool reads_small_files =
      reader.small_file_count >= (reader.reads_whole_directories ? 1 : kMinSmallFileCount);
  const size_t affordable_count =
      std::min(reader.credit.get_amount() + kCreditPerSmallFile * reader.small_file_count,
               kMaxUnorderedCount);
  const auto found = std::ranges::find(indexes_, directory, &DirectoryIndex::directory);
  const std::shared_ptr<const DirectoryIndex> index = found == indexes_.end() ? nullptr : *found;
  if (!index || (index->is_complete && !index->find_position(last.name.name))) {
    if ((reads_small_files || may_follow_sorted_order(visits)) &&
        reader.credit.try_spend(kListingCost)) {
      add_index({.directory = directory, .is_complete = false});
      output.listed_directory = directory;
      // Only a directory that is read to its end repays the bytes that arrive with its listing.
      if (std::exchange(reader.reads_whole_directories, false) && reads_small_files) {
        output.small_file_limit = static_cast<uint32_t>(std::min<uint64_t>(
            affordable_count, get_window_share(reader).table_bytes / kMaxSmallFileSize));
        reader.small_file_count = kMinSmallFileCount;
      }
    }
    return false;
  }
  if (ReadOrder order = find_indexed_order(visits, index)) {
    add_sequence(reader, std::move(order), select_examples(visits), output);
    return true;
  }
  const size_t name_count = index->names.size();
  if (!reads_small_files || !index->is_complete || name_count > affordable_count) return false;
  reader.small_file_count = 0;
  add_sequence(reader, make_directory_order(index), select_examples(visits), output, name_count);
  return true;
}

void ReadPredictor::add_sequence(Reader& reader, ReadOrder order, VisitList visits, Output& output,
                                 std::optional<size_t> unordered_count) {
  if (reader.sequences.size() == kSequenceCount) reader.sequences.pop_back();
  ReadSequence::Options options{.window = 2U + reader.credit.get_amount() / kCreditPerInitialStep};
  const uint64_t length = std::exchange(reader.sequence_length, 0);
  // Scans, and the batches that a process takes from them, tend to have equal lengths.
  if (length > 0 && std::exchange(reader.previous_sequence_length, length) == length)
    options = {.window = std::min(length, ReadSequence::kMaxWindow), .expected_length = length};
  if (unordered_count) options = {.window = *unordered_count, .is_unordered = true};
  reader.sequences.emplace_front(std::move(order), std::move(visits), options, counts_);
  extend_first_sequence(reader, output);
}

void ReadPredictor::extend_first_sequence(Reader& reader, Output& output) {
  std::ranges::move(reader.sequences.front().extend_window(get_window_share(reader), missing_,
                                                           reader.credit, merger_),
                    std::back_inserter(output.predictions));
}

}  // namespace mayfly
