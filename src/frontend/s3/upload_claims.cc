#include "frontend/s3/upload_claims.h"

#include "frontend/s3/key_tree.h"
#include "frontend/s3/write_steps.h"

namespace mayfly::s3 {
namespace {

struct Claim {
  uint64_t index = 0;
  EntryName candidate;

  EntryName get_withdrawn_entry() const {
    return {candidate.directory, fmt::format("withdrawn-{}", index)};
  }
};

/// Frees the space of a file that will not be published. Removing the upload does so too.
Task<> empty_file(FileSystem& file_system, EntryName entry) {
  const Result<FileId> file = co_await find_file(file_system, entry, FileType::kRegular);
  if (file) std::ignore = co_await file_system.set_attributes(*file, {.size = 0});
}

/// Returns whether the candidate of `claim` is withdrawn, by this call or an earlier one.
Task<Result<bool>> withdraw_claim(FileSystem& file_system, const Claim& claim) {
  const FileId directory = claim.candidate.directory;
  const EntryName withdrawn = claim.get_withdrawn_entry();
  const Status status = co_await file_system.rename_file(directory, claim.candidate.name, directory,
                                                         withdrawn.name, /*may_replace=*/false);
  if (!status && status.get_code() != ENOENT) co_return status.get_error();
  const Result<FileId> file = co_await find_file(file_system, withdrawn, FileType::kRegular);
  if (file.get_code() == kNoSuchKey) co_return false;
  CO_RETURN_IF_ERROR(file);
  co_await empty_file(file_system, withdrawn);
  co_return true;
}

/// Returns a new claim of `candidate`, or else the earlier claim that cannot be withdrawn.
Task<Result<Claim>> acquire_claim(FileSystem& file_system, const EntryName& candidate) {
  const FileId directory = candidate.directory;
  for (uint64_t index = 0;; ++index) {
    const std::string name = fmt::format("claim-{}", index);
    const auto created = co_await file_system.make_symlink(directory, name, candidate.name);
    if (created) co_return Claim{index, candidate};
    if (created.get_code() != EEXIST) co_return created.get_error();
    CO_ASSIGN_OR_RETURN(const Attributes link, co_await file_system.look_up(directory, name));
    Claim claim{index, {directory}};
    CO_ASSIGN_OR_RETURN(claim.candidate.name, co_await file_system.read_symlink(link.id));
    CO_ASSIGN_OR_RETURN(const bool is_withdrawn, co_await withdraw_claim(file_system, claim));
    if (!is_withdrawn) co_return claim;
  }
}

Task<Status> move_to_key(Call& call, const Claim& claim) {
  FileSystem& file_system = call.context.file_system;
  CO_ASSIGN_OR_RETURN(const WriteConditions conditions, parse_write_conditions(call.headers));
  CO_ASSIGN_OR_RETURN(const EntryName entry,
                      co_await create_directories(file_system, call.bucket, call.target.key));
  const auto was_path_leased = std::make_shared<bool>(false);
  const auto rename_candidate = [&](EntryCondition condition) -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await check_key_entry(call, entry));
    condition.directory_path = get_directory_path(call);
    co_return co_await file_system.rename_file_if(claim.candidate.directory, claim.candidate.name,
                                                  entry.directory, entry.name, condition,
                                                  was_path_leased);
  };
  CO_RETURN_IF_ERROR(co_await replace_entry(file_system, entry, conditions, rename_candidate));
  if (*was_path_leased) co_return {};
  const Status status = co_await check_key_entry(call, entry);
  if (status.get_code() == kServiceUnavailable) {
    // The directory has moved, so the candidate may never have had the key.
    const auto [directory, name] = claim.get_withdrawn_entry();
    std::ignore = co_await file_system.create_whole_file(directory, name, {.mode = kFileMode});
  }
  co_return status;
}

}  // namespace

EntryName make_candidate_entry(Context& context, const Upload& upload) {
  return {upload.directory.id, fmt::format("candidate-{:016x}", context.executor.get_random())};
}

Task<Status> publish_candidate(Call& call, const Upload& upload, const EntryName& candidate) {
  FileSystem& file_system = call.context.file_system;
  const Result<Claim> claim = co_await acquire_claim(file_system, candidate);
  // The absence of a claim or a candidate is evidence only if the upload was open after it.
  CO_RETURN_IF_ERROR(co_await find_open_upload(file_system, call.bucket, call.target));
  if (!claim || claim->candidate != candidate) {
    co_await empty_file(file_system, candidate);
    CO_RETURN_IF_ERROR(claim);
    co_return make_missing_upload_error(upload.id);
  }
  const Status status = co_await move_to_key(call, *claim);
  if (status) co_return {};
  CO_RETURN_IF_ERROR(co_await withdraw_claim(file_system, *claim));
  co_return status.get_code() == ENOENT ? Error{EAGAIN} : status;
}

}  // namespace mayfly::s3
