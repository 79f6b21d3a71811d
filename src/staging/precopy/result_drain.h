#pragma once

#include "staging/job/drain_context.h"
#include "staging/precopy/evicted_precopies.h"
#include "staging/precopy/precopy_records.h"
#include "staging/precopy/recreated_results.h"
#include "staging/precopy/removed_publications.h"

namespace mayfly::staging {

/// Precopies the closed files of one stage-out, pass after pass, so that they survive the store and
/// the final stage-out only has to rename them.
class ResultDrain {
 public:
  /// The arguments must outlive the object.
  ResultDrain(DrainContext& context, const Transfer& transfer)
      : context_(context),
        transfer_(transfer),
        evicted_precopies_(context.environment, transfer.precopy_directory) {}

  /// Returns after COMMAND has ended, or when the context is no longer active.
  Task<Status> run_passes();

  enum class SavePurpose : uint8_t {
    kBacklog,
    kUndeclaredCommit,
    kDeclaredCommit,  ///< Renames of results wait, so no pass can miss one.
  };

  /// Succeeds once every file that is closed now can be recovered from the archive. A commit
  /// excludes the precopies of all files that these passes do not find.
  Task<Result<CommittedResults>> save_closed_files(SavePurpose purpose = SavePurpose::kBacklog);

  /// Keeps the precopies that the next `save_closed_files` finds, for a commit of `checkpoint`.
  void begin_commit(const Transfer& checkpoint) { retain_precopies(checkpoint, last_pass_ + 1); }

  /// Keeps the precopies that the passes from `first_pass` on have saved, for `checkpoint`.
  void retain_precopies(const Transfer& checkpoint, uint64_t first_pass) {
    uint64_t& pass = first_committed_passes_[checkpoint.store_path];
    pass = std::min(pass, first_pass);
  }

  /// Notes that `checkpoint` needs only the precopies of its last commit, `manifest`.
  void record_commit(const Transfer& checkpoint, const Manifest& manifest) {
    const uint64_t first_pass = manifest.find_results(transfer_.precopy_directory).first_pass;
    uint64_t& pass = first_committed_passes_[checkpoint.store_path];
    // Before the first commit, a cut may rely on the passes since `begin_commit`.
    if (pass == 0 || first_pass != UINT64_MAX) pass = first_pass;
  }

  const Transfer& get_transfer() const { return transfer_; }
  bool is_ready() const { return recreated_results_.is_ready(); }
  bool has_run_last_pass() const { return has_run_last_pass_; }

  /// Returns how many passes have found the archive full.
  uint64_t get_space_fault_count() const { return space_fault_count_; }

  /// Returns how long the running pass would still take at its rate so far.
  Task<Duration> estimate_remaining_time();

 private:
  /// Makes a pass end with a `RetireMissingPrecopies`.
  struct Retirement {
    uint64_t first_pass = 0;
    bool may_have_missed_files = false;  ///< All passes from `first_pass` on may have.
    std::set<uint64_t> writer_ids;       ///< Of the members during the last of those passes.
    bool needs_another_pass = false;  ///< The outcome: `may_have_missed_files` has kept a precopy.
  };

  Task<Result<Totals>> run_pass(bool must_copy_all_files, Retirement* retirement = nullptr);
  Task<Status> retire_missing_precopies(const OpenJob& request, const Totals& totals,
                                        Retirement& retirement);
  Job make_pass_job(const OpenJob& request) const;
  Task<> poll_recreated_results();
  Task<Status> record_ambiguous_directory();
  Task<Status> create_precopy_directory();
  Status create_pass_journal(Archive& archive);
  Status append_pass_record(Archive& archive, uint64_t completed_pass);
  Task<Status> confirm_pass(uint64_t pass);
  Task<Status> confirm_last_pass(const OpenJob& request, const Totals& totals);
  Task<> record_failure(FileRecord failure);
  Task<> track_takeover(std::set<uint64_t> writer_ids, const Totals& totals);
  uint64_t get_first_committed_pass();
  Task<Result<UnsavedRecord>> record_unsaved_files(const Totals& totals);
  Task<Status> call_archive(std::function<Status(Archive&)> function);
  Task<Status> call_in_directory(std::function<Status(Archive&)> function);
  bool may_continue_pass();
  bool has_checkpoints() const {
    return std::ranges::any_of(context_.plan.transfers, &Transfer::is_checkpoint);
  }
  Duration get_pass_delay(const Totals& totals) const;

  DrainContext& context_;
  const Transfer& transfer_;
  CreditPool pass_mutex_{1};
  bool has_precopy_directory_ = false;
  int64_t directory_version_ = 0;  ///< See `PassOptions`.
  bool has_run_last_pass_ = false;
  bool has_last_pass_failed_ = false;
  uint64_t space_fault_count_ = 0;
  uint64_t first_pass_ = 0;  ///< See `PassRecord`.
  uint64_t last_pass_ = 0;
  uint64_t pass_journal_size_ = 0;
  uint64_t completed_tree_digest_ = 0;  ///< That of the last completed pass.
  uint64_t unconfirmed_pass_ = 0;  ///< A completed one with changes that the journal lacks, or 0.
  uint64_t confirmed_pass_ = 0;    ///< See `PassOptions`.
  uint64_t completed_pass_ = 0;    ///< The last one without a failure.
  bool has_unconfirmed_entries_ = false;  ///< That pass has found other entries than the previous.
  std::map<std::string, uint64_t> first_committed_passes_;  ///< By the checkpoint's store path.
  TakeoverRecord takeover_;  ///< Its `last_pass` is 0 until it has been written.
  uint32_t takeover_pass_count_ = 0;
  std::set<uint64_t> committed_writer_ids_;  ///< Of the last commit's `TakeoverRecord`.
  EvictedPrecopies evicted_precopies_;
  RecreatedResults recreated_results_{context_, transfer_};
  RemovedPublications removed_publications_{context_, transfer_};
  bool has_directory_note_ = false;  ///< See `record_directory_stage_out`.
  std::optional<TimePoint> pass_start_time_;
  Progress pass_progress_;
  std::optional<UnsavedRecord> unsaved_record_;  ///< What the archive is known to have.
  std::optional<TimePoint> cancellation_time_;
};

}  // namespace mayfly::staging
