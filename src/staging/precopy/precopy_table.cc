#include "staging/precopy/precopy_table.h"

#include "base/planted_bug.h"
#include "base/task_group.h"
#include "staging/archive/archive_directories.h"
#include "staging/archive/archive_files.h"
#include "staging/archive/temporary_name.h"
#include "staging/precopy/hidden_names.h"

namespace mayfly::staging {
namespace {

/// More names than this of one file are simply copied again.
constexpr size_t kMaxCandidateCount = 4;
constexpr uint64_t kEntryBytes = 152;
constexpr uint64_t kSha256Bytes = 144;
/// The entries that running batches may add.
constexpr uint64_t kReservedEntryCount = 32;

/// Calls `PrecopyTable::uses_location` on the receiver.
struct QueryLocationUse {
  static constexpr std::string_view kName = "staging.QueryLocationUse";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = bool;

  std::string precopy_directory;
  FileId directory;
  std::string location;
};

/// A directory is walked by its primary, or by any other node if that has refused it.
Task<Result<bool>> is_used_by_any_node(const StagingEnvironment& environment,
                                       QueryLocationUse query) {
  std::vector<NodeId> nodes = get_participants(environment);
  const NodeId primary = environment.membership.get_view()
                             .get_assignment(get_inode_shard(query.directory))
                             .primary.node;
  std::ranges::partition(nodes, [&](NodeId node) { return node == primary; });
  for (const NodeId node : nodes) {
    CO_ASSIGN_OR_RETURN(const bool is_used, co_await environment.endpoint.call(node, query));
    if (is_used) co_return true;
  }
  co_return false;
}

Task<Result<bool>> serve_location_query(const std::map<std::string, PrecopyTable>& tables,
                                        QueryLocationUse query) {
  const auto found = tables.find(query.precopy_directory);
  co_return found != tables.end() && found->second.uses_location(query.directory, query.location);
}

uint64_t hash_attributes(const ArchiveAttributes& attributes) {
  ArchiveAttributes stable = attributes;
  stable.allocated_bytes = 0;
  return hash_name(encode(stable).bytes);
}

/// Returns the `hash_name` of each entry of `directory`, which may have been removed.
Task<Result<std::set<uint64_t>>> list_name_hashes(FileSystem& file_system, FileId directory) {
  std::set<uint64_t> hashes;
  for (DirectoryCursor cursor{directory};;) {
    const Result<std::vector<DirectoryEntry>> page = co_await file_system.read_directory(cursor);
    if (page ? page->empty() : page.get_code() == ENOENT || page.get_code() == ESTALE)
      co_return hashes;
    CO_RETURN_IF_ERROR(page);
    for (const DirectoryEntry& entry : *page) hashes.insert(hash_name(entry.name));
  }
}

SweepPrecopies make_sweep(const Job& job, const Totals& totals) {
  const std::optional<FileRecord>& failure = totals.first_failure;
  return {job, totals.failed_paths, failure.has_value(),
          failure && is_space_fault({failure->error_code, *failure->error})};
}

std::string make_relative_location(const Attempt& attempt, const std::string& location) {
  return strip_directory(location, get_parent_path(attempt.get_job().transfer.precopy_directory));
}

}  // namespace

Precopy::Precopy(uint64_t id, const VerifiedCopy& copy, std::string_view directory_path)
    : id(id),
      store_version(copy.store_version),
      checksum(copy.checksum),
      attribute_hash(hash_attributes(copy.attributes)),
      symlink_directory_hash(
          copy.attributes.type == EntryType::kSymlink ? hash_name(directory_path) | 1 : 0),
      sha256(copy.sha256.empty() ? nullptr : std::make_shared<std::string>(copy.sha256)) {}

bool Precopy::is_valid_in_directory(std::string_view directory_path) const {
  return symlink_directory_hash == 0 || symlink_directory_hash == (hash_name(directory_path) | 1);
}

Result<std::optional<VerifiedCopy>> Precopy::load_copy(Archive& archive,
                                                       const std::string& path) const {
  ASSIGN_OR_RETURN(const std::optional<ArchiveAttributes> attributes, find_entry(archive, path));
  if (!attributes || (hash_attributes(*attributes) != attribute_hash &&
                      !is_bug_planted("staging_ignores_archive_changes"))) {
    return std::nullopt;
  }
  return VerifiedCopy{store_version, *attributes, checksum, sha256 ? *sha256 : ""};
}

const std::string* PrecopyTable::intern_location(const BatchWork& batch) {
  const std::string& location = batch.precopy_location;
  const LocationEntry entry{hash_name(batch.directory_path), sweep_count_, batch.store_directory};
  max_location_length_ = std::max(max_location_length_, location.size());
  return &locations_.insert_or_assign(location, entry).first->first;
}

auto PrecopyTable::mark_found(FileId file, const BatchWork& batch, std::string_view name)
    -> Entry* {
  for (auto [found, end] = entries_.equal_range({file, hash_name(name)}); found != end; ++found) {
    Entry& entry = found->second;
    if (*entry.location != batch.precopy_location) continue;
    entry.sweep_count = sweep_count_;
    if (pass_.must_copy_all_files) entry.saving_pass = pass_.number;
    if (entry.lease != environment_.membership.get_lease_id()) {
      entry.precopy.store_version = UINT64_MAX;
      entry.next_copy_time = {};
    }
    intern_location(batch);
    return &entry;
  }
  return nullptr;
}

bool PrecopyTable::has_entry(FileId file, std::string_view name) const {
  return entries_.contains({file, hash_name(name)});
}

bool PrecopyTable::has_file(FileId file) const {
  const auto found = entries_.lower_bound({file, 0});
  return found != entries_.end() && found->first.first == file;
}

auto PrecopyTable::find_renamed(FileId file, const std::string& location) const
    -> std::optional<Entry> {
  for (auto found = entries_.lower_bound({file, 0});
       found != entries_.end() && found->first.first == file; ++found) {
    const Entry& entry = found->second;
    if (entry.sweep_count != sweep_count_ && *entry.location == location &&
        entry.lease == environment_.membership.get_lease_id() &&
        !is_needed_by_commit(entry.saving_pass)) {
      return entry;
    }
  }
  return std::nullopt;
}

std::vector<Precopy> PrecopyTable::find_current(const Attributes& source,
                                                std::string_view name) const {
  std::vector<Precopy> precopies;
  if (source.has_writer) return precopies;
  for (const uint64_t first_hash : {hash_name(name), uint64_t{0}}) {
    for (auto found = entries_.lower_bound({source.id, first_hash});
         found != entries_.end() && found->first.first == source.id &&
         precopies.size() < kMaxCandidateCount;
         ++found) {
      const Precopy& precopy = found->second.precopy;
      if (precopy.store_version == source.version || is_bug_planted("staging_ignores_version")) {
        precopies.push_back(precopy);
      }
    }
    if (!precopies.empty()) break;
  }
  return precopies;
}

Status PrecopyTable::reserve_entries() {
  const bool has_sha256 = !entries_.empty() && entries_.begin()->second.precopy.sha256;
  return charge_.set_bytes(
      (entries_.size() + kReservedEntryCount) * (kEntryBytes + (has_sha256 ? kSha256Bytes : 0)) +
      (locations_.size() + directories_.size() + unused_locations_.size() + retained_.size()) *
          (kEntryBytes + max_location_length_));
}

uint64_t PrecopyTable::put_entry(FileId file, const BatchWork& batch, std::string_view name,
                                 Entry entry, uint64_t replaced_id) {
  uint64_t replaced_copy_pass = 0;
  for (auto found = entries_.lower_bound({file, 0});
       found != entries_.end() && found->first.first == file; ++found) {
    if (found->second.precopy.id != replaced_id) continue;
    entry.saving_pass = found->second.saving_pass;
    replaced_copy_pass = found->second.copy_pass;
    entries_.erase(found);
    break;
  }
  if (pass_.must_copy_all_files) entry.saving_pass = pass_.number;
  entry.sweep_count = sweep_count_;
  entry.location = intern_location(batch);
  entries_.emplace(std::pair(file, hash_name(name)), std::move(entry));
  return replaced_copy_pass;
}

void PrecopyTable::begin_pass(const PassOptions& pass) {
  if (pass.number != 0 && directory_versions_.insert(pass.directory_version).second) {
    entries_.clear();
    directories_.clear();
    unused_locations_.clear();
    retained_.clear();
    last_swept_pass_ = 0;
    pass_ = pass;
  }
  if (pass.directory_version == pass_.directory_version && pass.number > pass_.number) pass_ = pass;
}

Task<Status> PrecopyTable::add_records(const Attempt& attempt, std::vector<PrecopyRecord> records) {
  const uint64_t writer_id = make_writer_id(environment_.endpoint.get_self(), attempt.get_lease());
  std::string lines;
  co_await RunUnlocked([&] {
    for (PrecopyRecord& record : records) {
      record.writer_id = writer_id;
      record.location = make_relative_location(attempt, record.location);
      lines += format_record(record);
    }
  });
  co_return co_await file_journal_.append_lines(attempt, environment_.executor, std::move(lines));
}

bool PrecopyTable::mark_directory_found(FileId directory, std::string_view location_suffix,
                                        std::string_view name) {
  const auto found = directories_.find(directory);
  if (found == directories_.end()) return false;
  found->second.sweep_count = sweep_count_;
  if (!found->second.location.ends_with(location_suffix) || found->second.name != name)
    return false;
  if (pass_.must_copy_all_files) found->second.saving_pass = pass_.number;
  return found->second.lease == environment_.membership.get_lease_id();
}

Task<> PrecopyTable::keep_location(std::string location) {
  if (!unused_locations_.contains(location)) co_return;
  const Credit lock = co_await removal_mutex_.acquire(1);
  unused_locations_.erase(location);
}

Task<Status> PrecopyTable::add_directory(const Attempt& attempt, FileId directory,
                                         DirectoryRecord record) {
  DirectoryEntry entry{
      .location = record.location, .name = record.name, .lease = attempt.get_lease()};
  record.writer_id = make_writer_id(environment_.endpoint.get_self(), attempt.get_lease());
  record.location = make_relative_location(attempt, record.location);
  CO_RETURN_IF_ERROR(co_await directory_journal_.append_lines(attempt, environment_.executor,
                                                              format_record(record)));
  entry.sweep_count = sweep_count_;
  const auto old = directories_.find(directory);
  if (old != directories_.end() && old->second.location == entry.location)
    entry.saving_pass = old->second.saving_pass;
  if (pass_.must_copy_all_files) entry.saving_pass = pass_.number;
  if (old != directories_.end() && !old->second.name.empty() &&
      old->second.location != entry.location) {
    unused_locations_[old->second.location] = {.sweep_count = sweep_count_,
                                               .saving_pass = old->second.saving_pass};
  }
  if (reserve_entries()) directories_[directory] = std::move(entry);
  co_return {};
}

bool PrecopyTable::is_obsolete(const EntryMap::value_type& item,
                               const SweepPrecopies& request) const {
  if (environment_.peek_inode(item.first.first).is_deleted && request.has_copied_all_files())
    return true;
  if (sweep_count_ - item.second.sweep_count < kMaxMissedPassCount &&
      !request.job.pass.follows_command) {
    return false;
  }
  return !may_await_successor(item, request);
}

/// Returns whether the pass has failed to save a file that may have replaced the precopy's.
bool PrecopyTable::may_await_successor(const EntryMap::value_type& item,
                                       const SweepPrecopies& request) const {
  if (request.has_copied_all_files() || is_bug_planted("precopy_goes_before_successor"))
    return false;
  const auto& [file, name_hash] = item.first;
  const InodeHint inode = environment_.peek_inode(file);
  // A file that has moved may be among those that have failed.
  if (!inode.is_deleted && (request.has_error || !inode.version)) return true;
  return request.failed_paths.may_contain_key(make_path_key(
      locations_.at(*item.second.location).directory_hash, name_hash, request.job.pass.number));
}

void PrecopyTable::sweep_directories(const PassOptions& pass) {
  absl::erase_if(directories_, [&](const auto& item) {
    const auto& [directory, entry] = item;
    if (entry.sweep_count == sweep_count_) return false;
    const InodeHint inode = environment_.peek_inode(directory);
    if (!inode.is_deleted && !pass.follows_command &&
        sweep_count_ - entry.sweep_count <= kMaxMissedPassCount) {
      return false;
    }
    if (!entry.name.empty()) {
      unused_locations_[entry.location] = {
          entry.sweep_count, inode.is_deleted,
          inode.is_deleted ? std::nullopt : std::optional(directory), last_swept_pass_,
          inode.is_deleted ? 0 : entry.saving_pass};
    }
    return true;
  });
}

/// A location stays in the list until other nodes have removed their entries from it.
Task<> PrecopyTable::remove_unused_locations(const Attempt& attempt,
                                             const SweepPrecopies& request) {
  std::vector<std::pair<std::string, UnusedLocation>> locations(unused_locations_.begin(),
                                                                unused_locations_.end());
  for (auto& item : locations) {
    const Credit lock = co_await removal_mutex_.acquire(1);
    const std::string& path = item.first;
    if (!unused_locations_.contains(path)) continue;
    if (const std::optional<FileId> directory = item.second.directory) {
      const auto attributes = co_await environment_.file_system.get_attributes(*directory);
      item.second.is_deleted =
          attributes ? !attributes->is_linked : attributes.get_code() == ESTALE;
      if (!item.second.is_deleted) {
        // A node that walks the directory now takes the location over.
        const QueryLocationUse query{request.job.transfer.precopy_directory, *directory, path};
        const Result<bool> is_used = co_await is_used_by_any_node(environment_, query);
        if (is_used && *is_used) unused_locations_.erase(path);
        if (!is_used || *is_used) continue;
      }
    }
    // A directory that a commit includes keeps its name, even if it is empty.
    if (is_needed_by_commit(item.second.saving_pass)) continue;
    // By now, what remains is that of a node that has died.
    const bool removes_entries = item.second.is_deleted && request.has_copied_all_files() &&
                                 item.second.pass <= pass_.first_committed_pass &&
                                 sweep_count_ - item.second.sweep_count > kMaxMissedPassCount + 1;
    const Status status = co_await attempt.call_archive([&](Archive& archive) {
      return removes_entries ? remove_tree(archive, path, EntryType::kDirectory)
                             : ignore_error(remove_empty_directory(archive, path), ENOENT);
    });
    if (status || is_bug_planted("precopy_removes_directory_once")) unused_locations_.erase(path);
  }
}

Task<> PrecopyTable::record_retained_precopies(const Attempt& attempt) {
  std::string lines;
  for (RetainedPrecopy& precopy : retained_) {
    if (precopy.record.id == 0 || std::exchange(precopy.is_recorded, true)) continue;
    RetentionRecord record = precopy.record;
    // It only awaits the confirmation, so a commit that follows the removal makes it obsolete.
    if (!is_needed_by_commit(record.saving_pass)) record.saving_pass = precopy.replacing_pass - 1;
    lines += format_record(record);
  }
  if (lines.empty()) co_return;
  if (co_await retention_journal_.append_lines(attempt, environment_.executor, std::move(lines)))
    co_return;
  for (RetainedPrecopy& precopy : retained_) precopy.is_recorded = false;
}

void PrecopyTable::retain_precopy(const EntryMap::value_type& item, const Job& job) {
  const Entry& entry = item.second;
  const std::string name = make_hidden_name(job.transfer.precopy_directory, entry.precopy.id);
  retained_.push_back({.record = {entry.precopy.id, entry.saving_pass},
                       .path = join_path(*entry.location, name),
                       .copy_pass = entry.copy_pass,
                       .replacing_pass = job.pass.number,
                       .store_directory = locations_.at(*entry.location).store_directory,
                       .name_hash = item.first.second});
}

void PrecopyTable::retire_obsolete_entries(const SweepPrecopies& request) {
  absl::erase_if(entries_, [&](const auto& item) {
    const Entry& entry = item.second;
    if (entry.sweep_count == sweep_count_) return false;
    if (!is_obsolete(item, request)) {
      locations_.at(*entry.location).sweep_count = sweep_count_;
      return false;
    }
    retain_precopy(item, request.job);
    return true;
  });
}

Task<Result<bool>> PrecopyTable::retire_missing_entries(RetireMissingPrecopies request) {
  const Job& job = request.sweep.job;
  // A later pass may be about to use an entry.
  if (job.pass.number != pass_.number) co_return Error{ECANCELED};
  const auto is_missing = [&](uint64_t saving_pass, uint64_t copy_pass) {
    return std::max(saving_pass, copy_pass) < request.first_pass;
  };
  bool has_kept_entry = false;
  absl::erase_if(entries_, [&](const auto& item) {
    if (!is_missing(item.second.saving_pass, item.second.copy_pass) ||
        may_await_successor(item, request.sweep))
      return false;
    if (request.keeps_existing_files && !environment_.peek_inode(item.first.first).is_deleted) {
      has_kept_entry = true;
      return false;
    }
    retain_precopy(item, job);
    return true;
  });
  std::string lines;
  for (const RetainedPrecopy& precopy : retained_) {
    if (precopy.record.id != 0 && is_missing(precopy.record.saving_pass, precopy.copy_pass))
      lines += format_record(RetentionRecord{precopy.record.id, request.first_pass - 1});
  }
  if (lines.empty()) co_return has_kept_entry;
  const Attempt attempt(environment_, job, Lineage(1));
  CO_RETURN_IF_ERROR(
      co_await retention_journal_.append_lines(attempt, environment_.executor, std::move(lines)));
  co_return has_kept_entry;
}

/// Returns whether `precopy` belongs to the last confirmed pass, or to one that may still become
/// so.
bool PrecopyTable::is_needed_by_recovery(const RetainedPrecopy& precopy,
                                         const SweepPrecopies& request) {
  const PassOptions& pass = request.job.pass;
  // The final stage-out needs the space, and publishes the files in any order.
  if (!request.job.transfer.has_committed_precopies ||
      (pass.follows_command && request.lacks_space))
    return false;
  if (precopy.replacing_pass > pass.number) return true;
  return precopy.replacing_pass > pass.confirmed_pass && precopy.copy_pass <= pass.completed_pass;
}

/// Returns the paths of the retained precopies of deleted files whose names no file has now.
Task<std::set<std::string>> PrecopyTable::list_precopies_of_free_names() {
  std::map<FileId, std::vector<RetainedPrecopy>> directories;
  for (const RetainedPrecopy& precopy : retained_) {
    if (precopy.record.id != 0 && !is_needed_by_commit(precopy.record.saving_pass))
      directories[precopy.store_directory].push_back(precopy);
  }
  std::set<std::string> paths;
  for (const auto& [directory, precopies] : directories) {
    const auto name_hashes = co_await list_name_hashes(environment_.file_system, directory);
    for (const RetainedPrecopy& precopy : precopies) {
      if (name_hashes && !name_hashes->contains(precopy.name_hash)) paths.insert(precopy.path);
    }
  }
  co_return paths;
}

Task<> PrecopyTable::unlink_retained_precopies(const Attempt& attempt,
                                               const SweepPrecopies& request) {
  std::set<std::string> deleted_paths;
  if (request.lacks_space && request.job.transfer.has_committed_precopies)
    deleted_paths = co_await list_precopies_of_free_names();
  std::vector<std::string> paths;
  std::erase_if(retained_, [&](const RetainedPrecopy& precopy) {
    if (is_needed_by_commit(precopy.record.saving_pass) ||
        (is_needed_by_recovery(precopy, request) && !deleted_paths.contains(precopy.path))) {
      return false;
    }
    paths.push_back(precopy.path);
    return true;
  });
  std::ignore = reserve_entries();
  co_await record_retained_precopies(attempt);
  // What a failure leaves is removed by the final stage-out.
  for (const std::string& path : paths) {
    std::ignore =
        co_await attempt.call_archive([&](Archive& archive) { return archive.unlink_file(path); });
  }
}

Task<> PrecopyTable::sweep_entries(SweepPrecopies request) {
  if (request.job.pass.number < last_swept_pass_) co_return;
  if (std::exchange(last_swept_pass_, request.job.pass.number) != request.job.pass.number) {
    retire_obsolete_entries(request);
    sweep_directories(request.job.pass);
    std::erase_if(cloned_files_,
                  [this](FileId file) { return environment_.peek_inode(file).is_deleted; });
    std::erase_if(locations_, [this](const auto& item) {
      return sweep_count_ - item.second.sweep_count > kMaxMissedPassCount;
    });
    ++sweep_count_;
  }
  const Attempt attempt(environment_, request.job, Lineage(1));
  co_await unlink_retained_precopies(attempt, request);
  if (std::exchange(is_removing_locations_, true)) co_return;
  co_await remove_unused_locations(attempt, request);
  is_removing_locations_ = false;
}

PrecopyTables::PrecopyTables(const StagingEnvironment& environment) : environment_(environment) {
  environment.endpoint.handle_calls<QueryLocationUse>([this](CallContext&, QueryLocationUse query) {
    return serve_location_query(tables_, std::move(query));
  });
  environment.endpoint.handle_calls<RetireMissingPrecopies>(
      [this](CallContext&, RetireMissingPrecopies request) {
        PrecopyTable& table = get_table(request.sweep.job);
        return table.retire_missing_entries(std::move(request));
      });
  environment.endpoint.handle_messages<SweepPrecopies>([this](NodeId, SweepPrecopies request) {
    PrecopyTable& table = get_table(request.job);
    environment_.executor.spawn(table.sweep_entries(std::move(request)));
  });
}

PrecopyTable& PrecopyTables::get_table(const Job& job) {
  PrecopyTable& table =
      tables_.try_emplace(job.transfer.precopy_directory, environment_).first->second;
  if (job.mode == JobMode::kPrecopy) table.begin_pass(job.pass);
  return table;
}

void PrecopyTables::sweep_all_nodes(const Job& job, const Totals& totals) {
  if (totals.unlisted_directory_count != 0) return;
  const SweepPrecopies request = make_sweep(job, totals);
  for (const NodeId node : get_participants(environment_))
    environment_.endpoint.send(node, request);
}

Task<bool> PrecopyTables::retire_on_all_nodes(const Job& job, const Totals& totals,
                                              uint64_t first_pass, bool keeps_existing_files) {
  constexpr Duration kTimeout = 5s;
  if (totals.unlisted_directory_count != 0) co_return false;
  const RetireMissingPrecopies request{make_sweep(job, totals), first_pass, keeps_existing_files};
  bool has_kept_entry = false;
  const std::vector<NodeId> nodes = get_participants(environment_);
  const CallOptions options{.deadline = environment_.executor.get_time() + kTimeout};
  std::ignore =
      co_await run_concurrently(nodes.size(), nodes.size(), [&](size_t index) -> Task<Status> {
        const Result<bool> reply =
            co_await environment_.endpoint.call(nodes[index], request, options);
        has_kept_entry |= reply && *reply;
        co_return {};
      });
  co_return has_kept_entry;
}

}  // namespace mayfly::staging
