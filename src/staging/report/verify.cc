#include "staging/report/verify.h"

#include <filesystem>
#include <mutex>
#include <thread>

#include "staging/archive/posix_archive.h"
#include "staging/archive/range_reader.h"
#include "staging/report/report_reader.h"
#include "staging/transfer/paths.h"
#include "staging/transfer/progress.h"

namespace mayfly {
namespace {

using Clock = std::chrono::steady_clock;

/// The threads mostly wait for the archive, so their number does not depend on the core count.
constexpr size_t kThreadCount = 32;
constexpr uint64_t kBufferSize = kMiB;
/// Threads share a larger file in segments of this size.
constexpr uint64_t kSegmentSize = 64 * kMiB;

struct SegmentContents {
  FileChecksum checksum;
  uint64_t hole_end = 0;  ///< No data lies between the segment and this offset.
};

/// Checks the type and the size of the file of `line`, and reads `range`.
Result<SegmentContents> read_segment(const ReportLine& line, ByteRange range,
                                     const CopyBuffer& buffer) {
  const FileRecord& record = line.record;
  if (record.error) return make_error(EIO, "the report records a failure: {}", *record.error);
  Archive& archive = get_posix_archive();
  const std::string path = join_path(line.archive_directory, record.path);
  ASSIGN_OR_RETURN(const ArchiveAttributes attributes, archive.get_attributes(path));
  if (attributes.type != record.type) return Error{EIO, "the file type differs from the report"};
  if (attributes.size != record.size) {
    return make_error(EIO, "the size is {}, expected {}", attributes.size, record.size);
  }
  FileChecksum checksum{record.size};
  if (record.type == EntryType::kSymlink) {
    ASSIGN_OR_RETURN(const std::string target, archive.read_symlink(path));
    checksum.file_size = target.size();
    checksum.add_bytes(0, std::as_bytes(std::span(target)));
    return SegmentContents{checksum};
  }
  ASSIGN_OR_RETURN(const auto file, archive.open_file(path, OpenMode::kRead));
  RETURN_IF_ERROR(file->bypass_cache(range));
  RETURN_IF_ERROR(RangeReader(*file, range, buffer, checksum).read_remaining_pieces());
  if (checksum.term_sum != 0 || range.end == record.size) return SegmentContents{checksum};
  ASSIGN_OR_RETURN(const ByteRange next_data, file->find_data({range.end, record.size}));
  return SegmentContents{checksum, next_data.begin};
}

/// Returns the totals of the report, or empty counters if it is a pipe and can be read only once.
Result<Progress> count_files(const std::string& report_path) {
  Progress progress;
  if (std::error_code error; !std::filesystem::is_regular_file(report_path, error)) return progress;
  ReportReader reader(report_path);
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<ReportLine> line, reader.read_line());
    if (!line) return progress;
    progress.total_file_count = ++progress.opened_file_count;
    progress.opened_bytes += line->record.size;
  }
}

class Verifier {
 public:
  Verifier(const std::string& report_path, std::FILE* output, const Progress& totals)
      : reader_(report_path), renderer_(output, "verify", Clock::now()), progress_(totals) {}

  Status verify_files() {
    {
      std::vector<std::jthread> threads(kThreadCount);
      for (std::jthread& thread : threads) thread = std::jthread([this] { verify_segments(); });
    }
    RETURN_IF_ERROR(reader_status_);
    const uint64_t file_count = progress_.finished_file_count;
    if (file_count == 0) return Error{EINVAL, "the report lists no files"};
    renderer_.show_summary(file_count - failure_count_, progress_.copied_bytes, Clock::now());
    if (failure_count_ == 0) return {};
    return make_error(EIO, "verification failed for {} of {} files", failure_count_, file_count);
  }

 private:
  struct FileState {
    ReportLine line;
    FileChecksum checksum;
    uint64_t next_offset = 0;
    size_t running_segment_count = 0;
    Status status;
  };
  struct Segment {
    std::shared_ptr<FileState> file;
    ByteRange range;
  };

  void verify_segments() {
    const CopyBuffer buffer(kBufferSize);
    while (const std::optional<Segment> segment = take_segment()) {
      finish_segment(*segment, read_segment(segment->file->line, segment->range, buffer));
    }
  }

  std::optional<Segment> take_segment() {
    const std::lock_guard lock(mutex_);
    if (!current_file_ && reader_status_) reader_status_ = start_next_file();
    if (!current_file_) return std::nullopt;
    FileState& file = *current_file_;
    const uint64_t length = std::min(kSegmentSize, file.line.record.size - file.next_offset);
    Segment segment{current_file_, {file.next_offset, file.next_offset + length}};
    file.next_offset += length;
    ++file.running_segment_count;
    if (file.next_offset == file.line.record.size) current_file_.reset();
    return segment;
  }

  Status start_next_file() {
    ASSIGN_OR_RETURN(const std::optional<ReportLine> line, reader_.read_line());
    if (!line) return {};
    current_file_ = std::make_shared<FileState>(*line, FileChecksum{line->record.size});
    ++progress_.found_file_count;
    return {};
  }

  void finish_segment(const Segment& segment, const Result<SegmentContents>& contents) {
    const std::lock_guard lock(mutex_);
    FileState& file = *segment.file;
    if (contents) {
      file.checksum.add_ranges(contents->checksum);
      progress_.copied_bytes += segment.range.get_length();
      if (current_file_ == segment.file) skip_hole(contents->hole_end);
    } else {
      file.status = contents.get_error();
      if (current_file_ == segment.file) current_file_.reset();
    }
    if (--file.running_segment_count == 0 && current_file_ != segment.file) finish_file(file);
    renderer_.show_progress(progress_, Clock::now());
  }

  /// Leaves the file's last segment, so that `take_segment` ends the file.
  void skip_hole(uint64_t hole_end) {
    FileState& file = *current_file_;
    if (hole_end <= file.next_offset) return;
    const uint64_t offset = (hole_end - 1) / kSegmentSize * kSegmentSize;
    progress_.copied_bytes += offset - std::exchange(file.next_offset, offset);
  }

  void finish_file(FileState& file) {
    ++progress_.finished_file_count;
    FileRecord& record = file.line.record;
    if (file.status && file.checksum.get_value() != record.checksum) {
      file.status = make_error(EIO, "the checksum is {:016x}, expected {:016x}",
                               file.checksum.get_value(), record.checksum);
    }
    if (!record.warning.empty()) renderer_.show_message(describe_warning(file.line));
    if (file.status) return;
    ++failure_count_;
    record.error = file.status.get_error().to_string();
    renderer_.show_message(describe_failure(file.line));
  }

  std::mutex mutex_;  ///< Guards the members below and the mutable fields of each `FileState`.
  ReportReader reader_;
  Status reader_status_;
  ProgressRenderer renderer_;
  Progress progress_;
  std::shared_ptr<FileState> current_file_;  ///< The file that has unassigned segments.
  uint64_t failure_count_ = 0;
};

}  // namespace

Status verify_report(const std::string& report_path, std::FILE* output) {
  ASSIGN_OR_RETURN(const Progress totals, count_files(report_path));
  return Verifier(report_path, output, totals).verify_files();
}

}  // namespace mayfly
