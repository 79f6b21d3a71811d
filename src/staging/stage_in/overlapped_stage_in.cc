#include "staging/stage_in/overlapped_stage_in.h"

#include <unistd.h>

#include <filesystem>

#include "staging/archive/archive_source.h"
#include "staging/archive/path_aliases.h"
#include "staging/stage_in/input_symlinks.h"
#include "staging/transfer/paths.h"
#include "staging/transfer/session_messages.h"

namespace mayfly {
namespace {

constexpr Duration kReplyTimeout = staging::kImportRequestTimeout + 1s;
/// How long a request is repeated while daemons or shards are unavailable.
constexpr Duration kUnavailableTimeout = 60s;
/// How long a stage-out waits for input while the store is nearly full or read-only.
constexpr Duration kRefusalTimeout = 5s;
constexpr Duration kSleepInterval = 10ms;
constexpr Duration kMaxPollInterval = 1s;
/// The filter is stored with each pending directory, and sent with each entry.
constexpr size_t kMaxFilterBytes = 2 * kKiB;

Status check_capacity(const ImportState& state, uint64_t capacity_bytes) {
  if (state.totals.allocated_bytes <= capacity_bytes) return {};
  return make_error(ENOSPC,
                    "the input does not fit: {} files{} need {}, and the store holds {}; "
                    "raise --memory, --disk or the node count",
                    state.totals.file_count, state.has_pending_directories ? " listed so far" : "",
                    format_bytes(static_cast<double>(state.totals.allocated_bytes)),
                    format_bytes(static_cast<double>(capacity_bytes)));
}

EntryType get_entry_type(std::optional<FileType> type) {
  if (type == FileType::kRegular) return EntryType::kRegular;
  return type == FileType::kDirectory ? EntryType::kDirectory : EntryType::kOther;
}

/// An existing report or checksum list. An empty path stands for no file.
class AppendedFile {
 public:
  explicit AppendedFile(const std::string& path)
      : has_path_(!path.empty()), file_(std::fopen(path.c_str(), "ae"), std::fclose) {}

  void append_line(const std::string& line) {
    if (file_) std::fprintf(file_.get(), "%s\n", line.c_str());
  }

  /// Returns false if a line may be missing.
  bool close_file() {
    if (!file_) return !has_path_;
    // A stream cannot be synced.
    return std::fflush(file_.get()) == 0 && std::ferror(file_.get()) == 0 &&
           (::fsync(::fileno(file_.get())) == 0 || errno == EINVAL) &&
           std::fclose(file_.release()) == 0;
  }

 private:
  const bool has_path_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_;
};

}  // namespace

Status check_overlap_support(std::vector<Transfer> transfers) {
  RETURN_IF_ERROR(normalize_transfers(transfers));
  for (const Transfer& input : transfers) {
    if (input.direction != Direction::kStageIn) continue;
    if (encode(input.filter).bytes.size() > kMaxFilterBytes) {
      return make_error(ENOTSUP, "the filter rules of {:?} exceed {} bytes",
                        input.archive_directory, kMaxFilterBytes);
    }
    for (const Transfer& other : transfers) {
      if (other.direction == Direction::kStageIn && &other != &input &&
          are_paths_nested(input.store_path, other.store_path)) {
        return make_error(ENOTSUP, "the destinations {:?} and {:?} overlap", input.store_path,
                          other.store_path);
      }
      // The stage-out could replace the only copy of a file that has not arrived. A commit
      // of a checkpoint waits for such files.
      if (other.direction == Direction::kStageOut && !input.is_checkpoint &&
          are_directories_nested(input.archive_directory, other.archive_directory)) {
        return make_error(ENOTSUP, "the stage-out to {:?} overlaps the input {:?}",
                          other.archive_directory, input.archive_directory);
      }
    }
  }
  return {};
}

OverlappedStageIn::OverlappedStageIn(DaemonConnector connector, std::vector<Transfer> transfers,
                                     StagingClientOptions options)
    : channel_(std::move(connector)),
      transfers_(std::move(transfers)),
      options_(std::move(options)),
      start_time_(options_.runtime.get_time()) {
  staging::assign_input_layouts(transfers_);
}

template <typename Request>
Result<typename Request::Reply> OverlappedStageIn::call_daemon(const Request& request) {
  const TimePoint deadline = options_.runtime.get_time() + kUnavailableTimeout;
  const std::string bytes = encode(staging::SessionRequest(request)).bytes;
  while (true) {
    const Result<std::string> encoded = channel_.send_request(bytes, kReplyTimeout);
    auto reply = staging::decode_session_reply<Request>(encoded);
    const bool is_transient =
        !encoded || reply.get_code() == ETIMEDOUT || reply.get_code() >= kOutcomeUnknown;
    if (!is_transient || channel_.has_no_daemon()) return reply;
    // kConflict comes from a daemon that is working on the request.
    if (reply.get_code() != kConflict && options_.runtime.get_time() > deadline) return reply;
    // The daemon may be cut off from the others.
    if (encoded && reply.get_code() != kConflict) channel_.select_next_node();
    RETURN_IF_ERROR(sleep_unless_interrupted(kSleepInterval));
  }
}

Status OverlappedStageIn::sleep_unless_interrupted(Duration duration) const {
  for (; duration > Duration::zero(); duration -= kSleepInterval) {
    if (options_.is_interrupted()) return Error{ECANCELED, "staging was interrupted"};
    options_.runtime.sleep_for(kSleepInterval);
  }
  return {};
}

Status OverlappedStageIn::begin_imports() {
  for (const Transfer& transfer : transfers_) {
    if (const Status status = begin_import(transfer); !status) {
      return make_error(status.get_code(), "cannot stage in {:?}: {}", transfer.archive_directory,
                        status.get_error().to_string());
    }
  }
  return {};
}

Status OverlappedStageIn::begin_import(const Transfer& transfer) {
  RETURN_IF_ERROR(call_daemon(staging::CheckImportSource{transfer.archive_directory}));
  std::vector<std::string> names = split_path(transfer.store_path);
  if (names.empty()) names.emplace_back();
  FileId directory = kRootDirectory;
  for (const std::string& name : names) {
    BeginImport request{options_.runtime.get_random(), directory, name};
    if (&name == &names.back()) {
      request.source_path = transfer.archive_directory;
      request.filter = staging::encode_source_filter(transfer);
    }
    ASSIGN_OR_RETURN(directory, call_daemon(request));
  }
  return {};
}

Status OverlappedStageIn::wait_for_imports() {
  std::optional<ImportState> previous;
  uint64_t capacity_bytes = 0;
  while (true) {
    ASSIGN_OR_RETURN(const auto reply, call_daemon(staging::QueryImportState{}));
    const ImportState& state = reply.state;
    // The capacity falls while nodes are evicted, which is no reason to end the job.
    capacity_bytes = std::max(capacity_bytes, reply.capacity_bytes);
    RETURN_IF_ERROR(check_capacity(state, capacity_bytes));
    if (state.has_pending_directories || state.has_pending_files) {
      const Duration elapsed = options_.runtime.get_time() - start_time_;
      RETURN_IF_ERROR(
          sleep_unless_interrupted(std::clamp(elapsed / 8, kSleepInterval, kMaxPollInterval)));
    } else if (state == previous) {
      show_summary(state);
      return {};
    }
    previous = state;
  }
}

void OverlappedStageIn::show_summary(const ImportState& state) const {
  ProgressRenderer renderer(options_.output, "stage-in", start_time_);
  if (state.shards_with_failures.empty()) {
    renderer.show_summary(state.totals.file_count, state.totals.size_bytes,
                          options_.runtime.get_time());
  } else {
    renderer.show_message("some files have failed; they are listed after COMMAND has ended");
  }
}

Status OverlappedStageIn::report_failures(const ReportPaths& report_paths) {
  ASSIGN_OR_RETURN(const auto reply, call_daemon(staging::QueryImportState{}));
  if (reply.state.shards_with_failures.empty()) return {};
  AppendedFile report(report_paths.report);
  AppendedFile checksum_list(report_paths.checksum_list);
  uint64_t failure_count = 0;
  RETURN_IF_ERROR(visit_failures(reply.state, [&](const ImportFailure& failure) {
    const ReportLine line = make_report_line(failure);
    std::fprintf(options_.output, "%s\n", describe_failure(line).c_str());
    report.append_line(format_report_line(line));
    if (failure_count++ == 0) checksum_list.append_line(format_checksum_line(line));
    return Status();
  }));
  const bool is_report_complete = report.close_file();
  const bool is_list_complete = checksum_list.close_file();
  return make_error(
      EIO, "stage-in failed for {}{}", format_count(failure_count, "path"),
      is_report_complete && is_list_complete ? "" : "; they could not be added to the report");
}

Status OverlappedStageIn::visit_failures(
    const ImportState& state, const std::function<Status(const ImportFailure&)>& on_failure) {
  for (const ShardId shard : state.shards_with_failures) {
    for (staging::QueryImportFailures query{shard};;) {
      ASSIGN_OR_RETURN(const auto page, call_daemon(query));
      if (page.failures.empty()) break;
      for (const ImportFailure& failure : page.failures) RETURN_IF_ERROR(on_failure(failure));
      query.page.after_key = page.last_key;
    }
  }
  return {};
}

Result<StageOutPlan> OverlappedStageIn::query_plan() { return call_daemon(staging::QueryPlan{}); }

Result<bool> OverlappedStageIn::wait_until_replaceable(const std::string& archive_directory,
                                                       const std::vector<std::string>& inputs) {
  const auto input =
      std::ranges::find_if(inputs, std::bind_front(are_directories_nested, archive_directory));
  if (input == inputs.end()) return true;
  const std::string overlap =
      fmt::format("the stage-out to {:?} overlaps the input {:?}", archive_directory, *input);
  TimePoint writable_time = options_.runtime.get_time();
  std::optional<ImportState> previous;
  while (true) {
    ASSIGN_OR_RETURN(const auto reply, call_daemon(staging::QueryImportState{}));
    if (reply.state.has_pending_directories || reply.state.has_pending_files) {
      if (!previous)
        std::fprintf(options_.output, "mayfly: %s; waiting for the stage-in\n", overlap.c_str());
      if (!reply.may_refuse_data) writable_time = options_.runtime.get_time();
      if (options_.runtime.get_time() - writable_time > kRefusalTimeout) return false;
      RETURN_IF_ERROR(sleep_unless_interrupted(kMaxPollInterval / 4));
    } else if (reply.state == previous) {
      break;
    }
    previous = reply.state;
  }
  bool has_failed_input = false;
  RETURN_IF_ERROR(visit_failures(*previous, [&](const ImportFailure& failure) {
    has_failed_input |=
        failure.type && are_directories_nested(failure.source_path, archive_directory);
    return Status();
  }));
  return !has_failed_input;
}

ReportLine OverlappedStageIn::make_report_line(const ImportFailure& failure) const {
  ReportLine line{.record = {.type = get_entry_type(failure.type), .error = failure.error}};
  for (const Transfer& transfer : transfers_) {
    const std::string& directory = transfer.archive_directory;
    if (!is_path_within(failure.source_path.substr(1), directory.substr(1))) continue;
    line.archive_directory = directory;
    line.record.path = failure.source_path.substr(directory.size());
    if (line.record.path.starts_with('/')) line.record.path.erase(0, 1);
  }
  return line;
}

}  // namespace mayfly
