#include "staging/checkpoint/checkpoint_check.h"

#include <algorithm>

#include "staging/archive/change_time.h"
#include "staging/precopy/hidden_names.h"
#include "staging/report/job_report.h"
#include "staging/transfer/paths.h"
#include "staging/transfer/progress.h"

namespace mayfly::staging {
namespace {

/// A restart reads the files that are at most their share of this.
constexpr uint64_t kMaxRestartReadBytes = 256 * kMiB;
constexpr size_t kMaxNamedFileCount = 16;

enum class FileState : uint8_t { kIntact, kMissing, kChanged };

/// Reads the file if it has at most `max_read_size`, or its inode has changed after
/// `commit_time_ns`.
Result<FileState> check_file(Archive& archive, const std::string& path, const ArchivedCopy& copy,
                             uint64_t max_read_size, int64_t commit_time_ns) {
  ASSIGN_OR_RETURN(const auto entry, find_entry(archive, path));
  if (!entry) return FileState::kMissing;
  if (entry->size != copy.size || entry->type == EntryType::kDirectory) return FileState::kChanged;
  const bool has_same_mtime = entry->preserved.mtime_ns == copy.mtime_ns;
  if (!copy.checksum) return has_same_mtime ? FileState::kIntact : FileState::kChanged;
  if (has_same_mtime && copy.size > max_read_size &&
      is_ctime_not_after(entry->ctime_ns, commit_time_ns)) {
    return FileState::kIntact;
  }
  const Result<uint64_t> checksum = read_checksum(archive, path, *entry);
  if (!checksum) {
    return make_error(checksum.get_code(), "{:?}: {}", path, checksum.get_error().to_string());
  }
  return *checksum == *copy.checksum ? FileState::kIntact : FileState::kChanged;
}

/// Fails if a restart would resume from a file that `--allow-unclosed` does not match.
Status check_unclosed_files(const std::string& path, Snapshot entries,
                            const RecoveryOptions& options) {
  std::erase_if(entries, [&](const auto& item) {
    return options.allowed_unclosed.excludes_file(item.first);
  });
  if (is_clean(entries)) return {};
  const Error error = make_error(
      EBADMSG,
      "at the checkpoint's last commit, {}; resume from that with --allow-unclosed PATTERN, or "
      "first run `mayfly recover --commit last-clean {:?}`",
      describe_unclosed_files(entries), path);
  if (options.precedes_restart) return error;
  print_recovery_line(options, "warning: " + error.to_string());
  return {};
}

}  // namespace

Result<bool> check_committed_files(Archive& archive, const std::string& path,
                                   const Manifest& manifest, const RecoveryOptions& options) {
  if (manifest.copies.empty()) return false;
  const std::string manifest_path =
      fmt::format("{}/{}/manifest.jsonl", path, kCheckpointControlName);
  ASSIGN_OR_RETURN(const ArchiveAttributes commit, archive.get_attributes(manifest_path));
  const std::vector<std::pair<std::string, ArchivedCopy>> copies(manifest.copies.begin(),
                                                                 manifest.copies.end());
  const uint64_t max_read_size =
      options.precedes_restart ? kMaxRestartReadBytes / copies.size() : UINT64_MAX;
  std::vector<FileState> states(copies.size());
  const auto check_copy = [&](Archive&, size_t index) -> Status {
    ASSIGN_OR_RETURN(states[index],
                     check_file(archive, join_path(path, copies[index].first), copies[index].second,
                                max_read_size, commit.ctime_ns));
    return {};
  };
  RETURN_IF_ERROR(run_archive_step(archive, {copies.size(), check_copy}, options));
  if (std::ranges::count(states, FileState::kMissing) == std::ssize(states)) return false;
  // The restore leaves a log out, so the next commit would remove it.
  Transfer checkpoint{.direction = Direction::kStageOut, .archive_directory = path};
  if (options.precedes_restart) reserve_report_paths(checkpoint, options.reserved_paths);
  std::vector<std::string> names;
  for (size_t index = 0; index < copies.size(); ++index) {
    const std::string& name = copies[index].first;
    if (states[index] != FileState::kIntact) {
      names.push_back(fmt::format(
          "{:?} {}", name, states[index] == FileState::kMissing ? "is missing" : "has changed"));
    } else if (std::ranges::count(checkpoint.reserved_paths, name) != 0) {
      names.push_back(fmt::format("{:?} is now a log or report of the job", name));
    }
  }
  if (names.empty()) {
    RETURN_IF_ERROR(check_unclosed_files(path, manifest.entries, options));
    return true;
  }
  const size_t damaged_count = names.size();
  if (damaged_count > kMaxNamedFileCount) {
    names.resize(kMaxNamedFileCount);
    names.emplace_back("...");
  }
  return make_error(EBADMSG,
                    "the checkpoint differs from its last commit in {} of {}: {}; if that is "
                    "intended, delete {:?} to use the directory as it is",
                    damaged_count, format_count(copies.size(), "file"), fmt::join(names, ", "),
                    manifest_path);
}

}  // namespace mayfly::staging
