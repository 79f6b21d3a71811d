#include "staging/checkpoint/input_comparison.h"

#include "staging/precopy/continued_results.h"
#include "staging/precopy/restored_files.h"
#include "staging/transfer/archive_checksum.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

/// A regular file, a symlink or a special file in the archive.
struct ComparedFile {
  std::string path;
  ArchiveAttributes attributes;

  bool is_same_inode(const ComparedFile& other) const {
    return attributes == other.attributes && attributes.inode == other.attributes.inode;
  }

  /// An archive may round an mtime down to seconds.
  bool has_size_and_mtime_of(const ComparedFile& original) const {
    const Duration mtime(attributes.preserved.mtime_ns);
    const Duration original_mtime(original.attributes.preserved.mtime_ns);
    return attributes.size == original.attributes.size && mtime <= original_mtime &&
           mtime >= std::chrono::floor<std::chrono::seconds>(original_mtime);
  }
};

/// Returns the paths from which the file that `transfer` copies to `path` may have been staged in.
std::vector<std::string> list_input_paths(const Transfer& transfer, const std::string& path,
                                          bool is_of_earlier_attempt) {
  const std::string relative_path = strip_directory(path, transfer.archive_directory);
  std::vector<std::string> store_paths{join_path(transfer.store_path, relative_path)};
  // The transfer may name a single file.
  if (relative_path == get_last_component(transfer.store_path))
    store_paths.push_back(transfer.store_path);
  std::vector<std::string> paths;
  for (const std::string& store_path : store_paths) {
    for (const StagedInput& input : transfer.inputs) {
      if (input.is_of_earlier_attempt != is_of_earlier_attempt ||
          !is_path_within(store_path.substr(1), input.store_path.substr(1)))
        continue;
      paths.push_back(
          join_path(input.archive_directory, strip_directory(store_path, input.store_path)));
    }
  }
  return paths;
}

bool may_continue_file(const Attributes& source) { return source.origin >= FileOrigin::kExclusive; }

class InputComparison {
 public:
  InputComparison(WorkerContext& context, const Attempt& attempt, const Attributes& source,
                  std::optional<uint64_t> source_checksum)
      : context_(context), attempt_(attempt), source_(source), source_checksum_(source_checksum) {}

  Task<Result<bool>> must_keep_file(const std::string& path,
                                    const std::vector<std::string>& input_paths) {
    bool must_keep = may_continue_file(source_);
    CO_ASSIGN_OR_RETURN(const std::optional<ComparedFile> result, co_await find_file(path));
    if (!result) co_return must_keep;
    for (const std::string& input_path : input_paths) {
      const Result<std::optional<ComparedFile>> input = co_await find_file(input_path);
      if (!input) must_keep = true;
      if (!input || !*input) continue;
      CO_ASSIGN_OR_RETURN(const bool is_redundant, co_await is_redundant_copy(*result, **input));
      if (is_redundant) continue;
      must_keep = true;
      CO_ASSIGN_OR_RETURN(const bool is_outdated, co_await is_outdated_input(*result, **input));
      if (!is_outdated) continue;
      co_return make_error(
          EEXIST,
          "the resumed job has the unchanged input {:?}, and the archive a later "
          "version, which may be an earlier attempt's result; it stays until it is removed",
          input_path);
    }
    co_return must_keep;
  }

 private:
  /// Returns nothing if the lookup has shown that `path` is missing or a directory.
  Task<Result<std::optional<ComparedFile>>> find_file(std::string path) {
    const Result<ArchiveAttributes> entry = co_await attempt_.call_archive(
        [&](Archive& archive) { return archive.get_attributes(path); });
    if (entry ? entry->type == EntryType::kDirectory
              : entry.get_code() == ENOENT || entry.get_code() == ENOTDIR)
      co_return std::nullopt;
    CO_RETURN_IF_ERROR(entry);
    co_return ComparedFile{std::move(path), *entry};
  }

  /// Returns whether the contents of `result` remain elsewhere if the source replaces it.
  Task<Result<bool>> is_redundant_copy(const ComparedFile& result, const ComparedFile& input) {
    if (result.is_same_inode(input)) co_return true;
    if (result.has_size_and_mtime_of(input)) {
      if (!source_checksum_) co_return true;
      // This spares the reading of the input in the usual case.
      CO_ASSIGN_OR_RETURN(const auto checksum, co_await find_checksum(result));
      if (checksum == source_checksum_) co_return true;
    }
    CO_ASSIGN_OR_RETURN(const bool is_copy, co_await have_same_contents(result, input));
    if (is_copy) co_return true;
    for (const std::string& path :
         list_input_paths(attempt_.get_job().transfer, result.path, true)) {
      const Result<std::optional<ComparedFile>> earlier = co_await find_file(path);
      if (!earlier || !*earlier || result.is_same_inode(**earlier)) continue;
      const Result<bool> is_earlier_copy = co_await have_same_contents(result, **earlier);
      if (is_earlier_copy && *is_earlier_copy) co_return true;
    }
    co_return false;
  }

  /// Returns whether the source is the unchanged `input`, and the different `result` is later. A
  /// later ctime means that the user has replaced the input since. The times decide only which of
  /// two regular files has the name.
  Task<Result<bool>> is_outdated_input(const ComparedFile& result, const ComparedFile& input) {
    const ArchiveAttributes& attributes = input.attributes;
    const bool is_symlink = attributes.type == EntryType::kSymlink;
    const int64_t result_time_ns = result.has_size_and_mtime_of(input)
                                       ? result.attributes.ctime_ns
                                       : result.attributes.preserved.mtime_ns;
    if (attributes.preserved.mtime_ns != source_.mtime_ns ||
        (attributes.size != source_.size && !is_symlink) || result_time_ns <= attributes.ctime_ns)
      co_return false;
    // A stage-out may relocate the target of a symlink.
    if (!source_checksum_ || is_symlink) co_return true;
    CO_ASSIGN_OR_RETURN(const auto checksum, co_await find_checksum(input));
    co_return checksum == source_checksum_;
  }

  Task<Result<bool>> have_same_contents(const ComparedFile& first, const ComparedFile& second) {
    if (first.attributes.type != second.attributes.type ||
        first.attributes.size != second.attributes.size)
      co_return false;
    CO_ASSIGN_OR_RETURN(const auto first_checksum, co_await find_checksum(first));
    CO_ASSIGN_OR_RETURN(const auto second_checksum, co_await find_checksum(second));
    co_return first_checksum&& first_checksum == second_checksum;
  }

  /// Returns nothing for a special file, and for one that this user may not read.
  Task<Result<std::optional<uint64_t>>> find_checksum(const ComparedFile& file) {
    if (file.attributes.type == EntryType::kOther) co_return std::nullopt;
    const Result<uint64_t> checksum =
        co_await get_archive_checksum(context_, attempt_, file.path, file.attributes);
    if (checksum.get_code() == EACCES) co_return std::nullopt;
    CO_RETURN_IF_ERROR(checksum);
    co_return *checksum;
  }

  WorkerContext& context_;
  const Attempt& attempt_;
  const Attributes& source_;
  const std::optional<uint64_t> source_checksum_;
};

}  // namespace

Task<Result<bool>> must_keep_result(WorkerContext& context, const Attempt& attempt,
                                    std::string path, Attributes source,
                                    std::optional<uint64_t> checksum) {
  const Transfer& transfer = attempt.get_job().transfer;
  if (transfer.replaced_directory.empty()) co_return false;
  if (source.origin == FileOrigin::kRestoredDuplicate) {
    CO_RETURN_IF_ERROR(co_await check_restored_duplicate(context, attempt, path, source));
    co_return false;
  }
  const std::vector<std::string> input_paths = list_input_paths(transfer, path, false);
  if (may_continue_file(source) || !input_paths.empty()) {
    // The job has had the earlier file, and has kept, moved or replaced its bytes itself.
    CO_ASSIGN_OR_RETURN(const bool was_restored,
                        co_await was_result_restored(context.environment, transfer, path));
    if (was_restored) co_return false;
  }
  const ChecksumCache::Key key = ChecksumCache::make_key(source);
  InputComparison comparison(context, attempt, source,
                             checksum ? checksum : context.checksums.find_checksum(key));
  Result<bool> must_keep = may_continue_file(source);
  if (!input_paths.empty()) must_keep = co_await comparison.must_keep_file(path, input_paths);
  // The next pass then refuses the file without copying it first.
  if (checksum && must_keep.get_code() == EEXIST) context.checksums.add_checksum(key, *checksum);
  if (must_keep)
    CO_RETURN_IF_ERROR(co_await check_continuation(context, attempt, path, source, *must_keep));
  co_return must_keep;
}

}  // namespace mayfly::staging
