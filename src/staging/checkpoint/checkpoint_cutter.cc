#include "staging/checkpoint/checkpoint_cutter.h"

#include "base/planted_bug.h"

namespace mayfly::staging {
namespace {

using Outcome = UnlockDirectory::Outcome;
using ResultState = MarkedResults::State;

constexpr std::string_view kLostResultMessage =
    "a result that preceded the declared instant was removed before its precopy";

constexpr Duration kRetryDelay = 20ms;
constexpr Duration kMaxRoundDelay = 1s;
/// After this many failed rounds in a row, their steps no longer count as the drain's progress.
constexpr size_t kMaxConflictCount = 4;

bool has_declaration(const std::vector<CutTrigger>& triggers) {
  return std::ranges::count(triggers, CutTrigger::Kind::kDeclaration, &CutTrigger::kind) != 0;
}

Job make_job(const StagingEnvironment& environment, const Transfer& checkpoint) {
  Job job{{environment.executor.get_random()},
          checkpoint,
          environment.endpoint.get_self(),
          environment.membership.get_lease_id(),
          JobMode::kCheckpoint};
  job.transfer.mount.reset();  // A clone needs no archive.
  return job;
}

/// Returns the key of `results` in `Manifest::results`.
std::string get_results_name(const ResultDrain& results) {
  return get_last_component(results.get_transfer().precopy_directory);
}

/// Returns the `first_pass` of each of `drains` in `passes`, or nothing if that lacks one.
std::vector<uint64_t> list_first_passes(const std::list<ResultDrain>& drains,
                                        const std::map<std::string, CommittedResults>& passes) {
  std::vector<uint64_t> first_passes;
  for (const ResultDrain& results : drains) {
    const auto found = passes.find(get_results_name(results));
    if (found == passes.end() || found->second.first_pass == UINT64_MAX) return {};
    first_passes.push_back(found->second.first_pass);
  }
  return first_passes;
}

Task<Status> renew_pins(std::shared_ptr<Cut> cut) {
  co_await cut->files.renew_pins();
  co_return {};
}

Task<Status> release_files(std::shared_ptr<Cut> cut) {
  co_await cut->files.release_all();
  co_return {};
}

}  // namespace

Cut::Cut(SharedSnapshot entries, bool is_clean, WorkerContext& context, Attempt& attempt)
    : shared_entries(std::move(entries)),
      is_clean(is_clean),
      membership(context.environment.membership),
      files(context, attempt, std::bind_front(&Cut::is_protected, this)) {}

CheckpointCutter::CheckpointCutter(DrainContext& context, const Transfer& checkpoint,
                                   const Manifest& committed, SharedSnapshot entries,
                                   std::list<ResultDrain>& results)
    : context_(context),
      checkpoint_(checkpoint),
      results_(results),
      attempt_(context.environment, make_job(context.environment, checkpoint),
               {{executor_.get_random()}}),
      committed_(std::move(entries)),
      latest_cut_(
          std::make_shared<Cut>(committed_, is_clean(*committed_), worker_context_, attempt_)),
      has_declarations_(
          committed.has_declarations ||
          worker_context_.watches.get_watch(checkpoint.store_path).has_declarations()) {
  latest_cut_->serial = serial_ = committed.cut_serial;
  *latest_cut_->results = {.state = ResultState::kSaved, .passes = committed.results};
}

void CheckpointCutter::warn(std::string_view topic, std::string_view text) {
  warn_about_checkpoint(context_, checkpoint_, topic, text);
}

Task<Status> CheckpointCutter::run_rounds() {
  worker_context_.watches.set_listener(checkpoint_.store_path, this);
  co_await adopt_replica();
  while (context_.is_active() && !is_stopped_) {
    for (const auto& cut : cuts_) {
      if (cut->files.has_outdated_pins()) tasks_.spawn(renew_pins(cut));
    }
    const TimePoint start_time = executor_.get_time();
    if (start_time < get_next_round_time()) {
      co_await changed_.wait(
          std::min(get_next_round_time(), start_time + kCancellationPollInterval));
      continue;
    }
    Result<CheckpointScan> scan = co_await run_round(nullptr);
    if (scan) clear_table(environment_, scan->entries);
    const bool has_conflict = scan.get_code() == kConflict;
    // The program gets as much time as the rounds take, apart from their wait for the program.
    const Duration duration = executor_.get_time() - start_time - marker_wait_duration_;
    co_await sleep_for(
        std::clamp(duration, has_conflict ? kRetryDelay : Duration::zero(), kMaxRoundDelay));
  }
  // A commit that is still running relies on the listener.
  while (!is_stopped_) co_await changed_.wait();
  worker_context_.watches.set_listener(checkpoint_.store_path, nullptr);
  if (context_.has_command_ended()) {
    DirectoryLock lock(context_.environment, checkpoint_, serial_);
    co_await lock.release_lock(Outcome::kLast);
  }
  while (!cuts_.empty()) release_cut(cuts_.back());
  co_return co_await tasks_.join();
}

void CheckpointCutter::stop_rounds() {
  is_stopped_ = true;
  changed_.notify_all();
}

/// The predecessor's last cut can still be committed if its files have not changed.
Task<> CheckpointCutter::adopt_replica() {
  const Credit lock = co_await round_mutex_.acquire(1);
  const CutReplica replica =
      worker_context_.watches.get_watch(checkpoint_.store_path).get_replica();
  if (replica.serial <= latest_cut_->serial || replica.is_revoked ||
      is_bug_planted("cut_dies_with_leader"))
    co_return;
  const auto cut = co_await make_cut(replica.entries);
  cut->serial = replica.serial;
  cut->directory_mode = replica.directory_mode;
  cut->is_declared = true;
  for (auto [pass, results] = std::pair(replica.first_passes.begin(), results_.begin());
       pass != replica.first_passes.end() && results != results_.end(); ++pass, ++results) {
    cut->results->passes[get_results_name(*results)].first_pass = *pass;
    results->retain_precopies(checkpoint_, *pass);
  }
  is_confirming_ = true;
  co_await add_cut(cut);
  is_confirming_ = false;
}

Task<std::shared_ptr<Cut>> CheckpointCutter::make_cut(SharedSnapshot entries) {
  const bool has_only_closed_files =
      co_await process_table(environment_, entries->size(), [&] { return is_clean(*entries); });
  co_return std::make_shared<Cut>(std::move(entries), has_only_closed_files, worker_context_,
                                  attempt_);
}

TimePoint CheckpointCutter::get_next_round_time() const {
  if (watched_join_count_ != get_join_count(context_.environment.membership.get_view()))
    return TimePoint::min();
  return requested_time_;
}

void CheckpointCutter::request_round(const RequestRound& request) {
  if (request.last_round.serial < serial_) return;
  requested_time_ = std::min(requested_time_, executor_.get_time());
  changed_.notify_all();
}

Task<Result<CheckpointScan>> CheckpointCutter::run_round(CutCondition accepts_state) {
  const Credit mutex = co_await round_mutex_.acquire(1);
  const View& view = context_.environment.membership.get_view();
  serial_ =
      1 + std::max({serial_, uint64_t{view.get_epoch().value} << 32,
                    worker_context_.watches.get_watch(checkpoint_.store_path).get_last_serial()});
  requested_time_ = TimePoint::max();
  watched_join_count_ = get_join_count(view);
  DirectoryLock lock(context_.environment, checkpoint_, serial_, [this] {
    if (context_.has_command_ended() && conflict_count_ < kMaxConflictCount)
      ++context_.progress_count;
  });
  Result<CheckpointScan> scan = co_await cut_locked_directory(lock, accepts_state);
  finished_serial_ = serial_;
  marker_wait_duration_ = lock.get_marker_wait_duration();
  const bool has_conflict = scan.get_code() == kConflict;
  if (!scan && !has_conflict) warn("scan", "cannot commit: " + scan.get_error().to_string());
  if (has_conflict) watched_join_count_ = 0;
  conflict_count_ = has_conflict ? conflict_count_ + 1 : 0;
  co_await lock.release_lock(scan           ? Outcome::kComplete
                             : has_conflict ? Outcome::kRepeat
                                            : Outcome::kSkipped);
  if (!has_conflict && !std::exchange(has_started_, true)) context_.changed.notify_all();
  changed_.notify_all();
  co_return scan;
}

Task<Result<CheckpointScan>> CheckpointCutter::cut_locked_directory(
    DirectoryLock& lock, const CutCondition& accepts_state) {
  std::vector<std::string> result_paths;
  for (const ResultDrain& results : results_) {
    if (is_declared_only()) result_paths.push_back(results.get_transfer().store_path);
  }
  CO_ASSIGN_OR_RETURN(const std::vector<CutTrigger> triggers,
                      co_await lock.acquire_lock(std::move(result_paths), has_declarations_));
  // All nodes learn of the first declaration before it returns.
  if (has_declaration(triggers) && !std::exchange(has_declarations_, true))
    co_return Error{kConflict};
  CO_ASSIGN_OR_RETURN(CheckpointScan scan,
                      co_await lock.scan_directory(
                          std::bind_front(&CheckpointCutter::list_inodes, this, std::ref(lock))));
  is_confirming_ = true;
  const Result<std::shared_ptr<Cut>> cut =
      co_await confirm_cut(lock, scan, triggers, accepts_state);
  is_confirming_ = false;
  if (!cut) {
    clear_table(environment_, scan.entries);
    co_return cut.get_error();
  }
  if (*cut == nullptr) co_return scan;
  release_superseded_cuts();
  // A successor repeats an undeclared cut.
  if (!(*cut)->is_declared) co_return scan;
  CutReplica replica{(*cut)->serial, (*cut)->directory_mode, (*cut)->shared_entries};
  const SharedSnapshot committed = committed_;
  if (co_await process_table(environment_, committed->size(),
                             [&] { return *replica.entries != *committed; })) {
    replica.first_passes = list_first_passes(results_, (*cut)->results->passes);
    co_await replicate_cut(environment_, checkpoint_.store_path, std::move(replica),
                           [&] { lock.record_progress(); });
  }
  co_return scan;
}

/// Returns the cut that it has added for `scan`, or null if that state is not to be committed.
Task<Result<std::shared_ptr<Cut>>> CheckpointCutter::confirm_cut(
    DirectoryLock& lock, CheckpointScan& scan, const std::vector<CutTrigger>& triggers,
    const CutCondition& accepts_state) {
  CO_RETURN_IF_ERROR(charge_.set_bytes(scan.estimate_memory_bytes()));
  // A node that joins after the confirmation knows nothing of this round.
  const uint64_t join_count = get_join_count(environment_.membership.get_view());
  CO_ASSIGN_OR_RETURN(const std::vector<FileId> unclosed_files,
                      co_await lock.confirm_lock(triggers));
  co_await complete_entries(scan, {unclosed_files.begin(), unclosed_files.end()});
  lock.record_progress();
  const SharedSnapshot latest = latest_cut_->shared_entries;
  const Result<bool> has_marker =
      co_await process_table(environment_, scan.entries.size() + latest->size(),
                             [&] { return markers_.match_triggers(scan, triggers, *latest); });
  const bool is_declared = has_declaration(triggers) || (has_marker && *has_marker);
  if (!is_declared && !has_marker) warn("marker", has_marker.get_error().to_string());
  if (!is_declared) {
    if (!accepts_state) co_return std::shared_ptr<Cut>();
    if (!co_await accepts_state(scan)) co_return std::shared_ptr<Cut>();
  }
  lock.record_progress();
  const auto cut = co_await make_cut(co_await duplicate_snapshot(environment_, scan.entries));
  cut->join_count = join_count;
  cut->has_protection = true;
  cut->is_declared = is_declared;
  cut->serial = cut->results->serial = serial_;
  cut->directory_mode = scan.directory_mode;
  lock.record_progress();
  co_await add_cut(cut);
  co_return cut;
}

/// Adds what only the round knows to `SnapshotEntry::is_unclosed` and `unsynced_serial`.
Task<> CheckpointCutter::complete_entries(CheckpointScan& scan,
                                          std::set<FileId> unclosed_files) const {
  if (unclosed_files.contains(FileId())) unclosed_files = scan.writable_files;
  if (is_bug_planted("cut_ignores_unwritten_files")) unclosed_files.clear();
  for (StepCounter steps; auto& [path, entry] : scan.entries) {
    if (steps.count_entry()) co_await yield_executor();
    const FileId file = entry.contents.file;
    entry.is_unclosed |= unclosed_files.contains(file) && !checkpoint_.allows_unclosed(path);
    if (entry.unsynced_serial == 0) continue;
    const auto earlier = latest_cut_->entries.find(path);
    const bool is_unchanged =
        earlier != latest_cut_->entries.end() && earlier->second.unsynced_serial != 0 &&
        earlier->second.has_same_attributes(entry) && latest_cut_->is_protected(file);
    entry.unsynced_serial = is_unchanged ? earlier->second.unsynced_serial : serial_;
  }
}

/// Equal scans give the same order.
Task<std::vector<WatchedInode>> CheckpointCutter::list_inodes(DirectoryLock& lock,
                                                              const CheckpointScan& scan) const {
  std::vector<WatchedInode> inodes;
  absl::flat_hash_map<FileId, size_t> indexes;
  inodes.reserve(scan.path_directories.size() + scan.entries.size() + latest_cut_->entries.size());
  indexes.reserve(inodes.capacity());
  const auto get_inode = [&](FileId file) -> WatchedInode& {
    const auto [position, is_new] = indexes.try_emplace(file, inodes.size());
    return is_new ? inodes.emplace_back(WatchedInode{file}) : inodes[position->second];
  };
  uint32_t depth = 0;
  for (const FileId directory : scan.path_directories) get_inode(directory).depth = depth++;
  StepCounter steps;
  for (const auto& [path, entry] : scan.entries) {
    if (steps.count_entry()) co_await yield_executor();
    WatchedInode& inode = get_inode(entry.contents.file);
    if (entry.type == EntryType::kDirectory) {
      inode.depth = depth - 1;
      continue;
    }
    inode.is_marker = inode.is_marker || checkpoint_.marker.is_excluded(path, false);
    inode.needs_close_check |= !entry.is_unclosed && !checkpoint_.allows_unclosed(path);
    inode.is_unsynced = entry.unsynced_serial != 0;
    inode.protected_size = entry.contents.size;
  }
  std::vector<std::shared_ptr<Cut>> cuts = cuts_;
  cuts.push_back(latest_cut_);
  for (const auto& cut : cuts) {
    lock.record_progress();
    for (const auto& [path, entry] : cut->entries) {
      if (steps.count_entry()) co_await yield_executor();
      if (entry.type != EntryType::kRegular || !cut->is_protected(entry.contents.file)) continue;
      uint64_t& size = get_inode(entry.contents.file).protected_size;
      size = std::max(size, entry.contents.size);
    }
  }
  co_return inodes;
}

Task<> CheckpointCutter::add_cut(std::shared_ptr<Cut> cut) {
  const SharedSnapshot committed = committed_;
  Snapshot files;
  uint64_t byte_count = 0;
  co_await process_table(environment_, cut->entries.size(), [&] {
    for (const auto& [path, entry] : cut->entries) {
      const auto found = committed->find(path);
      if (found != committed->end() && found->second == entry) continue;
      files.emplace_hint(files.end(), path, entry);
      byte_count += entry.contents.size;
    }
  });
  // A store that is short of space keeps only one deleted generation.
  bool has_space = true;
  if (std::ranges::any_of(cuts_, &Cut::is_in_use)) {
    const Result<FileSystemUsage> usage = co_await context_.environment.file_system.get_usage();
    has_space = usage && usage->available_bytes >= 2 * byte_count;
  }
  // The commit holds the remaining files, and reports why it cannot.
  cut->is_intact =
      has_space && co_await cut->files.hold_files(files, /*is_locked=*/cut->has_protection);
  clear_table(environment_, files);
  cuts_.push_back(latest_cut_ = std::move(cut));
}

std::shared_ptr<Cut> CheckpointCutter::find_next_cut() {
  release_superseded_cuts();
  return cuts_.empty() ? nullptr : cuts_.front();
}

bool CheckpointCutter::extends_commit(const std::string& path, const SnapshotEntry& entry) const {
  const auto committed = committed_->find(path);
  const auto latest = latest_cut_->entries.find(path);
  return !entry.is_unclosed && committed != committed_->end() &&
         latest != latest_cut_->entries.end() && committed->second == latest->second &&
         committed->second.contents.file == entry.contents.file &&
         latest_cut_->is_protected(entry.contents.file);
}

bool CheckpointCutter::has_intact_successor(const Cut& cut) const {
  return std::ranges::any_of(cuts_, [&](const auto& later) {
    return later->serial > cut.serial && later->is_intact && (later->is_clean || !cut.is_clean);
  });
}

Task<> CheckpointCutter::wait_for_round(Duration timeout) {
  co_await changed_.wait(executor_.get_time() + timeout);
}

/// The latest cut and the latest clean one stay.
void CheckpointCutter::release_superseded_cuts() {
  bool has_later_clean_cut = false;
  for (const auto& cut : std::vector(cuts_.rbegin(), cuts_.rend())) {
    const bool is_lost = cut->results->state == ResultState::kLost;
    const bool is_needed = cut == cuts_.back() || (cut->is_clean && !has_later_clean_cut);
    has_later_clean_cut |= cut->is_clean && !is_lost;
    if (!cut->is_in_use && (is_lost || !is_needed)) release_cut(cut);
  }
}

void CheckpointCutter::release_cut(std::shared_ptr<Cut> cut) {
  if (std::erase(cuts_, cut) != 0) tasks_.spawn(release_files(std::move(cut)));
}

std::vector<FileId> CheckpointCutter::preserve_files(NodeId sender, const PreserveFiles& request) {
  if (is_confirming_) return {};
  for (const auto& cut : std::vector(cuts_)) {
    PreserveFiles uncloned{request.store_path, request.watch_version};
    for (const FileId file : request.files) {
      if (cut->overwritten_files.contains(file) || cut->cloning_files.contains(file)) continue;
      const bool is_held = !cut->files.find_entries(file).empty();
      (is_held ? cut->cloning_files : cut->overwritten_files).insert(file);
      if (is_held) uncloned.files.push_back(file);
    }
    if (!uncloned.files.empty()) tasks_.spawn(clone_files(cut, sender, std::move(uncloned)));
  }
  return select_preserved_files(request.files);
}

/// Returns those of `files` that no cut reads any more, and notes that they may be overwritten.
std::vector<FileId> CheckpointCutter::select_preserved_files(std::vector<FileId> files) {
  if (is_confirming_) return {};
  std::erase_if(files, [this](FileId file) {
    return std::ranges::any_of(
        cuts_, [&](const auto& cut) { return !cut->overwritten_files.contains(file); });
  });
  latest_cut_->overwritten_files.insert(files.begin(), files.end());
  return files;
}

/// The node that waits for the clones makes them.
Task<Status> CheckpointCutter::clone_files(std::shared_ptr<Cut> cut, NodeId sender,
                                           PreserveFiles request) {
  Snapshot entries;
  for (const FileId file : request.files) entries.merge(cut->files.find_entries(file));
  // Without a clone, the commit finds the file changed.
  std::ignore = co_await cut->files.clone_files(entries, sender);
  for (const auto& [path, entry] : entries) cut->is_intact &= !cut->files.needs_clone(path, entry);
  for (const FileId file : request.files) {
    cut->overwritten_files.insert(file);
    cut->cloning_files.erase(file);
  }
  context_.environment.endpoint.send(
      sender, AnnouncePreservedFiles{request.store_path, request.watch_version,
                                     select_preserved_files(request.files)});
  co_return {};
}

// A job that resumes from the checkpoint does not compute the earlier results again.
Task<Status> CheckpointCutter::save_results(std::shared_ptr<MarkedResults> marked, Manifest& next) {
  std::vector<std::shared_ptr<MarkedResults>> covered;
  if (marked) covered.push_back(marked);
  for (const auto& cut : cuts_) covered.push_back(cut->results);
  const uint64_t covered_serial = latest_cut_->serial;
  for (ResultDrain& results : results_) {
    results.begin_commit(checkpoint_);
    const auto purpose = is_declared_only() ? ResultDrain::SavePurpose::kDeclaredCommit
                                            : ResultDrain::SavePurpose::kUndeclaredCommit;
    Result<CommittedResults> saved = co_await results.save_closed_files(purpose);
    // The loss of a node fails single files.
    if (!saved && saved.get_code() != ECANCELED)
      saved = co_await results.save_closed_files(purpose);
    CO_RETURN_IF_ERROR(saved);
    next.results[get_results_name(results)] = *saved;
  }
  std::erase_if(covered, [](const auto& item) { return item->state != ResultState::kUnsaved; });
  for (const auto& results : covered) {
    for (const auto& [name, saved] : next.results) {
      uint64_t& pass = results->passes[name].first_pass;
      pass = std::min(pass, saved.first_pass);
    }
  }
  if (is_declared_only() && !covered.empty() && !results_.empty()) {
    ReplicateSavedResults request{{checkpoint_.store_path, covered_serial},
                                  list_first_passes(results_, next.results)};
    CO_RETURN_IF_ERROR(
        co_await replicate_saved_results(context_.environment, attempt_, std::move(request)));
  }
  for (const auto& results : covered) {
    if (results->state == ResultState::kUnsaved) results->state = ResultState::kSaved;
  }
  if (!marked) co_return {};
  if (marked->state == ResultState::kLost)
    co_return Error{kFileNotClosed, std::string(kLostResultMessage)};
  for (auto& [name, saved] : next.results)
    saved.first_pass = std::min(saved.first_pass, marked->passes[name].first_pass);
  co_return {};
}

bool CheckpointCutter::preserve_results(const PreserveResults& request) {
  const uint64_t serial = request.last_round.serial;
  const auto is_needed = [&](const MarkedResults& marked) {
    return marked.state == ResultState::kUnsaved && marked.serial <= serial &&
           (marked.serial == 0 || marked.serial > request.creation_serial);
  };
  bool is_preserved = serial <= finished_serial_;
  for (const auto& cut : std::vector(cuts_)) {
    MarkedResults& marked = *cut->results;
    if (!is_needed(marked)) continue;
    is_preserved = false;
    if (!request.is_waiting) continue;
    if (!marked.deadline) {
      marked.deadline = executor_.get_time() + context_.environment.io_timeout;
      tasks_.spawn(save_before_removal(cut->results));
    } else if (executor_.get_time() >= *marked.deadline) {
      abandon_results(marked, "the results were not saved within the I/O timeout");
    }
  }
  return is_preserved && revocation_count_ == 0;
}

Task<Status> CheckpointCutter::revoke_cut(uint64_t serial) {
  RoundId round{checkpoint_.store_path, serial};
  CO_RETURN_IF_ERROR(co_await revoke_cuts(context_.environment, attempt_, std::move(round)));
  --revocation_count_;
  co_return {};
}

Task<Status> CheckpointCutter::save_before_removal(std::shared_ptr<MarkedResults> marked) {
  Manifest unused;
  const Status status = co_await save_results(marked, unused);
  if (!status) abandon_results(*marked, status.get_error().to_string());
  co_return {};
}

/// The program goes on, and its generation is never committed.
void CheckpointCutter::abandon_results(MarkedResults& marked, std::string_view cause) {
  if (marked.state != ResultState::kUnsaved || !context_.is_active()) return;
  marked.state = ResultState::kLost;
  for (const auto& cut : cuts_) {
    if (cut->results.get() != &marked) continue;
    ++revocation_count_;
    tasks_.spawn(revoke_cut(cut->serial));
  }
  release_superseded_cuts();
  warn("skipped", fmt::format("a generation is skipped: {}: {}", kLostResultMessage, cause));
}

void warn_about_checkpoint(DrainContext& context, const Transfer& checkpoint,
                           std::string_view topic, std::string_view text) {
  context.add_message(fmt::format("{} {}", topic, checkpoint.archive_directory), kWarningInterval,
                      fmt::format("checkpoint {:?}: {}", checkpoint.store_path, text));
}

}  // namespace mayfly::staging
