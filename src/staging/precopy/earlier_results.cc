#include "staging/precopy/earlier_results.h"

#include <sys/stat.h>

#include <absl/container/flat_hash_map.h>

#include "staging/archive/archive_files.h"
#include "staging/archive/path_aliases.h"
#include "staging/archive/temporary_name.h"
#include "staging/precopy/precopy_recovery.h"
#include "staging/precopy/removal_records.h"
#include "staging/report/carried_report.h"
#include "staging/report/withheld_results.h"
#include "staging/transfer/copier.h"

namespace mayfly::staging {
namespace {

/// No name of a multipart upload has an underscore.
constexpr const char* kIndexName = "_earlier_results";

uint64_t make_key(std::string_view path, FileType type) {
  return hash_name(path, static_cast<uint64_t>(type));
}

bool is_store_path_within(std::string_view path, std::string_view directory) {
  return is_path_within(path.substr(1), directory.substr(1));
}

bool is_checkpoint_file(const StageOutPlan& plan, const std::string& path) {
  return std::ranges::any_of(plan.transfers, [&](const Transfer& transfer) {
    return transfer.is_checkpoint && is_store_path_within(path, transfer.store_path) &&
           !transfer.filter.excludes_file(strip_directory(path, transfer.store_path));
  });
}

std::string get_directory_note_path(const std::string& control_directory,
                                    const Transfer& stage_out) {
  return fmt::format("{}/directory-{:016x}", control_directory, hash_name(stage_out.store_path));
}

/// The lines of a result list that belong to one stage-out.
class StageOutLines {
 public:
  StageOutLines(const StageOutPlan& plan, const Transfer& stage_out, std::string control_directory)
      : plan_(plan), stage_out_(stage_out), control_directory_(std::move(control_directory)) {}

  /// Stops at the first error of `visit`.
  Status visit_lines(absl::FunctionRef<Status(const ReportLine&)> visit) {
    Status status;
    RETURN_IF_ERROR(read_result_list(control_directory_, [&](const ReportLine& line) {
      if (status && is_own_line(line) && (!is_single_file_ || has_own_name(line)))
        status = visit(line);
    }));
    return status;
  }

  /// Returns the store directory to which the paths of the lines are relative. It calls `visit` for
  /// each line.
  Result<std::string> find_store_directory(Archive& archive,
                                           absl::FunctionRef<void(const ReportLine&)> visit) {
    const std::string& path = stage_out_.store_path;
    // The first of each pair is for the lines with this store path. The others may be foreign.
    std::array<bool, 2> has_line = {};
    std::array<bool, 2> has_other_name = {};
    RETURN_IF_ERROR(visit_lines([&](const ReportLine& line) {
      visit(line);
      const size_t index = line.store_path == path ? 0 : 1;
      has_line[index] = true;
      has_other_name[index] |= !has_own_name(line);
      return Status();
    }));
    const size_t index = has_line[0] ? 0 : 1;
    if (!has_line[index] || has_other_name[index]) return path;
    ASSIGN_OR_RETURN(const auto note,
                     find_entry(archive, get_directory_note_path(control_directory_, stage_out_)));
    is_single_file_ = !note;
    return note ? path : get_parent_path(path);
  }

 private:
  bool has_own_name(const ReportLine& line) const {
    return find_unpublished_path(line.record.path).value_or(line.record.path) ==
           get_last_component(stage_out_.store_path);
  }

  /// Several stage-outs may share an archive directory, and a store path may differ between
  /// attempts.
  bool is_own_line(const ReportLine& line) {
    const auto [found, is_new] =
        own_sources_.try_emplace({line.archive_directory, line.store_path});
    if (!is_new) return found->second;
    const auto has_directory = [&](const Transfer& transfer) {
      return find_relative_path(line.archive_directory, transfer.archive_directory) == "";
    };
    const auto is_other_source = [&](const Transfer& other) {
      return !other.is_checkpoint && other.store_path != stage_out_.store_path &&
             other.store_path == line.store_path && has_directory(other);
    };
    return found->second =
               has_directory(stage_out_) && std::ranges::none_of(plan_.transfers, is_other_source);
  }

  const StageOutPlan& plan_;
  const Transfer& stage_out_;
  const std::string control_directory_;
  bool is_single_file_ = false;
  /// By the archive directory and the store path of a line.
  std::map<std::pair<std::string, std::string>, bool> own_sources_;
};

/// Collects the `EarlierResults` of one stage-out.
class IndexBuilder {
 public:
  IndexBuilder(Archive& archive, const StageOutPlan& plan, const Transfer& stage_out,
               const RemovalRecords& removals)
      : archive_(archive), plan_(plan), stage_out_(stage_out), removals_(removals) {}

  Result<EarlierResults> read_results(const Transfer& checkpoint) {
    const std::string& control_directory = checkpoint.precopy_directory;
    results_ = {stage_out_.store_path, stage_out_.archive_directory, stage_out_.mount,
                get_removal_directory(control_directory), checkpoint.store_path};
    StageOutLines lines(plan_, stage_out_, control_directory);
    ASSIGN_OR_RETURN(results_.store_path,
                     lines.find_store_directory(archive_, [&](const ReportLine& line) {
                       ++checksum_counts_[line.record.checksum];
                     }));
    RETURN_IF_ERROR(lines.visit_lines([this](const ReportLine& line) { return add_line(line); }));
    results_.keys.insert(results_.keys.end(), directory_keys_.begin(), directory_keys_.end());
    std::ranges::sort(results_.keys);
    for (const auto& [version, keys] : keys_by_version_) {
      if (keys.size() > 1) std::ranges::copy(keys, std::back_inserter(results_.duplicate_keys));
    }
    std::ranges::sort(results_.duplicate_keys);
    for (const auto& [path, copy_path] : copy_paths_)
      results_.withheld_copies.push_back({path, copy_path});
    return std::move(results_);
  }

 private:
  Status add_line(const ReportLine& line) {
    const std::optional<std::string> withheld_path = find_withheld_path(stage_out_, line);
    if (line.record.type != EntryType::kRegular || is_unsaved_result(line) ||
        (!withheld_path && find_unpublished_path(line.record.path)))
      return {};
    const std::string relative_path = withheld_path.value_or(line.record.path);
    const std::string path = join_path(results_.store_path, relative_path);
    if (stage_out_.filter.excludes_file(relative_path) || is_checkpoint_file(plan_, path))
      return {};
    if (withheld_path) {
      copy_paths_.try_emplace(path, get_file_path(line));  // The newest line comes first.
    } else {
      ASSIGN_OR_RETURN(const bool is_removed, was_removed(path));
      if (is_removed) return {};
      add_version(path, line.record.checksum);
    }
    results_.keys.push_back(make_key(path, FileType::kRegular));
    std::string directory = get_parent_path(path);
    while (directory_keys_.insert(make_key(directory, FileType::kDirectory)).second)
      directory = get_parent_path(directory);
    return {};
  }

  void add_version(const std::string& path, uint64_t checksum) {
    if (checksum_counts_[checksum] < 2) return;
    const auto version = archive_.get_attributes(results_.get_archive_path(path));
    // A file that cannot be examined cannot be restored either.
    if (version && version->size != 0) {
      keys_by_version_[{checksum, version->preserved.mtime_ns}].push_back(
          make_key(path, FileType::kRegular));
    }
  }

  Result<bool> was_removed(const std::string& path) const {
    if (!removals_.has_record_of_path(path)) return false;
    ASSIGN_OR_RETURN(const auto version, find_entry(archive_, results_.get_archive_path(path)));
    return !version || removals_.has_record(path, get_identity(*version));
  }

  Archive& archive_;
  const StageOutPlan& plan_;
  const Transfer& stage_out_;
  const RemovalRecords& removals_;
  EarlierResults results_;
  std::map<std::string, std::string> copy_paths_;
  std::set<uint64_t> directory_keys_;
  absl::flat_hash_map<uint64_t, uint32_t> checksum_counts_;
  /// By checksum and mtime.
  std::map<std::pair<uint64_t, int64_t>, std::vector<uint64_t>> keys_by_version_;
};

Task<Status> write_and_link(FileSystem& file_system, FileHandle handle, std::string bytes) {
  for (uint64_t offset = 0; offset < bytes.size(); offset += kMaxIoSize) {
    const std::string_view piece = std::string_view(bytes).substr(offset, kMaxIoSize);
    CO_RETURN_IF_ERROR(
        co_await file_system.write_file(handle, offset, std::as_bytes(std::span(piece))));
  }
  CO_RETURN_IF_ERROR(co_await file_system.flush_file(handle));
  const EntryCondition condition{.must_be_absent = true};
  co_return ignore_error(
      co_await file_system.link_file(handle, kHiddenDirectory, kIndexName, "", condition, nullptr),
      ECANCELED);
}

Task<Result<ResultIndex>> read_index(FileSystem& file_system, const OpenedFile& file) {
  std::string bytes(file.attributes.size, '\0');
  for (uint64_t offset = 0; offset < bytes.size(); offset += kMaxIoSize) {
    CO_ASSIGN_OR_RETURN(const ReadResult piece,
                        co_await file_system.read_file(file.handle, offset, kMaxIoSize));
    copy_blocks(piece.blocks, offset,
                std::as_writable_bytes(std::span(bytes)).subspan(offset, piece.length));
  }
  co_return decode<ResultIndex>(bytes);
}

}  // namespace

bool EarlierResults::has_entry(std::string_view path, FileType type) const {
  return std::ranges::binary_search(keys, make_key(path, type));
}

bool EarlierResults::has_duplicate(std::string_view path) const {
  return std::ranges::binary_search(duplicate_keys, make_key(path, FileType::kRegular));
}

auto EarlierResults::find_withheld_copy(std::string_view path) const -> const WithheldCopy* {
  const auto found = std::ranges::lower_bound(withheld_copies, path, {}, &WithheldCopy::path);
  return found != withheld_copies.end() && found->path == path ? &*found : nullptr;
}

std::string EarlierResults::get_archive_path(std::string_view path) const {
  if (!is_store_path_within(path, store_path)) return "";
  return join_path(archive_directory, strip_directory(path, store_path));
}

Status EarlierResults::list_names(Archive& archive, const std::string& path,
                                  std::vector<std::string>& names) const {
  if (!has_entry(path, FileType::kDirectory)) return {};
  const std::string archive_path = get_archive_path(path);
  if (archive_path.empty()) {
    names.push_back(split_path(strip_directory(store_path, path)).front());
    return {};
  }
  for (const WithheldCopy& copy : withheld_copies) {
    if (get_parent_path(copy.path) == path) names.push_back(get_last_component(copy.path));
  }
  const Status status = visit_entries(archive, archive_path, [&](const ListedEntry& entry) {
    const std::string entry_path = join_path(path, entry.name);
    if (has_entry(entry_path, FileType::kRegular) || has_entry(entry_path, FileType::kDirectory))
      names.push_back(entry.name);
    return Status();
  });
  return ignore_error(ignore_error(status, ENOENT), ENOTDIR);
}

Status EarlierResults::erase_removal(Archive& archive, const std::string& path) const {
  ASSIGN_OR_RETURN(const auto version, find_entry(archive, get_archive_path(path)));
  if (!version) return {};
  return RemovalRecords(archive, removal_directory).erase_record(path, get_identity(*version));
}

Status EarlierResults::record_removal(Archive& archive, const std::string& path, FileType type,
                                      uint64_t round_serial) const {
  if (!has_entry(path, type)) return {};
  const std::string archive_path = get_archive_path(path);
  if (type == FileType::kDirectory) {
    if (archive_path.empty()) return record_removal(archive, store_path, type, round_serial);
    const Status status = visit_entries(archive, archive_path, [&](const ListedEntry& entry) {
      const bool is_directory = entry.type == EntryType::kDirectory;
      return record_removal(archive, join_path(path, entry.name),
                            is_directory ? FileType::kDirectory : FileType::kRegular, round_serial);
    });
    return ignore_error(ignore_error(status, ENOENT), ENOTDIR);
  }
  ASSIGN_OR_RETURN(const auto version, find_entry(archive, archive_path));
  if (!version) return {};
  return RemovalRecords(archive, removal_directory)
      .add_record(path, get_identity(*version), round_serial);
}

bool may_have_earlier_results(const StageOutPlan& plan) {
  return std::ranges::any_of(plan.transfers, [](const Transfer& transfer) {
    return !transfer.replaced_directory.empty();
  });
}

Status record_directory_stage_out(Archive& archive, const StageOutPlan& plan,
                                  const Transfer& stage_out) {
  const std::string& control_directory =
      std::ranges::find_if(plan.transfers, &Transfer::is_checkpoint)->precopy_directory;
  RETURN_IF_ERROR(ignore_error(
      write_text(archive, get_directory_note_path(control_directory, stage_out), 0, "\n"), EEXIST));
  return archive.sync_directory(control_directory, {});
}

Result<bool> abandon_earlier_results(Archive& archive, const StageOutPlan& plan,
                                     const std::string& control_directory) {
  if (!has_result_list(control_directory)) return false;
  RemovalRecords removals(archive, get_removal_directory(control_directory));
  RETURN_IF_ERROR(removals.load_records());
  bool has_results = false;
  for (const Transfer& stage_out : plan.transfers) {
    if (stage_out.is_checkpoint) continue;
    StageOutLines lines(plan, stage_out, control_directory);
    ASSIGN_OR_RETURN(const std::string directory,
                     lines.find_store_directory(archive, [](const ReportLine&) {}));
    RETURN_IF_ERROR(lines.visit_lines([&](const ReportLine& line) -> Status {
      ASSIGN_OR_RETURN(const auto version, find_entry(archive, get_file_path(line)));
      if (!version) return {};
      has_results = true;
      return removals.add_committed_record(join_path(directory, line.record.path),
                                           get_identity(*version));
    }));
  }
  if (has_results) RETURN_IF_ERROR(removals.sync_records());
  return has_results;
}

Status copy_removal_records(Archive& archive, const StageOutPlan& plan,
                            const std::string& control_directory,
                            const std::map<std::string, std::string>& new_directories) {
  const RemovalRecords removals(archive, get_removal_directory(control_directory));
  bool has_new_record = false;
  for (const auto& directories : new_directories) {
    for (const Transfer& stage_out : plan.transfers) {
      if (stage_out.is_checkpoint || stage_out.archive_directory != directories.second) continue;
      StageOutLines lines(plan, stage_out, control_directory);
      ASSIGN_OR_RETURN(const std::string directory,
                       lines.find_store_directory(archive, [](const ReportLine&) {}));
      RETURN_IF_ERROR(lines.visit_lines([&](const ReportLine& line) -> Status {
        const std::string path = join_path(directory, line.record.path);
        const std::string original_path = join_path(directories.first, line.record.path);
        const auto original = archive.get_attributes(original_path);
        if (!original || original->type != EntryType::kRegular) return {};
        ASSIGN_OR_RETURN(const auto state, removals.read_state(path, original_path, *original));
        if (state != RemovalState::kCommitted) return {};
        ASSIGN_OR_RETURN(const auto copy, find_entry(archive, get_file_path(line)));
        if (!copy || copy->size != original->size) return {};
        // The copy may have been replaced since.
        const Result<uint64_t> checksum = read_checksum(archive, original_path, *original);
        if (!checksum || *checksum != line.record.checksum) return {};
        has_new_record = true;
        return removals.add_committed_record(path, get_identity(*copy));
      }));
    }
  }
  return has_new_record ? removals.sync_records() : Status();
}

Result<ResultIndex> build_result_index(Archive& archive, const StageOutPlan& plan) {
  const Transfer& checkpoint = *std::ranges::find_if(plan.transfers, &Transfer::is_checkpoint);
  RemovalRecords removals(archive, get_removal_directory(checkpoint.precopy_directory));
  RETURN_IF_ERROR(removals.load_records());
  ResultIndex index;
  for (const Transfer& transfer : plan.transfers) {
    if (transfer.is_checkpoint) continue;
    ASSIGN_OR_RETURN(EarlierResults results,
                     IndexBuilder(archive, plan, transfer, removals).read_results(checkpoint));
    if (!results.keys.empty()) index.push_back(std::move(results));
  }
  return index;
}

Task<Status> store_result_index(FileSystem& file_system, const ResultIndex& index) {
  co_return co_await use_store_file(
      file_system, file_system.create_unnamed_file(kHiddenDirectory, kIndexName, S_IRUSR),
      [&](const OpenedFile& file) {
        return write_and_link(file_system, file.handle, encode(index).bytes);
      });
}

Task<Result<ResultIndex>> load_result_index(FileSystem& file_system) {
  const Result<Attributes> entry = co_await file_system.look_up(kHiddenDirectory, kIndexName);
  if (entry.get_code() == ENOENT) co_return ResultIndex();
  CO_RETURN_IF_ERROR(entry);
  co_return co_await use_store_file(
      file_system, file_system.open_file(entry->id, {}),
      [&](const OpenedFile& file) { return read_index(file_system, file); });
}

}  // namespace mayfly::staging
