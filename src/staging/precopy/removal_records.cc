#include "staging/precopy/removal_records.h"

#include <sys/stat.h>

#include <absl/strings/numbers.h>

#include "staging/archive/archive_files.h"
#include "staging/archive/temporary_name.h"
#include "staging/precopy/hidden_names.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

constexpr std::string_view kPendingDirectoryName = "pending";
constexpr std::string_view kCommitFileName = "commit";

std::string get_record_prefix(std::string_view path) {
  return fmt::format("{:016x}", hash_name(path));
}

std::string get_record_name(std::string_view path, FileIdentity version) {
  return fmt::format("{}-{}-{}", get_record_prefix(path), version.size, version.mtime_ns);
}

}  // namespace

std::string get_removal_directory(std::string_view control_directory) {
  return join_path(control_directory, "removed-results");
}

std::string RemovalRecords::get_pending_path(std::string_view name) const {
  return join_path(join_path(directory_, kPendingDirectoryName), name);
}

Status RemovalRecords::add_record(std::string_view path, FileIdentity version,
                                  uint64_t round_serial) const {
  const std::string record_path = get_pending_path(get_record_name(path, version));
  auto file = archive_.create_file(record_path, S_IRUSR | S_IWUSR);
  if (file.get_code() == ENOENT) {
    for (const std::string& directory : {directory_, get_pending_path()}) {
      RETURN_IF_ERROR(ignore_error(archive_.make_directory(directory, S_IRWXU), EEXIST));
      RETURN_IF_ERROR(archive_.sync_directory(get_parent_path(directory), {}));
    }
    file = archive_.create_file(record_path, S_IRUSR | S_IWUSR);
  }
  if (!file) return ignore_error(file.get_error(), EEXIST);
  const std::string line = fmt::format("{}\n", round_serial);
  RETURN_IF_ERROR((*file)->write_bytes(0, std::as_bytes(std::span(line))));
  RETURN_IF_ERROR((*file)->sync_data());
  return (*file)->close_file();
}

Status RemovalRecords::add_committed_record(std::string_view path, FileIdentity version) const {
  const std::string record_path = join_path(directory_, get_record_name(path, version));
  auto file = archive_.create_file(record_path, S_IRUSR | S_IWUSR);
  if (file.get_code() == ENOENT) {
    RETURN_IF_ERROR(archive_.make_directory(directory_, S_IRWXU));
    file = archive_.create_file(record_path, S_IRUSR | S_IWUSR);
  }
  return file ? (*file)->close_file() : ignore_error(file.get_error(), EEXIST);
}

Status RemovalRecords::sync_records() const {
  RETURN_IF_ERROR(archive_.sync_directory(directory_, {}));
  return archive_.sync_directory(get_parent_path(directory_), {});
}

Status RemovalRecords::add_directory_state(const std::string& path, const std::string& archive_path,
                                           std::optional<RemovalState>& state) const {
  return visit_entries(archive_, archive_path, [&](const ListedEntry& entry) -> Status {
    if (state == RemovalState::kNone || is_hidden_name(entry.name)) return {};
    const std::string child_path = join_path(path, entry.name);
    const std::string child_archive_path = join_path(archive_path, entry.name);
    ASSIGN_OR_RETURN(const ArchiveAttributes child, archive_.get_attributes(child_archive_path));
    if (child.type == EntryType::kDirectory)
      return add_directory_state(child_path, child_archive_path, state);
    if (child.type == EntryType::kSymlink) return {};
    ASSIGN_OR_RETURN(const RemovalState child_state,
                     read_state(child_path, child_archive_path, child));
    state = std::min(state.value_or(child_state), child_state);
    return {};
  });
}

Result<RemovalState> RemovalRecords::read_state(const std::string& path,
                                                const std::string& archive_path,
                                                const ArchiveAttributes& attributes) const {
  if (attributes.type == EntryType::kDirectory) {
    std::optional<RemovalState> state;
    RETURN_IF_ERROR(add_directory_state(path, archive_path, state));
    return state.value_or(RemovalState::kNone);
  }
  const std::string name = get_record_name(path, get_identity(attributes));
  ASSIGN_OR_RETURN(const auto record, find_entry(archive_, join_path(directory_, name)));
  if (record) return RemovalState::kCommitted;
  const Result<uint64_t> serial = read_serial(name);
  if (serial.get_code() == ENOENT) return RemovalState::kNone;
  RETURN_IF_ERROR(serial);
  const Result<uint64_t> cut_serial = read_serial(kCommitFileName);
  if (cut_serial.get_code() != ENOENT) RETURN_IF_ERROR(cut_serial);
  return cut_serial && *serial < *cut_serial ? RemovalState::kCommitted : RemovalState::kPending;
}

Status RemovalRecords::erase_record(std::string_view path, FileIdentity version) const {
  for (const std::string& directory : {get_pending_path(), directory_}) {
    const Status status =
        archive_.unlink_file(join_path(directory, get_record_name(path, version)));
    RETURN_IF_ERROR(status ? archive_.sync_directory(directory, {}) : ignore_error(status, ENOENT));
  }
  return {};
}

Status RemovalRecords::commit_records(uint64_t cut_serial) const {
  ASSIGN_OR_RETURN(const auto pending, find_entry(archive_, get_pending_path()));
  if (!pending) return {};
  RETURN_IF_ERROR(
      replace_text(archive_, get_pending_path(kCommitFileName), fmt::format("{}\n", cut_serial)));
  return archive_.sync_directory(get_pending_path(), {});
}

/// Fails with ENOENT if the file is missing, or a kill has interrupted its creation.
Result<uint64_t> RemovalRecords::read_serial(std::string_view name) const {
  Result<uint64_t> serial = Error{ENOENT};
  RETURN_IF_ERROR(read_lines(archive_, get_pending_path(name), [&](std::string_view line) {
    if (uint64_t value = 0; absl::SimpleAtoi(absl::string_view(line.data(), line.size()), &value))
      serial = value;
    return Status();
  }));
  return serial;
}

Status RemovalRecords::load_records() {
  const auto list_names = [this](const std::string& directory, std::set<std::string>& names) {
    const Status status = visit_entries(archive_, directory, [&](const ListedEntry& entry) {
      names.insert(entry.name);
      return Status();
    });
    return ignore_error(status, ENOENT);
  };
  std::set<std::string> pending_names;
  RETURN_IF_ERROR(list_names(get_pending_path(), pending_names));
  if (pending_names.erase(std::string(kCommitFileName)) != 0) {
    ASSIGN_OR_RETURN(const uint64_t cut_serial, read_serial(kCommitFileName));
    for (const std::string& name : pending_names) {
      const Result<uint64_t> serial = read_serial(name);
      if (serial.get_code() != ENOENT) RETURN_IF_ERROR(serial);
      if (serial && *serial < cut_serial)
        RETURN_IF_ERROR(archive_.rename_file(get_pending_path(name), join_path(directory_, name)));
    }
    RETURN_IF_ERROR(archive_.sync_directory(directory_, {}));
  }
  RETURN_IF_ERROR(remove_tree(archive_, get_pending_path(), EntryType::kDirectory));
  return list_names(directory_, names_);
}

bool RemovalRecords::has_record_of_path(std::string_view path) const {
  const std::string prefix = get_record_prefix(path);
  const auto next = names_.lower_bound(prefix);
  return next != names_.end() && next->starts_with(prefix);
}

bool RemovalRecords::has_record(std::string_view path, FileIdentity version) const {
  return names_.contains(get_record_name(path, version));
}

}  // namespace mayfly::staging
