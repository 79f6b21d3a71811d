#include "staging/report/record_spool.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "base/codec.h"
#include "base/units.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

constexpr size_t kPageSize = 64 * kKiB;

FileDescriptor create_unlinked_file() {
  std::error_code error;
  const std::filesystem::path directory = std::filesystem::temp_directory_path(error);
  if (error) return {};
  FileDescriptor file(::open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (file) return file;
  std::string path = directory / "mayfly-report-XXXXXX";
  file.reset(::mkostemp(path.data(), O_CLOEXEC));
  if (file) ::unlink(path.c_str());
  return file;
}

/// Removes the first record from `bytes`.
Result<FileRecord> take_record(std::string_view& bytes) {
  uint32_t size = 0;
  bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(&size), sizeof(size)));
  const std::string record(bytes.substr(0, size));
  bytes.remove_prefix(record.size());
  return decode<FileRecord>(record);
}

}  // namespace

void RecordSpool::begin_transfer(std::string archive_directory) {
  transfers_.push_back({std::move(archive_directory)});
}

void RecordSpool::flush_tail() {
  if (!file_) file_ = create_unlinked_file();
  for (; !tail_pages_.empty(); tail_pages_.pop_front()) {
    const std::string& page = tail_pages_.front();
    if (::pwrite(file_.get(), page.data(), page.size(), static_cast<off_t>(file_size_)) !=
        std::ssize(page))
      return;
    page_sizes_.push_back(page.size());
    file_size_ += page.size();
  }
}

void RecordSpool::add_event(const ReportEvent& event) {
  SpooledTransfer& transfer = transfers_.back();
  if (const auto* retraction = std::get_if<Retraction>(&event)) {
    transfer.retractions.push_back({retraction->path, transfer.record_count});
    return;
  }
  if (!tail_pages_.empty() && tail_pages_.back().size() >= kPageSize) flush_tail();
  if (tail_pages_.empty() || tail_pages_.back().size() >= kPageSize) tail_pages_.emplace_back();
  const std::string bytes = encode(std::get<FileRecord>(event)).bytes;
  const auto size = static_cast<uint32_t>(bytes.size());
  tail_pages_.back().append(reinterpret_cast<const char*>(&size), sizeof(size)).append(bytes);
  ++transfer.record_count;
}

Status RecordSpool::read_lines(const LineHandler& on_line) const {
  std::string buffer;
  size_t page_index = 0;
  off_t offset = 0;
  const auto read_page = [&]() -> Result<std::string_view> {
    if (page_index >= page_sizes_.size()) {
      return std::string_view(tail_pages_.at(page_index++ - page_sizes_.size()));
    }
    buffer.resize(page_sizes_[page_index++]);
    const ssize_t length = ::pread(file_.get(), buffer.data(), buffer.size(), offset);
    if (length != std::ssize(buffer)) {
      return make_system_error(length < 0 ? errno : EIO, "temporary report file in $TMPDIR");
    }
    offset += length;
    return std::string_view(buffer);
  };
  std::string_view unread;
  for (const SpooledTransfer& transfer : transfers_) {
    for (uint64_t index = 0; index < transfer.record_count; ++index) {
      if (unread.empty()) {
        ASSIGN_OR_RETURN(unread, read_page());
      }
      ASSIGN_OR_RETURN(FileRecord record, take_record(unread));
      const auto retracts_record = [&](const SpooledRetraction& retraction) {
        return index < retraction.record_count && is_path_within(record.path, retraction.path);
      };
      if (std::ranges::any_of(transfer.retractions, retracts_record)) continue;
      on_line({transfer.archive_directory, std::move(record)});
    }
  }
  return {};
}

}  // namespace mayfly
