#include "staging/checkpoint/checkpoint_cutter.h"

#include "base/planted_bug.h"

namespace mayfly::staging {
namespace {

using Outcome = UnlockDirectory::Outcome;
using ResultState = MarkedResults::State;

constexpr std::string_view kLostResultMessage =
    "a result that preceded the last marker was removed before its precopy";

/// The removals of one old generation share a round.
constexpr Duration kRemovalDelay = 200ms;
constexpr Duration kRetryDelay = 20ms;
constexpr Duration kMaxRoundDelay = 1s;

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

Task<Status> release_files(std::shared_ptr<Cut> cut) {
  co_await cut->files.release_all();
  co_return {};
}

}  // namespace

Cut::Cut(CutState state, WorkerContext& context, Attempt& attempt)
    : CutState(std::move(state)),
      membership(context.environment.membership),
      files(context, attempt, [this](FileId file) {
        check_membership();
        return is_protected(file);
      }) {}

void Cut::check_membership() {
  has_protection = has_protection && join_count == get_join_count(membership.get_view());
}

CheckpointCutter::CheckpointCutter(DrainContext& context, const Transfer& checkpoint,
                                   const Manifest& committed, std::list<ResultDrain>& results)
    : context_(context),
      checkpoint_(checkpoint),
      results_(results),
      attempt_(context.environment, make_job(context.environment, checkpoint),
               {{executor_.get_random()}}),
      committed_(committed.entries),
      latest_cut_(std::make_shared<Cut>(CutState{committed.entries}, worker_context_, attempt_)) {
  latest_cut_->serial = serial_ = committed.cut_serial;
  *latest_cut_->results = {.state = ResultState::kSaved, .passes = committed.results};
  for (const auto& [path, entry] : committed_) {
    if (entry.is_retained) retained_files_.try_emplace(path, entry, committed.cut_serial);
  }
}

Task<Status> CheckpointCutter::run_rounds() {
  worker_context_.watches.set_listener(checkpoint_.store_path, this);
  co_await adopt_replica();
  while (context_.is_active() && !is_stopped_) {
    const TimePoint start_time = executor_.get_time();
    if (start_time < get_next_round_time()) {
      co_await changed_.wait(
          std::min(get_next_round_time(), start_time + kCancellationPollInterval));
      continue;
    }
    const bool has_conflict = (co_await run_round(false)).get_code() == kConflict;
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
  const CutReplica& replica =
      worker_context_.watches.get_watch(checkpoint_.store_path).get_replica();
  if (replica.serial <= latest_cut_->serial || replica.is_revoked ||
      is_bug_planted("cut_dies_with_leader"))
    co_return;
  const auto cut = std::make_shared<Cut>(CutState{replica.entries}, worker_context_, attempt_);
  cut->serial = replica.serial;
  cut->directory_mode = replica.directory_mode;
  cut->unclosed_paths = replica.unclosed_paths;
  for (auto [pass, results] = std::pair(replica.first_passes.begin(), results_.begin());
       pass != replica.first_passes.end() && results != results_.end(); ++pass, ++results) {
    cut->results->passes[get_results_name(*results)].first_pass = *pass;
    results->retain_precopies(checkpoint_, *pass);
  }
  for (auto& [path, entry] : cut->entries) entry.order_ns = policy_.is_marker(path) ? 1 : 0;
  co_await add_cut(cut);
}

TimePoint CheckpointCutter::get_next_round_time() const {
  if (watched_join_count_ != get_join_count(context_.environment.membership.get_view()))
    return TimePoint::min();
  TimePoint time = requested_time_;
  for (const auto& cut : cuts_) {
    if (!cut->open_parts.empty()) time = std::min(time, cut->open_part_deadline);
  }
  return time;
}

void CheckpointCutter::request_round(const RequestRound& request) {
  // Once the next generation has begun, only its marker or COMMAND's end yields a cut.
  if (request.last_round.serial < serial_ || (request.follows_removal && !obstacle_.empty()))
    return;
  const Duration delay = request.follows_removal ? kRemovalDelay : Duration::zero();
  requested_time_ = std::min(requested_time_, executor_.get_time() + delay);
  changed_.notify_all();
}

Task<Result<CheckpointScan>> CheckpointCutter::cut_current_state(bool includes_logs) {
  includes_logs_ = includes_logs;
  return run_round(true);
}

Task<Result<CheckpointScan>> CheckpointCutter::run_round(bool cuts_any_state) {
  const Credit mutex = co_await round_mutex_.acquire(1);
  const View& view = context_.environment.membership.get_view();
  serial_ =
      1 + std::max({serial_, uint64_t{view.get_epoch().value} << 32,
                    worker_context_.watches.get_watch(checkpoint_.store_path).get_last_serial()});
  requested_time_ = TimePoint::max();
  watched_join_count_ = get_join_count(view);
  DirectoryLock lock(context_.environment, checkpoint_, serial_);
  Result<CheckpointScan> scan = co_await cut_locked_directory(lock, cuts_any_state);
  finished_serial_ = serial_;
  marker_wait_duration_ = lock.get_marker_wait_duration();
  const bool has_conflict = scan.get_code() == kConflict;
  if (!scan) obstacle_ = scan.get_error().to_string();
  // The open parts of a cut cannot be examined either.
  for (const auto& cut : cuts_) {
    if (!scan && !has_conflict) cut->open_part_deadline = TimePoint::max();
  }
  if (has_conflict) watched_join_count_ = 0;
  co_await lock.release_lock(scan           ? Outcome::kComplete
                             : has_conflict ? Outcome::kRepeat
                                            : Outcome::kSkipped);
  if (!has_conflict && !std::exchange(has_started_, true)) context_.changed.notify_all();
  changed_.notify_all();
  co_return scan;
}

Task<Result<CheckpointScan>> CheckpointCutter::cut_locked_directory(DirectoryLock& lock,
                                                                    bool cuts_any_state) {
  const bool has_succeeded =
      cuts_any_state && context_.get_phase() == DrainPhase::kCommandSucceeded;
  std::vector<std::string> result_paths;
  for (const ResultDrain& results : results_) {
    if (has_declared_marker()) result_paths.push_back(results.get_transfer().store_path);
  }
  CO_ASSIGN_OR_RETURN(const std::vector<CutTrigger> triggers,
                      co_await lock.acquire_lock(std::move(result_paths)));
  CO_ASSIGN_OR_RETURN(CheckpointScan scan, co_await lock.scan_directory(
                                               [&](const CheckpointScan& scan) {
                                                 return list_inodes(scan, cuts_any_state);
                                               },
                                               has_succeeded ? &committed_ : nullptr));
  if (!has_declared_marker() && !cuts_any_state) co_return scan;
  if (has_declared_marker()) CO_RETURN_IF_ERROR(charge_.set_bytes(scan.estimate_memory_bytes()));
  is_confirming_ = true;
  const Status confirmation = co_await lock.confirm_lock();
  is_confirming_ = false;
  CO_RETURN_IF_ERROR(confirmation);
  latest_cut_->check_membership();
  const MarkerPolicy::Round round{
      scan, triggers, *latest_cut_, committed_, executor_.get_time(), context_.has_command_ended()};
  for (const auto& cut : cuts_) {
    policy_.resolve_open_files(*cut, round);
    cut->files.update_entries(cut->entries);
  }
  const Result<std::shared_ptr<Cut>> chosen = choose_cut(round, has_succeeded);
  obstacle_ = chosen ? "" : chosen.get_error().to_string();
  if (chosen) {
    const std::shared_ptr<Cut>& cut = *chosen;
    cut->has_protection = true;
    cut->serial = serial_;
    if (cut->results != latest_cut_->results) cut->results->serial = serial_;
    cut->directory_mode = scan.directory_mode;
    cut->unclosed_paths = scan.list_unclosed_paths();
    co_await add_cut(cut);
  }
  release_superseded_cuts();
  const std::shared_ptr<Cut> ready = find_ready_cut();
  if (ready && has_declared_marker() && !std::exchange(ready->is_replicated, true) &&
      ready->entries != committed_) {
    CutReplica replica{ready->serial, ready->directory_mode, ready->entries,
                       list_first_passes(results_, ready->results->passes), ready->unclosed_paths};
    co_await replicate_cut(context_.environment, checkpoint_.store_path, std::move(replica));
  }
  co_return scan;
}

std::vector<WatchedInode> CheckpointCutter::list_inodes(const CheckpointScan& scan,
                                                        bool cuts_any_state) const {
  std::map<FileId, WatchedInode> inodes;
  uint32_t depth = 0;
  for (const FileId directory : scan.path_directories) inodes[directory].depth = depth++;
  for (const auto& [path, entry] : scan.get_all_entries()) {
    WatchedInode& inode = inodes[entry.contents.file];
    if (entry.type == EntryType::kDirectory) {
      inode.depth = depth - 1;
      continue;
    }
    inode.is_marker = inode.is_marker || policy_.is_marker(path);
    inode.is_awaited = scan.unsynced.contains(path) || scan.unwritten_paths.contains(path);
    if (has_declared_marker() || cuts_any_state) inode.protected_size = entry.contents.size;
  }
  std::vector<std::shared_ptr<Cut>> cuts = cuts_;
  if (has_declared_marker()) cuts.push_back(latest_cut_);
  for (const auto& cut : cuts) {
    for (const FileId file : cut->empty_markers) inodes[file].is_awaited = true;
    for (const auto& [path, entry] : cut->entries) {
      if (entry.type != EntryType::kRegular || !cut->is_protected(entry.contents.file)) continue;
      uint64_t& size = inodes[entry.contents.file].protected_size;
      size = std::max(size, entry.contents.size);
    }
  }
  std::vector<WatchedInode> list;
  list.reserve(inodes.size());
  for (const auto& [id, inode] : inodes) list.emplace_back(inode).id = id;
  return list;
}

Result<std::shared_ptr<Cut>> CheckpointCutter::choose_cut(const MarkerPolicy::Round& round,
                                                          bool has_succeeded) {
  const auto make_cut = [this](Result<CutState> state) -> Result<std::shared_ptr<Cut>> {
    RETURN_IF_ERROR(state);
    return std::make_shared<Cut>(*std::move(state), worker_context_, attempt_);
  };
  if (!has_declared_marker()) {
    CutState state{round.scan.select_extended_files(committed_)};
    if (!includes_logs_)
      std::erase_if(state.entries,
                    [this](const auto& item) { return committed_.contains(item.first); });
    for (const CutTrigger& trigger : round.triggers) {
      if (trigger.kind != CutTrigger::Kind::kOverwrite) continue;
      std::erase_if(state.entries, [&](const auto& item) {
        return trigger.file == FileId() || trigger.file == item.second.contents.file;
      });
    }
    state.entries = round.scan.make_snapshot(committed_, state.entries);
    return make_cut(std::move(state));
  }
  if (has_succeeded) return make_cut(policy_.cut_after_success(round));
  ASSIGN_OR_RETURN(std::optional<CutState> cut, policy_.cut_at_marker(round));
  if (cut) return make_cut(*std::move(cut));
  if (latest_cut_->results->state == ResultState::kLost)
    return Error{kFileNotClosed, std::string(kLostResultMessage)};
  ASSIGN_OR_RETURN(std::shared_ptr<Cut> amended, make_cut(policy_.amend_cut(round)));
  amended->results = latest_cut_->results;
  const uint64_t serial =
      amended->results->serial != 0 ? amended->results->serial : latest_cut_->serial;
  for (const auto& [path, entry] : amended->retained_files)
    retained_files_.try_emplace(path, entry, serial);
  return amended;
}

void CheckpointCutter::set_committed(Snapshot entries) {
  committed_ = std::move(entries);
  std::erase_if(retained_files_, [this](const auto& item) {
    const auto found = committed_.find(item.first);
    return found == committed_.end() || found->second != item.second.first;
  });
}

std::vector<std::string> CheckpointCutter::list_removable_paths(uint64_t committed_serial) const {
  const std::shared_ptr<Cut> ready = find_ready_cut();
  std::vector<std::string> paths;
  for (const auto& [path, file] : retained_files_) {
    if (file.second <= committed_serial && ready && !ready->entries.contains(path))
      paths.push_back(path);
  }
  return paths;
}

Task<> CheckpointCutter::add_cut(std::shared_ptr<Cut> cut) {
  // A marker may need a retained file that a restart has restored.
  std::erase_if(retained_files_, [&](const auto& item) {
    const auto found = cut->entries.find(item.first);
    return found != cut->entries.end() && !found->second.is_retained;
  });
  Snapshot files = cut->entries;
  std::erase_if(files, [this](const auto& item) {
    const auto committed = committed_.find(item.first);
    return committed != committed_.end() && committed->second == item.second;
  });
  is_confirming_ = true;
  // A store that is short of space keeps only one deleted generation.
  bool has_space = true;
  if (std::ranges::any_of(cuts_, &Cut::is_in_use)) {
    uint64_t byte_count = 0;
    for (const auto& [path, entry] : files) byte_count += entry.contents.size;
    const Result<FileSystemUsage> usage = co_await context_.environment.file_system.get_usage();
    has_space = usage && usage->available_bytes >= 2 * byte_count;
  }
  // The commit opens the remaining files, and reports why it cannot.
  cut->is_intact = has_space && co_await cut->files.open_files(files);
  is_confirming_ = false;
  cuts_.push_back(latest_cut_ = std::move(cut));
}

std::shared_ptr<Cut> CheckpointCutter::find_ready_cut() const {
  const auto found =
      std::find_if(cuts_.rbegin(), cuts_.rend(), [](const auto& cut) { return cut->is_ready(); });
  return found == cuts_.rend() ? nullptr : *found;
}

bool CheckpointCutter::has_intact_successor(const Cut& cut) const {
  const std::shared_ptr<Cut> ready = find_ready_cut();
  return ready && ready.get() != &cut && ready->is_intact;
}

Task<> CheckpointCutter::wait_for_round(Duration timeout) {
  co_await changed_.wait(executor_.get_time() + timeout);
}

/// Of the cuts that wait for open files, the oldest stays too: workers with markers of their own
/// may have a part open at every marker.
void CheckpointCutter::release_superseded_cuts() {
  const std::shared_ptr<Cut> ready = find_ready_cut();
  bool has_waiting_cut = false;
  for (const auto& cut : std::vector(cuts_)) {
    if (cut->is_in_use || cut == ready) continue;
    const bool is_waiting = !cut->is_void && (!ready || cut->serial > ready->serial);
    if (is_waiting && (!std::exchange(has_waiting_cut, true) || cut == latest_cut_)) continue;
    release_cut(cut);
  }
}

void CheckpointCutter::release_cut(std::shared_ptr<Cut> cut) {
  if (std::erase(cuts_, cut) != 0) tasks_.spawn(release_files(std::move(cut)));
}

bool CheckpointCutter::preserve_file(FileId file) {
  if (is_confirming_) return false;
  bool is_preserved = true;
  for (const auto& cut : std::vector(cuts_)) {
    if (cut->overwritten_files.contains(file)) continue;
    if (cut->cloning_files.insert(file).second) tasks_.spawn(clone_file(cut, file));
    is_preserved = is_preserved && cut->overwritten_files.contains(file);
  }
  if (is_preserved) latest_cut_->overwritten_files.insert(file);
  return is_preserved;
}

Task<Status> CheckpointCutter::clone_file(std::shared_ptr<Cut> cut, FileId file) {
  // Without a clone, the commit finds the file changed.
  const Snapshot entries = cut->files.find_entries(file);
  if (!entries.empty()) std::ignore = co_await cut->files.clone_files(entries);
  for (const auto& [path, entry] : entries)
    cut->is_intact &= cut->files.find_clone(path, entry).has_value();
  cut->overwritten_files.insert(file);
  cut->cloning_files.erase(file);
  co_return {};
}

// A job that resumes from the checkpoint does not compute the earlier results again.
Task<Status> CheckpointCutter::save_results(std::shared_ptr<MarkedResults> marked, Manifest& next) {
  std::vector<std::shared_ptr<MarkedResults>> covered;
  if (marked) covered.push_back(marked);
  for (const auto& cut : cuts_) covered.push_back(cut->results);
  uint64_t covered_serial = latest_cut_->serial;
  for (ResultDrain& results : results_) {
    results.begin_commit(checkpoint_);
    Result<CommittedResults> saved = co_await results.save_closed_files();
    // The loss of a node fails single files.
    if (!saved && saved.get_code() != ECANCELED) saved = co_await results.save_closed_files();
    CO_RETURN_IF_ERROR(saved);
    next.results[get_results_name(results)] = *saved;
  }
  // The cuts that have amended a covered one meanwhile share its results.
  for (const auto& cut : cuts_) {
    if (std::ranges::count(covered, cut->results) != 0)
      covered_serial = std::max(covered_serial, cut->serial);
  }
  std::erase_if(covered, [](const auto& item) { return item->state != ResultState::kUnsaved; });
  for (const auto& results : covered) {
    for (const auto& [name, saved] : next.results) {
      uint64_t& pass = results->passes[name].first_pass;
      pass = std::min(pass, saved.first_pass);
    }
  }
  if (has_declared_marker() && !covered.empty() && !results_.empty()) {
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
  // A released cut could still be amended.
  if (is_needed(*latest_cut_->results) &&
      std::ranges::count(cuts_, latest_cut_->results, &Cut::results) == 0)
    latest_cut_->results->state = ResultState::kLost;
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
    cut->is_void = true;
    ++revocation_count_;
    tasks_.spawn(revoke_cut(cut->serial));
  }
  release_superseded_cuts();
  context_.add_message("skipped " + checkpoint_.archive_directory, kWarningInterval,
                       fmt::format("checkpoint {:?}: a generation is skipped: {}: {}",
                                   checkpoint_.store_path, kLostResultMessage, cause));
}

void CheckpointCutter::record_change(const AnnounceChange& change) {
  change_order_.record_change(change.inode, change.name, executor_.get_time());
}

}  // namespace mayfly::staging
