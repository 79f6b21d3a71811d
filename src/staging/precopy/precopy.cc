#include "staging/precopy/precopy.h"

#include <sys/stat.h>

#include "base/planted_bug.h"
#include "staging/archive/archive_directories.h"
#include "staging/archive/archive_files.h"
#include "staging/archive/archive_writer.h"
#include "staging/archive/equivalent_names.h"
#include "staging/archive/temporary_name.h"
#include "staging/checkpoint/checkpoint_scan.h"
#include "staging/checkpoint/held_files.h"
#include "staging/checkpoint/input_comparison.h"
#include "staging/precopy/evicted_precopies.h"
#include "staging/precopy/hidden_names.h"
#include "staging/precopy/restored_files.h"
#include "staging/transfer/store_directory.h"

namespace mayfly::staging {
namespace {

/// Returns how long a file is not copied again after its precopy number `copy_count`. It grows, so
/// that a file that is rewritten in place is not copied in every pass.
Duration get_copy_delay(uint32_t copy_count) { return 1s * (1 << (2 * std::min(copy_count, 2U))); }

/// A file's precopy with unclosed writes, or an unconfirmed close, has an entry beside that
/// of its last closed version.
std::string get_open_entry_name(const std::string& name) { return name + '/'; }

/// The `Precopy::store_version` of a placeholder. See `PrecopyRecord::is_placeholder`.
constexpr uint64_t kPlaceholderVersion = UINT64_MAX - 1;

bool has_interrupted_writer(const Attributes& source) {
  return source.has_lost_writer || source.interruption != WriteInterruption::kNone;
}

/// Returns whether the program may have closed `source`, whose writes count as unclosed.
bool may_be_closed(const Attributes& source) {
  return has_interrupted_writer(source) || source.closed_size == kUnconfirmedClosedSize;
}

/// Returns a `Precopy::store_version` for `contents` of `source` that no inode has.
uint64_t get_open_version(const ContentVersion& contents, const Attributes& source) {
  return hash_name(encode(contents).bytes, may_be_closed(source) ? 1 : 0) | (uint64_t{1} << 63);
}

class PrecopyDirectory final : public StoreDirectory {
 public:
  PrecopyDirectory(PrecopyTable& table, FileSystem& file_system, const Attempt& attempt,
                   const DirectoryWork& work)
      : StoreDirectory(file_system, attempt, work), table_(table) {}

  PrecopyLocation get_precopy_location() const override { return location_; }

  Task<Status> create_destination() override {
    const Job& job = get_attempt().get_job();
    const bool is_root = get_work().path.empty();
    const std::string parent =
        is_root ? get_parent_path(job.transfer.precopy_directory) : get_work().parent_location.path;
    const std::string name = is_root ? strip_directory(job.transfer.archive_directory, parent)
                                     : get_last_component(get_work().path);
    location_ = {join_path(parent, name), get_work().parent_location.is_hidden};
    if (!location_.is_hidden) {
      // Only ARCHIVE_DIR itself may be a symlink.
      CO_ASSIGN_OR_RETURN(const bool is_usable,
                          co_await is_writable_directory(location_.path + (is_root ? "/." : "")));
      location_.is_hidden = !is_usable;
    }
    if (location_.is_hidden) location_.path = join_path(parent, get_hidden_name());
    const DirectoryRecord record{location_.path, location_.is_hidden ? name : "",
                                 get_attributes().mode, job.pass.number,
                                 get_store_directory().value};
    if (table_.mark_directory_found(get_store_directory(), record.location, record.name)) {
      // Another node's sweep may have removed it while it was empty.
      if (location_.is_hidden && job.pass.follows_failure)
        co_return co_await create_hidden_directory(parent);
      co_return {};
    }
    co_await table_.keep_location(location_.path);
    if (location_.is_hidden) CO_RETURN_IF_ERROR(co_await create_hidden_directory(parent));
    co_return co_await table_.add_directory(get_attempt(), get_store_directory(), record);
  }

  /// Probes for the final stage-out, which needs no space in the archive for a saved directory.
  Task<Status> claim_name(const std::string& name) override {
    if (is_plain_name(name) || std::exchange(has_probed_, true) ||
        table_.find_name_folding(get_store_directory()).has_value()) {
      co_return {};
    }
    const std::string scratch_directory = join_path(
        location_.path, make_hidden_name(get_attempt().get_job().transfer.precopy_directory,
                                         get_attempt().get_id().value));
    const Result<bool> folds_names = co_await get_attempt().call_archive(
        [&](Archive& archive) { return probe_name_folding(archive, scratch_directory); });
    if (folds_names) table_.record_name_folding(get_store_directory(), *folds_names);
    co_return {};
  }

 private:
  Task<Result<bool>> is_writable_directory(std::string path) {
    CO_ASSIGN_OR_RETURN(const std::optional<ArchiveAttributes> entry,
                        co_await get_attempt().call_archive(
                            [&](Archive& archive) { return find_entry(archive, path); }));
    co_return entry && entry->type == EntryType::kDirectory &&
        (entry->preserved.mode & S_IRWXU) == S_IRWXU;
  }

  Task<Status> create_hidden_directory(const std::string& parent) {
    const uint32_t mode = get_attributes().mode | (get_work().path.empty() ? S_IRWXU : 0);
    CO_RETURN_IF_ERROR(co_await get_attempt().confirm_lease());
    CO_RETURN_IF_ERROR(co_await get_attempt().call_archive([&](Archive& archive) -> Status {
      RETURN_IF_ERROR(ignore_error(create_directory(archive, location_.path, mode), EEXIST));
      return archive.sync_directory(parent, {});
    }));
    if (co_await get_attempt().confirm_lease()) co_return {};
    // The node may have been paused until after the final stage-out, which removed the job's file.
    co_return co_await get_attempt().call_archive([&](Archive& archive) -> Status {
      const std::string& directory = get_attempt().get_job().transfer.precopy_directory;
      ASSIGN_OR_RETURN(const auto job_file,
                       find_entry(archive, join_path(directory, kJobFileName)));
      if (!job_file) RETURN_IF_ERROR(remove_empty_directory(archive, location_.path));
      return Error{ECANCELED};
    });
  }

  PrecopyTable& table_;
  PrecopyLocation location_;
  bool has_probed_ = false;
};

class Precopier final : public Copier {
 public:
  Precopier(WorkerContext& context, Attempt& attempt, FileSystem& file_system)
      : context_(context),
        environment_(context.environment),
        published_copies_(context.published_copies),
        attempt_(attempt),
        job_(attempt.get_job()),
        table_(context.precopies.get_table(job_)),
        file_system_(file_system),
        writer_(context, attempt, file_system) {}

  std::unique_ptr<DirectoryCopier> create_directory_copier(const DirectoryWork& work) override {
    return std::make_unique<PrecopyDirectory>(table_, file_system_, attempt_, work);
  }

  bool may_need_copy(const BatchWork& batch, const ListedEntry& entry) override {
    const FileId file{entry.inode};
    if (job_.mode == JobMode::kBacklog) {
      const std::optional<uint64_t> version = environment_.peek_inode(file).version;
      return !version || table_.find_current({.id = file, .version = *version}, entry.name).empty();
    }
    const PrecopyTable::Entry* state = table_.mark_found(file, batch, entry.name);
    if (state != nullptr &&
        state->precopy.is_current(environment_.peek_inode(file).version, batch.directory_path)) {
      return false;
    }
    table_.mark_found(file, batch, get_open_entry_name(entry.name));
    if (state == nullptr || !state->precopy.is_valid_in_directory(batch.directory_path))
      return true;
    const bool may_wait = (!job_.pass.must_copy_all_files && !job_.pass.confirms_added_files) ||
                          is_bug_planted("checkpoint_skips_results");
    return !may_wait || environment_.executor.get_time() >= state->next_copy_time;
  }

  Task<Result<FileRecord>> copy_file(const BatchWork& batch, const ListedEntry& entry) override {
    const FileRecord skipped{.method = CopyMethod::kSkipped};
    const FileId file{entry.inode};
    const Result<Attributes> source = co_await writer_.get_stable_attributes(
        file, job_.transfer.allows_unclosed(join_path(batch.directory_path, entry.name)));
    if (source.get_code() == ENOENT) co_return co_await skip_removed_file(batch, entry.name);
    if (source.get_code() == kFileNotClosed && job_.pass.must_copy_all_files) {
      co_return co_await copy_open_file(batch, entry);
    }
    if (source.get_code() == kFileNotClosed && job_.mode != JobMode::kBacklog) {
      // Only a file that has been closed or synced before holds a result that is not saved.
      const Result<Attributes> attributes = co_await file_system_.get_attributes(file);
      if (attributes && attributes->sync_count == 0) co_return skipped;
    }
    CO_RETURN_IF_ERROR(source);
    const std::string path = attempt_.get_archive_path(join_path(batch.directory_path, entry.name));
    CO_ASSIGN_OR_RETURN(const bool is_unchanged,
                        co_await is_unchanged_result(environment_, job_.transfer, path, *source));
    if (is_unchanged) co_return skipped;
    const auto published = published_copies_.find_copy(*source, path, job_.transfer);
    if (published && (!job_.transfer.has_committed_precopies || job_.mode == JobMode::kBacklog))
      co_return skipped;
    if (co_await is_outdated_input(*source, path)) co_return skipped;
    if (job_.mode == JobMode::kBacklog) co_return FileRecord{.size = source->size};
    const std::string& location = batch.precopy_location;
    const PrecopyTable::Entry* found = table_.mark_found(file, batch, entry.name);
    if (found != nullptr && found->precopy.is_current(source->version, batch.directory_path))
      co_return skipped;
    std::optional<PrecopyTable::Entry> old;
    if (found != nullptr) {
      old = *found;
    } else if (source->link_count == 1) {
      old = table_.find_renamed(file, location);
    }
    if (!published || get_parent_path(path) != location)
      co_return co_await update_precopy(*source, batch, entry.name, old);
    // A restart learns the results of a commit from the journal. This record needs no precopy.
    const uint64_t id = make_precopy_id(file, environment_.executor.get_random());
    updates_.push_back({*source,
                        entry.name,
                        *published,
                        {{id, *published, batch.directory_path}},
                        old ? old->precopy.id : 0});
    co_return skipped;
  }

  /// An outdated precopy stays until the journal has its successor.
  Task<Status> finish_batch(const BatchWork& batch) override {
    if (updates_.empty()) co_return {};
    const std::string& location = batch.precopy_location;
    std::vector<PrecopyRecord> records;
    records.reserve(updates_.size());
    for (const Update& update : updates_) {
      records.push_back({location, update.entry.precopy.id, update.name, job_.pass.number,
                         update.copy.attributes, update.copy.checksum, update.copy.sha256,
                         std::nullopt, update.source.has_unclosed_writes,
                         update.source.interruption == WriteInterruption::kUnknown ||
                             (update.uses_open_entry && may_be_closed(update.source)),
                         /*keeps_replaced_file=*/false,
                         update.source.interruption == WriteInterruption::kSuperseded &&
                             !update.uses_open_entry});
      records.back().is_first_version =
          job_.transfer.has_committed_precopies && !table_.has_entry(update.source.id, update.name);
      records.back().depends_on_commit =
          update.uses_open_entry &&
          !job_.transfer.allows_unclosed(join_path(batch.directory_path, update.name));
      records.back().is_placeholder = update.copy.store_version == kPlaceholderVersion;
      if (job_.transfer.has_committed_precopies) records.back().store_file = update.source.id.value;
    }
    co_await mark_kept_results(batch, records);
    CO_RETURN_IF_ERROR(co_await attempt_.call_archive([&](Archive& archive) {
      add_replaced_files(archive, batch, records);
      return archive.sync_directory(location, {});
    }));
    CO_RETURN_IF_ERROR(co_await table_.add_records(attempt_, std::move(records)));
    for (Update& update : std::exchange(updates_, {})) {
      const uint64_t old_id = update.old_id;
      update.entry.lease = attempt_.get_lease();
      const bool is_new_copy = update.entry.precopy.id != old_id;
      if (is_new_copy) update.entry.copy_pass = job_.pass.number;
      const uint64_t old_copy_pass = table_.put_entry(
          update.source.id, batch, update.get_entry_name(), std::move(update.entry), old_id);
      if (!is_new_copy || old_id == 0) continue;
      // A restart publishes the successor only together with the files that preceded it.
      if (job_.transfer.has_committed_precopies) {
        table_.unlink_after_pass(get_path(location, old_id), old_copy_pass, job_.pass.number);
      } else {
        co_await unlink_precopy(location, old_id);
      }
    }
    co_return {};
  }

  Task<> abandon_batch(const BatchWork& batch) override {
    for (const Update& update : updates_) {
      const uint64_t id = update.entry.precopy.id;
      if (id != update.old_id) co_await unlink_precopy(batch.precopy_location, id);
    }
  }

  Task<Result<FileChecksum>> copy_chunks(const ChunkWork& work) override {
    return writer_.copy_chunks(work);
  }

 private:
  /// A new precopy, or a new name for one, that the journal lacks.
  struct Update {
    Attributes source;
    std::string name;
    VerifiedCopy copy;
    PrecopyTable::Entry entry;
    uint64_t old_id = 0;
    bool uses_open_entry = false;

    std::string get_entry_name() const {
      return uses_open_entry ? get_open_entry_name(name) : name;
    }
  };

  std::string get_path(const std::string& location, uint64_t id) const {
    return join_path(location, make_hidden_name(job_.transfer.precopy_directory, id));
  }

  /// The final stage-out reports such a file.
  Task<bool> is_outdated_input(const Attributes& source, std::string path,
                               std::optional<uint64_t> checksum = std::nullopt) {
    const Result<bool> must_keep =
        co_await must_keep_result(context_, attempt_, std::move(path), source, checksum);
    co_return must_keep.get_code() == EEXIST;
  }

  /// `records` are those of `updates_`.
  Task<> mark_kept_results(const BatchWork& batch, std::vector<PrecopyRecord>& records) {
    for (size_t index = 0; index < records.size(); ++index) {
      const Update& update = updates_[index];
      const std::string path =
          attempt_.get_archive_path(join_path(batch.directory_path, update.name));
      const Result<bool> must_keep =
          co_await must_keep_result(context_, attempt_, path, update.source, update.copy.checksum);
      records[index].keeps_replaced_file = !must_keep || *must_keep;
      if (must_keep.get_code() != kFileNotClosed) continue;
      records[index].is_unconfirmed = true;
      records[index].has_superseded_death = false;
    }
  }

  /// After an error, a restart does not replace the file if its ctime changes.
  void add_replaced_files(Archive& archive, const BatchWork& batch,
                          std::vector<PrecopyRecord>& records) const {
    const std::string directory = attempt_.get_archive_path(batch.directory_path);
    const bool is_directory_missing = directory != batch.precopy_location &&
                                      archive.get_attributes(directory).get_code() == ENOENT;
    for (PrecopyRecord& record : records) {
      const Result<ArchiveAttributes> existing =
          is_directory_missing ? Error{ENOENT}
                               : archive.get_attributes(join_path(directory, record.name));
      record.was_name_free = existing.get_code() == ENOENT;
      if (existing) record.replaced_file = get_identity(*existing);
    }
  }

  /// A checkpoint also relies on a result that has been reopened or appended to since its close, or
  /// whose close is unconfirmed. The contents of an unreleased handle are saved too, but never
  /// published. Fails with kFileNotClosed if unsynced writes have destroyed the closed contents.
  Task<Result<FileRecord>> copy_open_file(const BatchWork& batch, const ListedEntry& entry) {
    const FileRecord skipped{.method = CopyMethod::kSkipped};
    Result<Attributes> source = co_await file_system_.collect_attributes({entry.inode});
    if (source ? !source->is_linked : source.get_code() == ESTALE) {
      co_return co_await skip_removed_file(batch, entry.name);
    }
    CO_RETURN_IF_ERROR(source);
    if (source->sync_count == 0) {
      if (source->size != 0)
        CO_RETURN_IF_ERROR(co_await save_unsynced_writes(batch, entry, *source, false));
      co_return skipped;
    }
    if (source->is_damaged) co_return Error{kFileNotClosed};
    if (source->interruption == WriteInterruption::kUnknown && source->size == 0) {
      co_return Error{kFileNotClosed, "the file's writer died before its first write"};
    }
    if (!source->has_closed_prefix() || has_interrupted_writer(*source)) {
      const Result<FileRecord> record = co_await copy_contents(batch, entry, *source, false);
      if (record.get_code() == kFileNotClosed && source->has_unclosed_writes)
        CO_RETURN_IF_ERROR(co_await save_unsynced_writes(batch, entry, *source, true));
      co_return record;
    }
    Attributes closed = *source;
    closed.size = source->closed_size;
    closed.has_unclosed_writes = false;
    CO_ASSIGN_OR_RETURN(FileRecord record, co_await copy_contents(batch, entry, closed, true));
    if (!source->has_unsynced_writes) {
      const Result<FileRecord> synced = co_await copy_contents(batch, entry, *source, false);
      if (synced) co_return record;
      CO_RETURN_IF_ERROR(ignore_error(synced.get_error(), kFileNotClosed));
    }
    CO_RETURN_IF_ERROR(co_await save_unsynced_writes(
        batch, entry, *source, !source->has_unsynced_writes, record.method == CopyMethod::kCopied));
    co_return record;
  }

  /// As `check_contents`. With `is_prefix`, unclosed appends may follow the contents.
  Task<Status> check_source(ContentVersion expected, bool is_prefix) {
    if (!is_prefix) co_return co_await check_contents(file_system_, expected);
    const Result<Attributes> current = co_await file_system_.collect_attributes(expected.file);
    if (current.get_code() != ESTALE) CO_RETURN_IF_ERROR(current);
    if (current && !current->has_dead_writer() &&
        expected == ContentVersion{current->id, current->sync_count, current->truncate_count,
                                   current->closed_size}) {
      co_return {};
    }
    co_return Error{kFileNotClosed, "the file changed during the copy"};
  }

  Task<Result<FileRecord>> copy_contents(const BatchWork& batch, const ListedEntry& entry,
                                         Attributes source, bool is_prefix) {
    const ContentVersion contents{source.id, source.sync_count, source.truncate_count, source.size};
    CO_RETURN_IF_ERROR(co_await check_source(contents, is_prefix));
    const bool uses_open_entry = source.has_unclosed_writes || has_interrupted_writer(source);
    const PrecopyTable::Entry* old = table_.mark_found(
        source.id, batch, uses_open_entry ? get_open_entry_name(entry.name) : entry.name);
    if (old != nullptr && old->precopy.store_version == get_open_version(contents, source))
      co_return FileRecord{.method = CopyMethod::kSkipped};
    const uint64_t old_id = old != nullptr ? old->precopy.id : 0;
    CO_RETURN_IF_ERROR(table_.reserve_entries());
    const uint64_t id = make_precopy_id(source.id, environment_.executor.get_random());
    const std::string path = get_path(batch.precopy_location, id);
    source.version = UINT64_MAX;  // Only `contents` tell whether the file has changed.
    Result<VerifiedCopy> copy = co_await writer_.write_copy(source, path);
    if (const Status status = co_await check_source(contents, is_prefix); !status) {
      copy = status.get_error();
    }
    if (!copy) co_await unlink_precopy(batch.precopy_location, id);
    CO_RETURN_IF_ERROR(copy);
    copy->store_version = get_open_version(contents, source);
    updates_.push_back(
        {source, entry.name, *copy, {{id, *copy, batch.directory_path}}, old_id, uses_open_entry});
    co_return copy->make_record(CopyMethod::kCopied);
  }

  /// A resumed job knows only of the results that have a precopy. Since no version identifies these
  /// contents, they are saved once after each closed version. Unless `needs_contents` is set or an
  /// earlier precopy has open contents, that is a placeholder, which delays no commit.
  Task<Status> save_unsynced_writes(const BatchWork& batch, const ListedEntry& entry,
                                    Attributes source, bool needs_contents,
                                    bool has_new_closed_version = false) {
    const PrecopyTable::Entry* closed = table_.mark_found(source.id, batch, entry.name);
    const uint64_t closed_pass = closed != nullptr ? closed->copy_pass : 0;
    const PrecopyTable::Entry* old =
        table_.mark_found(source.id, batch, get_open_entry_name(entry.name));
    const bool had_contents = old != nullptr && old->precopy.store_version != kPlaceholderVersion;
    if (old != nullptr && old->copy_pass >= closed_pass && !has_new_closed_version &&
        (had_contents || !needs_contents))
      co_return {};
    const uint64_t old_id = old != nullptr ? old->precopy.id : 0;
    const bool is_placeholder = !needs_contents && !had_contents;
    if (is_placeholder && !job_.transfer.has_committed_precopies) co_return {};
    if (is_placeholder) source.size = 0;
    source.has_unclosed_writes = true;
    CO_RETURN_IF_ERROR(table_.reserve_entries());
    const uint64_t id = make_precopy_id(source.id, environment_.executor.get_random());
    source.version = UINT64_MAX;
    Result<VerifiedCopy> copy =
        co_await writer_.write_copy(source, get_path(batch.precopy_location, id));
    if (!copy) {
      co_await unlink_precopy(batch.precopy_location, id);
      co_return ignore_error(copy.get_error(), ESTALE);
    }
    if (is_placeholder) copy->store_version = kPlaceholderVersion;
    updates_.push_back(
        {source, entry.name, *copy, {{id, *copy, batch.directory_path}}, old_id, true});
    co_return {};
  }

  Task<Result<FileRecord>> update_precopy(const Attributes& source, const BatchWork& batch,
                                          const std::string& name,
                                          std::optional<PrecopyTable::Entry> old) {
    const std::string& location = batch.precopy_location;
    const uint64_t old_id = old ? old->precopy.id : 0;
    if (old && old->precopy.is_current(source.version, batch.directory_path)) {
      CO_ASSIGN_OR_RETURN(const std::optional<VerifiedCopy> copy,
                          co_await attempt_.call_archive([&](Archive& archive) {
                            return old->precopy.load_copy(archive, get_path(location, old_id));
                          }));
      if (copy) {
        updates_.push_back({source, name, *copy, *old, old_id});
        co_return copy->make_record(CopyMethod::kSkipped);
      }
    }
    if (!old) CO_RETURN_IF_ERROR(table_.reserve_entries());
    const uint64_t id = make_precopy_id(source.id, environment_.executor.get_random());
    const auto write = table_.needs_clone(source.id) ? &Precopier::write_precopy_from_clone
                                                     : &Precopier::write_precopy;
    const Result<VerifiedCopy> copy =
        co_await (this->*write)(source, batch, name, get_path(location, id));
    if (copy.get_code() == kFileNotClosed && source.type == FileType::kRegular) {
      table_.require_clone(source.id);
    }
    if (!copy) co_await unlink_precopy(location, id);
    if (copy.get_code() == ENOENT || copy.get_code() == ESTALE) {
      // The file was deleted, unless the error concerns the location.
      if ((co_await writer_.get_stable_attributes(source.id)).get_code() == ENOENT) {
        co_return co_await skip_removed_file(batch, name);
      }
    }
    CO_RETURN_IF_ERROR(copy);
    const std::string path = attempt_.get_archive_path(join_path(batch.directory_path, name));
    if (co_await is_outdated_input(source, path, copy->checksum)) {
      co_await unlink_precopy(location, id);
      co_return FileRecord{.method = CopyMethod::kSkipped};
    }
    const uint32_t copy_count = old ? old->copy_count : 0;
    const PrecopyTable::Entry entry{{id, *copy, batch.directory_path},
                                    environment_.executor.get_time() + get_copy_delay(copy_count),
                                    copy_count + 1};
    updates_.push_back({source, name, *copy, entry, old_id});
    co_return copy->make_record(CopyMethod::kCopied);
  }

  Task<Result<bool>> has_entry(const BatchWork& batch, const std::string& name) {
    const Result<Attributes> entry =
        co_await call_store("lookup", file_system_.look_up(batch.store_directory, name));
    if (entry.get_code() != ENOENT && entry.get_code() != ESTALE) CO_RETURN_IF_ERROR(entry);
    co_return entry.is_ok();
  }

  /// Returns the outcome for a listed file that has lost its last name. If another file has `name`
  /// now, that path is not saved: it fails, which keeps its earlier precopy.
  Task<Result<FileRecord>> skip_removed_file(const BatchWork& batch, const std::string& name) {
    CO_ASSIGN_OR_RETURN(const bool is_replaced, co_await has_entry(batch, name));
    if (is_replaced) co_return Error{kFileNotClosed, "the file was replaced before its copy"};
    co_return FileRecord{.method = CopyMethod::kSkipped};
  }

  /// Keeps `source` open, so a path that is replaced more often than a copy takes is still saved.
  Task<Result<VerifiedCopy>> write_precopy(const Attributes& source, const BatchWork& batch,
                                           const std::string& name, std::string path) {
    const auto write_and_check = [&](const OpenedFile&) -> Task<Result<VerifiedCopy>> {
      CO_ASSIGN_OR_RETURN(VerifiedCopy copy,
                          co_await writer_.write_copy(source, path, batch.directory_path));
      Status status = co_await writer_.check_unchanged(source);
      if (status.get_code() == ENOENT) {
        CO_ASSIGN_OR_RETURN(const bool is_replaced, co_await has_entry(batch, name));
        const ContentVersion contents{source.id, source.sync_count, source.truncate_count,
                                      source.size};
        if (is_replaced) status = co_await check_contents(file_system_, contents);
      }
      CO_RETURN_IF_ERROR(status);
      CO_RETURN_IF_ERROR(co_await attempt_.call_archive(
          [&](Archive& archive) { return copy.update_ctime(archive, path); }));
      co_return copy;
    };
    if (source.type != FileType::kRegular) co_return co_await write_and_check({});
    co_return co_await use_store_file(file_system_, file_system_.open_file(source.id, {}),
                                      write_and_check);
  }

  /// As `write_precopy`, for a file that is modified more often than a copy takes.
  Task<Result<VerifiedCopy>> write_precopy_from_clone(const Attributes& source,
                                                      const BatchWork& batch,
                                                      const std::string& name, std::string path) {
    // The clones of all nodes together leave the program at least as much space as they take.
    const Result<FileSystemUsage> usage = co_await file_system_.get_usage();
    const uint64_t node_count = environment_.membership.get_view().get_member_count();
    uint64_t& cloned_bytes = context_.cloned_result_bytes;
    if (!usage || cloned_bytes + source.size > usage->available_bytes / (2 * node_count)) {
      co_return co_await write_precopy(source, batch, name, path);
    }
    cloned_bytes += source.size;
    const SnapshotEntry entry{
        .contents = {source.id, source.sync_count, source.truncate_count, source.size}};
    const Snapshot files{{name, entry}};
    HeldFiles held_files(context_, attempt_);
    const auto clone_and_write = [&]() -> Task<Result<VerifiedCopy>> {
      // `write_precopy` finds out why a file cannot be opened.
      if (co_await held_files.hold_files(files))
        CO_RETURN_IF_ERROR(
            co_await held_files.clone_files(files, environment_.endpoint.get_self()));
      const std::optional<FileId> clone = held_files.find_clone(name, entry);
      if (!clone) co_return co_await write_precopy(source, batch, name, path);
      Attributes cloned = source;
      cloned.id = *clone;
      cloned.version = UINT64_MAX;
      CO_ASSIGN_OR_RETURN(VerifiedCopy copy, co_await writer_.write_copy(cloned, path));
      copy.store_version = source.version;
      CO_RETURN_IF_ERROR(co_await attempt_.call_archive(
          [&](Archive& archive) { return copy.update_ctime(archive, path); }));
      co_return copy;
    };
    Result<VerifiedCopy> copy = co_await clone_and_write();
    co_await held_files.release_all();
    cloned_bytes -= source.size;
    co_return copy;
  }

  Task<> unlink_precopy(const std::string& location, uint64_t id) {
    const std::string path = get_path(location, id);
    std::ignore =
        co_await attempt_.call_archive([&](Archive& archive) { return archive.unlink_file(path); });
  }

  WorkerContext& context_;
  const StagingEnvironment& environment_;
  const PublishedCopies& published_copies_;
  Attempt& attempt_;
  const Job& job_;
  PrecopyTable& table_;
  FileSystem& file_system_;
  ArchiveWriter writer_;
  std::vector<Update> updates_;
};

}  // namespace

std::unique_ptr<Copier> create_precopier(WorkerContext& context, Attempt& attempt,
                                         FileSystem& file_system) {
  return std::make_unique<Precopier>(context, attempt, file_system);
}

}  // namespace mayfly::staging
