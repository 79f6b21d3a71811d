#include "staging/precopy/removed_publications.h"

#include "base/task_group.h"
#include "staging/archive/temporary_name.h"
#include "staging/precopy/publication_journal.h"
#include "staging/precopy/removal_records.h"
#include "staging/precopy/restored_files.h"

namespace mayfly::staging {
namespace {

constexpr size_t kLookupConcurrency = 32;
constexpr size_t kMaxRecordCountPerCall = 64;

}  // namespace

uint64_t RemovedPublications::PublishedFile::compute_key() const {
  return hash_name(fmt::format("{} {} {}", version.size, version.mtime_ns, store_path));
}

Task<Status> RemovedPublications::find_removed_files(std::vector<PublishedFile>& files) const {
  co_return co_await run_concurrently(
      files.size(), kLookupConcurrency, [&](size_t index) -> Task<Status> {
        PublishedFile& file = files[index];
        const Result<Attributes> entry =
            co_await look_up_store_path(context_.environment.file_system, file.store_path);
        const int code = entry.get_code();
        file.is_removed = code == ENOENT || code == ESTALE || code == ENOTDIR;
        co_return entry || file.is_removed ? Status() : entry.get_error();
      });
}

// A removal that follows a declared cut waits for an update, so one that this update finds first
// precedes every cut since the last update.
Task<Status> RemovedPublications::update_records(ArchiveCaller call_archive, bool has_predecessor) {
  const Transfer& checkpoint =
      *std::ranges::find_if(context_.plan.transfers, &Transfer::is_checkpoint);
  const uint64_t serial =
      context_.worker.get_context().watches.get_watch(checkpoint.store_path).get_last_serial();
  if (!checked_serial_) checked_serial_ = has_predecessor ? serial : 0;
  std::vector<PublishedFile> files;
  CO_RETURN_IF_ERROR(co_await call_archive([&](Archive& archive) {
    files.clear();
    return visit_publications(
        archive, {stage_out_.precopy_directory, stage_out_.archive_directory},
        [&](const Publication& publication) {
          const FileIdentity version{publication.record.size, publication.mtime_ns};
          files.push_back({join_path(stage_out_.store_path, publication.record.path), version});
          // The stage-out may be that of one file.
          if (publication.record.path == get_last_component(stage_out_.store_path))
            files.push_back({stage_out_.store_path, version});
          return Status();
        });
  }));
  CO_RETURN_IF_ERROR(co_await find_removed_files(files));
  std::erase_if(files, [this](const PublishedFile& file) {
    const auto found = recorded_states_.find(file.compute_key());
    if (found != recorded_states_.end()) return found->second == file.is_removed;
    // With a `removal_directory`, an earlier attempt may have left a record of this version.
    return !file.is_removed && stage_out_.removal_directory.empty();
  });
  const auto update_some = [&](Archive& archive) -> Status {
    const RemovalRecords records(archive, get_removal_directory(checkpoint.precopy_directory));
    for (size_t count = 0; count < kMaxRecordCountPerCall && !files.empty(); ++count) {
      const PublishedFile& file = files.back();
      if (file.is_removed) {
        RETURN_IF_ERROR(records.add_record(file.store_path, file.version, *checked_serial_));
      } else {
        RETURN_IF_ERROR(records.erase_record(file.store_path, file.version));
      }
      recorded_states_[file.compute_key()] = file.is_removed;
      files.pop_back();
    }
    return {};
  };
  while (!files.empty()) CO_RETURN_IF_ERROR(co_await call_archive(update_some));
  checked_serial_ = serial;
  co_return {};
}

}  // namespace mayfly::staging
