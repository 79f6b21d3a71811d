#include "staging/archive/archive_files.h"

#include <sys/stat.h>

#include "base/units.h"
#include "staging/archive/range_reader.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

constexpr size_t kPageEntryCount = 256;
constexpr size_t kReadSize = 256 * kKiB;
/// Each failed try needs another late create by a node that has resumed.
constexpr size_t kMaxRemovalTryCount = 16;

}  // namespace

Status ignore_error(const Status& status, int code) {
  return status.get_code() == code ? Status() : status;
}

Result<std::optional<ArchiveAttributes>> find_entry(Archive& archive, const std::string& path) {
  const Result<ArchiveAttributes> attributes = archive.get_attributes(path);
  if (attributes.get_code() == ENOENT || attributes.get_code() == ENOTDIR) return std::nullopt;
  RETURN_IF_ERROR(attributes);
  return *attributes;
}

Status visit_entries(Archive& archive, const std::string& path,
                     absl::FunctionRef<Status(const ListedEntry&)> on_entry) {
  ASSIGN_OR_RETURN(const auto listing, archive.open_directory(path, HiddenEntries::kIncluded));
  while (true) {
    ASSIGN_OR_RETURN(const std::vector<ListedEntry> page, listing->read_entries(kPageEntryCount));
    if (page.empty()) return {};
    for (const ListedEntry& entry : page) RETURN_IF_ERROR(on_entry(entry));
  }
}

Status remove_tree(Archive& archive, const std::string& path, EntryType type) {
  if (type != EntryType::kDirectory) {
    const Status status = archive.unlink_file(path);
    if (status.get_code() != EISDIR) return ignore_error(status, ENOENT);
  }
  Status status = archive.remove_directory(path);
  for (size_t count = 0; status.get_code() == ENOTEMPTY && count < kMaxRemovalTryCount; ++count) {
    status = visit_entries(archive, path, [&](const ListedEntry& entry) {
      return remove_tree(archive, join_path(path, entry.name), entry.type);
    });
    if (status) status = archive.remove_directory(path);
  }
  return ignore_error(status, ENOENT);
}

Status read_lines(Archive& archive, const std::string& path,
                  absl::FunctionRef<Status(std::string_view)> on_line) {
  ASSIGN_OR_RETURN(const auto file, archive.open_file(path, OpenMode::kRead));
  std::string text;
  for (uint64_t offset = 0, line_number = 1;;) {
    const size_t unfinished_length = text.size();
    text.resize(unfinished_length + kReadSize);
    ASSIGN_OR_RETURN(
        const size_t length,
        file->read_bytes(offset, std::as_writable_bytes(std::span(text).last(kReadSize))));
    if (length == 0) return {};
    offset += length;
    text.resize(unfinished_length + length);
    size_t begin = 0;
    for (size_t end = 0; (end = text.find('\n', begin)) != std::string::npos; ++line_number) {
      const Status status = on_line(std::string_view(text).substr(begin, end - begin));
      if (!status) {
        return make_error(status.get_code(), "{:?}, line {}: {}", path, line_number,
                          status.get_error().to_string());
      }
      begin = end + 1;
    }
    text.erase(0, begin);
  }
}

Status write_text(Archive& archive, const std::string& path, uint64_t offset,
                  std::string_view text) {
  ASSIGN_OR_RETURN(const auto file, offset == 0 ? archive.create_file(path, S_IRUSR | S_IWUSR)
                                                : archive.open_file(path, OpenMode::kUpdate));
  RETURN_IF_ERROR(file->write_bytes(offset, std::as_bytes(std::span(text))));
  RETURN_IF_ERROR(file->sync_data());
  return file->close_file();
}

Status replace_text(Archive& archive, const std::string& path, std::string_view text) {
  const std::string temporary_path = path + ".new";
  RETURN_IF_ERROR(ignore_error(archive.unlink_file(temporary_path), ENOENT));
  RETURN_IF_ERROR(write_text(archive, temporary_path, 0, text));
  return archive.rename_file(temporary_path, path);
}

Result<uint64_t> read_checksum(Archive& archive, const std::string& path,
                               const ArchiveAttributes& attributes) {
  if (attributes.type == EntryType::kSymlink) {
    ASSIGN_OR_RETURN(const std::string target, archive.read_symlink(path));
    return compute_crc64(target);
  }
  ASSIGN_OR_RETURN(const auto file, archive.open_file(path, OpenMode::kRead));
  const CopyBuffer buffer(std::min(attributes.size, kMiB));
  FileChecksum checksum{attributes.size};
  RETURN_IF_ERROR(
      RangeReader(*file, {0, attributes.size}, buffer, checksum).read_remaining_pieces());
  return checksum.get_value();
}

}  // namespace mayfly::staging
