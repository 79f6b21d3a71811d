#include "staging/transfer/directory_walk.h"

#include <climits>

#include "base/task_group.h"
#include "staging/archive/temporary_name.h"
#include "staging/checkpoint/control_links.h"
#include "staging/precopy/evicted_precopies.h"
#include "staging/stage_out/log_copies.h"
#include "staging/transfer/data_locations.h"
#include "staging/transfer/pending_batches.h"
#include "staging/transfer/record_buffer.h"

namespace mayfly::staging {
namespace {

/// A pass only looks at most of its files, so the cost of a call would dominate.
constexpr size_t kMaxPassBatchSize = 8 * kMaxBatchSize;

/// The queries of one directory for the locations of its files.
constexpr size_t kMaxQueryCount = 64;

using PathList = std::vector<std::string>;

bool is_everything(const PathList& paths) { return paths.size() == 1 && paths.front().empty(); }

/// Returns each first component of `paths`, with the remainders of the paths that start with it.
std::vector<std::pair<std::string, PathList>> group_by_first_component(const PathList& paths) {
  std::map<std::string, PathList> groups;
  for (const std::string& path : paths) {
    const size_t slash_index = path.find('/');
    groups[path.substr(0, slash_index)].push_back(
        slash_index == std::string::npos ? "" : path.substr(slash_index + 1));
  }
  return {std::move_iterator(groups.begin()), std::move_iterator(groups.end())};
}

class DirectoryWalk {
 public:
  DirectoryWalk(WorkerContext& context, Attempt& attempt, Copier& copier, const DirectoryWork& work)
      : context_(context),
        attempt_(attempt),
        copier_(copier),
        path_(work.path),
        selected_paths_(work.selected_paths),
        mode_(attempt.get_job().mode),
        directory_(copier.create_directory_copier(work)),
        destination_status_(work.destination_status),
        listed_files_(context, attempt.get_job().is_pass() ? kMaxPassBatchSize : kMaxBatchSize),
        routed_files_(context, kMaxBatchSize),
        router_(context, attempt),
        queries_(context.environment.executor),
        records_(context.publisher, attempt),
        batches_(context.environment.executor),
        subdirectories_(context.environment.executor) {}

  Task<Result<Totals>> run_walk() {
    Result<Totals> totals = co_await copy_directory();
    co_await records_.flush_records();
    CO_RETURN_IF_ERROR(attempt_.check_active());
    co_return totals;
  }

 private:
  Task<Result<Totals>> copy_directory() {
    const Status listing_status = co_await distribute_entries();
    // The members of both groups fail only by cancellation, which `confirm_lease` reports.
    std::ignore = co_await batches_.join();
    std::ignore = co_await subdirectories_.join();
    CO_RETURN_IF_ERROR(co_await attempt_.confirm_lease());
    if (has_destination_) destination_status_ = co_await finish_destination(listing_status.is_ok());
    if (!has_report() && !listing_status && is_missing(listing_status)) co_return totals_;
    FileRecord record{.path = path_, .type = EntryType::kDirectory};
    if (!listing_status) {
      // A subdirectory that has been renamed is a change of the tree, which is then walked again.
      ++(!path_.empty() && is_missing(listing_status) ? totals_.tree_digest
                                                      : totals_.unlisted_directory_count);
      record = make_unlisted_record(path_, listing_status.get_error().to_string());
    } else if (!destination_status_) {
      record = make_failed_record(path_, EntryType::kDirectory, destination_status_.get_error());
    }
    if (record.error) {
      if (mode_ == JobMode::kPrecopy)
        add_unsaved_file_keys(totals_.unsaved_files, attempt_, directory_->get_store_directory(),
                              path_);
      // A directory that is still in the store may have some.
      if (listing_status.get_code() != ENOENT) ++totals_.kept_precopy_count;
      CO_RETURN_IF_ERROR(co_await publish_records(std::vector(1, record)));
    }
    co_return totals_;
  }

  bool has_report() const { return attempt_.get_job().has_report(); }

  /// COMMAND may not have created a directory yet, or may have just removed it.
  bool is_missing(const Status& listing_status) const {
    const int code = listing_status.get_code();
    return mode_ != JobMode::kMeasure && (code == ENOENT || code == ESTALE || code == ENOTDIR);
  }

  /// If only new copies have failed, the remaining precopies are outdated, and may take the space
  /// that those need. Only a failed COMMAND or the commit of a checkpoint has a use for them.
  Task<bool> may_discard_outdated_precopies() const {
    const Transfer& transfer = attempt_.get_job().transfer;
    if (mode_ != JobMode::kCopy || transfer.precopy_directory.empty() ||
        !transfer.has_command_succeeded || has_other_failure_ || totals_.kept_precopy_count != 0 ||
        totals_.open_file_count != 0) {
      co_return false;
    }
    const auto checkpoints = co_await attempt_.call_archive(
        [&](Archive& archive) { return read_control_links(archive, transfer.precopy_directory); });
    co_return checkpoints && checkpoints->empty();
  }

  Task<Status> finish_destination(bool is_listed) {
    bool needs_precopies = totals_.failure_count != 0;
    if (needs_precopies) needs_precopies = !co_await may_discard_outdated_precopies();
    const Result<uint64_t> kept_count = co_await directory_->finish_precopies(
        is_listed && !needs_precopies && is_everything(selected_paths_));
    CO_RETURN_IF_ERROR(co_await directory_->finish_destination());
    CO_RETURN_IF_ERROR(kept_count);
    totals_.kept_precopy_count += *kept_count;
    co_return {};
  }

  Task<Status> distribute_entries() {
    if (path_.size() >= PATH_MAX) co_return Error{ENAMETOOLONG};
    CO_RETURN_IF_ERROR(co_await directory_->open_source());
    if ((mode_ == JobMode::kCopy || mode_ == JobMode::kPrecopy) && destination_status_) {
      CO_RETURN_IF_ERROR(co_await attempt_.confirm_lease());
      destination_status_ = co_await directory_->create_destination();
      has_destination_ = destination_status_.is_ok();
    }
    const Status status =
        co_await (is_everything(selected_paths_) ? list_source() : look_up_selected_entries());
    while (auto batch = listed_files_.take_oldest_batch()) co_await add_batch(*std::move(batch));
    std::ignore = co_await queries_.join();
    while (auto batch = routed_files_.take_oldest_batch()) co_await send_batch(*std::move(batch));
    co_return status;
  }

  Task<Status> list_source() {
    while (true) {
      CO_RETURN_IF_ERROR(attempt_.check_active());
      CO_ASSIGN_OR_RETURN(std::vector<ListedEntry> entries, co_await directory_->read_entries());
      if (entries.empty()) co_return {};
      for (ListedEntry& entry : entries) co_await add_entry(std::move(entry), PathList(1));
    }
  }

  Task<Status> look_up_selected_entries() {
    auto groups = group_by_first_component(selected_paths_);
    CreditPool entry_mutex(1);
    co_return co_await run_concurrently(
        groups.size(), context_.concurrency, [&](size_t index) -> Task<Status> {
          auto& [name, remainders] = groups[index];
          Result<ListedEntry> entry = co_await directory_->look_up_entry(name);
          if (entry && entry->type != EntryType::kDirectory && !is_everything(remainders)) {
            entry = make_error(ENOTDIR, "{:?} is not a directory", join_path(path_, name));
          }
          if (!entry)
            co_return co_await fail_paths(join_path(path_, name), remainders, entry.get_error());
          const Credit lock = co_await entry_mutex.acquire(1);
          co_await add_entry(*std::move(entry), std::move(remainders));
          co_return attempt_.check_active();
        });
  }

  Task<Status> fail_paths(std::string directory, const PathList& paths, Error error) {
    for (const std::string& path : paths) {
      const FileRecord record =
          make_failed_record(join_path(directory, path), EntryType::kRegular, error);
      CO_RETURN_IF_ERROR(co_await publish_records(std::vector(1, record)));
    }
    co_return {};
  }

  Task<> add_entry(ListedEntry entry, PathList selected_paths) {
    std::string path = join_path(path_, entry.name);
    const bool is_directory = entry.type == EntryType::kDirectory;
    // As in rsync, the filter does not apply to the directories that lead to a selected path.
    if (is_everything(selected_paths) &&
        attempt_.get_job().transfer.filter.is_excluded(path, is_directory)) {
      co_return;
    }
    // It holds no data, so the results are complete without it.
    if (entry.type == EntryType::kOther &&
        attempt_.get_job().transfer.direction == Direction::kStageOut) {
      co_return totals_.add_special_files(1, {&path, 1});
    }
    totals_.tree_digest += hash_name(path, entry.inode);
    const bool is_reserved =
        has_report() && std::ranges::count(attempt_.get_job().transfer.reserved_paths, path) != 0;
    if (is_reserved && entry.type == EntryType::kRegular) {
      const FileId file{entry.inode};
      if (co_await is_stale_log_copy(context_, attempt_, file, attempt_.get_archive_path(path)))
        co_return;
    }
    ++(is_directory ? totals_.found_directory_count : totals_.found_file_count);
    Status name_status;
    if (is_reserved) {
      name_status = Error{EEXIST, std::string(kNameConflictMessage)};
    } else if (has_destination_) {
      name_status = co_await directory_->claim_name(entry.name);
    }
    if (mode_ == JobMode::kPrecopy && (!name_status || !destination_status_))
      add_unsaved_file_keys(totals_.unsaved_files, attempt_, {entry.inode}, path);
    if (is_directory)
      co_return co_await start_subdirectory(std::move(path), {entry.inode},
                                            std::move(selected_paths),
                                            name_status ? destination_status_ : name_status);
    if (!name_status) {
      const FileRecord record = make_failed_record(path, entry.type, name_status.get_error());
      std::ignore = co_await publish_records(std::vector(1, record));  // Fails only if cancelled.
      co_return;
    }
    if (mode_ != JobMode::kMeasure) co_await add_file(std::move(entry));
  }

  Task<> add_file(ListedEntry entry) {
    const StagingEnvironment& environment = context_.environment;
    // A renamed file's inode and first chunk stay in the shard of its first name.
    const ShardId shard =
        attempt_.get_job().transfer.direction == Direction::kStageOut
            ? get_inode_shard({entry.inode})
            : environment.layout.get_entry_shard(directory_->get_store_directory(), entry.name);
    if (auto batch = listed_files_.add_entry(shard, std::move(entry)))
      co_await add_batch(*std::move(batch));
  }

  /// A pass keeps its files on the primaries of their inodes, which remember their precopies.
  Task<> add_batch(PendingBatches::Batch batch) {
    context_.publisher.add_progress(attempt_, {.found_file_count = batch.items.size()});
    if (attempt_.get_job().transfer.direction == Direction::kStageIn || mode_ != JobMode::kCopy ||
        !destination_status_ || !router_.should_route(batch)) {
      co_return co_await send_batch(std::move(batch));
    }
    co_await queries_.wait_for_capacity(kMaxQueryCount);
    queries_.spawn(route_batch(std::move(batch)));
  }

  Task<Status> route_batch(PendingBatches::Batch batch) {
    const std::vector<ShardId> shards = co_await router_.choose_shards(batch);
    if (std::ranges::count(shards, batch.shard) == std::ssize(shards)) {
      co_await send_batch(std::move(batch));
      co_return {};
    }
    for (size_t index = 0; index < shards.size(); ++index) {
      if (auto routed = routed_files_.add_entry(shards[index], std::move(batch.items[index])))
        co_await send_batch(*std::move(routed));
    }
    co_return {};
  }

  Task<> send_batch(PendingBatches::Batch batch) {
    const size_t file_count = batch.items.size();
    Credit window_slot = co_await context_.get_pools(attempt_).sent_batches.acquire(
        divide_rounding_up(file_count, 4 * kMaxBatchSize));
    batches_.spawn(copy_batch(std::move(batch), std::move(window_slot)));
  }

  Task<Status> copy_batch(PrimaryGroup<ListedEntry> group, Credit /*window_slot*/) {
    if (!destination_status_) co_return co_await publish_records(make_failed_records(group.items));
    const auto discard_attempt = [&](AttemptId lost_attempt) -> Task<Status> {
      co_await directory_->discard_attempt(lost_attempt, group.items);
      co_return {};
    };
    BatchWork work{path_, directory_->get_store_directory(), group.items,
                   directory_->get_precopy_location().path};
    CO_ASSIGN_OR_RETURN(WorkResult result,
                        co_await context_.scheduler.run_work(attempt_, group.shard, std::move(work),
                                                             discard_attempt));
    totals_.add_totals(result.totals);
    co_return co_await publish_records(std::move(result.records));
  }

  std::vector<FileRecord> make_failed_records(const std::vector<ListedEntry>& entries) const {
    std::vector<FileRecord> records;
    records.reserve(entries.size());
    for (const ListedEntry& entry : entries) {
      records.push_back(make_failed_record(join_path(path_, entry.name), entry.type,
                                           destination_status_.get_error()));
    }
    return records;
  }

  Task<Status> publish_records(std::vector<FileRecord> records) {
    totals_.found_file_count -= std::erase_if(
        records, [](const FileRecord& record) { return record.method == CopyMethod::kCarried; });
    for (FileRecord& record : records) {
      totals_.add_record(record, attempt_.get_job());
      has_other_failure_ |= record.error && !record.lacks_space;
      if (record.type == EntryType::kDirectory) {
        record.filter_digest = attempt_.get_job().transfer.filter.compute_digest();
      }
    }
    if (!has_report()) co_return {};
    co_return co_await records_.add_records(std::move(records));
  }

  // Each directory may have one subdirectory in progress whatever the node's count is, because the
  // others that are counted may be its ancestors.
  Task<> start_subdirectory(std::string path, FileId directory, PathList selected_paths,
                            Status destination_status) {
    while (subdirectory_count_ > 0 && context_.sent_directory_count >= context_.window_size) {
      co_await subdirectories_.wait_for_capacity(subdirectory_count_);
    }
    subdirectories_.spawn(add_subdirectory(
        {std::move(path), directory_->get_store_directory(), std::move(destination_status),
         std::move(selected_paths), directory_->get_precopy_location()},
        directory));
  }

  Task<Status> add_subdirectory(DirectoryWork work, FileId directory) {
    ++subdirectory_count_;
    ++context_.sent_directory_count;
    const Result<Totals> totals = co_await copy_subdirectory(work, directory);
    --context_.sent_directory_count;
    --subdirectory_count_;
    CO_RETURN_IF_ERROR(totals);
    has_other_failure_ |= totals->first_failure && !totals->first_failure->lacks_space;
    totals_.add_totals(*totals);
    co_return {};
  }

  Task<Result<Totals>> copy_subdirectory(const DirectoryWork& work, FileId directory) {
    const auto retract_records = [&](AttemptId) -> Task<Status> {
      if (!has_report()) co_return {};
      co_return co_await context_.publisher.publish_events(
          attempt_, std::vector<ReportEvent>(1, Retraction{work.path}));
    };
    const StagingEnvironment& environment = context_.environment;
    // The directory's primary remembers its precopy location from pass to pass.
    const ShardId shard = attempt_.get_job().transfer.direction == Direction::kStageOut
                              ? get_inode_shard(directory)
                              : ShardId{static_cast<uint32_t>(environment.executor.get_random() %
                                                              environment.layout.shard_count)};
    const auto result =
        co_await context_.scheduler.run_work(attempt_, shard, work, retract_records);
    if (result) co_return result->totals;
    if (result.get_code() != EBUSY) co_return result.get_error();
    // Refused subdirectories are walked here, one at a time, so memory grows only with the depth.
    const Credit lock = co_await local_walk_mutex_.acquire(1);
    co_return co_await walk_directory(context_, attempt_, copier_, work);
  }

  WorkerContext& context_;
  Attempt& attempt_;
  Copier& copier_;
  const std::string& path_;
  const PathList& selected_paths_;
  const JobMode mode_;
  const std::unique_ptr<DirectoryCopier> directory_;
  Status destination_status_;
  bool has_destination_ = false;
  bool has_other_failure_ = false;  ///< One without `FileRecord::lacks_space`.
  PendingBatches listed_files_;     ///< By the primaries of their inodes.
  PendingBatches routed_files_;     ///< By the choice of `router_`.
  FileRouter router_;
  TaskGroup queries_;
  RecordBuffer records_;
  TaskGroup batches_;
  TaskGroup subdirectories_;
  size_t subdirectory_count_ = 0;
  CreditPool local_walk_mutex_{1};
  Totals totals_;
};

}  // namespace

Task<Result<Totals>> walk_directory(WorkerContext& context, Attempt& attempt, Copier& copier,
                                    const DirectoryWork& work) {
  DirectoryWalk walk(context, attempt, copier, work);
  co_return co_await walk.run_walk();
}

}  // namespace mayfly::staging
