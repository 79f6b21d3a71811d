#include "staging/record_spool.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "base/codec.h"
#include "staging/paths.h"

namespace mayfly {
namespace {

Error make_spool_error() { return make_system_error(errno, "temporary report file in $TMPDIR"); }

Result<FileRecord> read_record(std::FILE* file) {
  uint32_t size = 0;
  if (std::fread(&size, sizeof(size), 1, file) != 1) return make_spool_error();
  std::string bytes(size, '\0');
  if (std::fread(bytes.data(), size, 1, file) != 1) return make_spool_error();
  return decode<FileRecord>(bytes);
}

}  // namespace

void RecordSpool::begin_transfer(std::string archive_directory) {
  transfers_.push_back({std::move(archive_directory)});
}

Status RecordSpool::create_file() {
  std::error_code error;
  std::string path = std::filesystem::temp_directory_path(error) / "mayfly-report-XXXXXX";
  const int descriptor = ::mkostemp(path.data(), O_CLOEXEC);
  if (descriptor < 0) return make_spool_error();
  ::unlink(path.c_str());
  file_.reset(::fdopen(descriptor, "w"));
  MAYFLY_CHECK(file_ != nullptr);
  return {};
}

void RecordSpool::add_event(const ReportEvent& event) {
  SpooledTransfer& transfer = transfers_.back();
  if (const auto* retraction = std::get_if<Retraction>(&event)) {
    transfer.retractions.push_back({retraction->path, transfer.record_count});
    return;
  }
  if (status_ && !file_) status_ = create_file();
  if (!status_) return;
  const std::string bytes = encode(std::get<FileRecord>(event)).bytes;
  const auto size = static_cast<uint32_t>(bytes.size());
  if (std::fwrite(&size, sizeof(size), 1, file_.get()) != 1 ||
      std::fwrite(bytes.data(), size, 1, file_.get()) != 1) {
    status_ = make_spool_error();
  }
  ++transfer.record_count;
}

Status RecordSpool::read_lines(const LineHandler& on_line) const {
  RETURN_IF_ERROR(status_);
  if (!file_) return {};
  if (std::fflush(file_.get()) != 0) return make_spool_error();
  // A new open file has its own offset.
  const File reader(
      std::fopen(fmt::format("/proc/self/fd/{}", ::fileno(file_.get())).c_str(), "re"),
      std::fclose);
  if (!reader) return make_spool_error();
  for (const SpooledTransfer& transfer : transfers_) {
    for (uint64_t index = 0; index < transfer.record_count; ++index) {
      ASSIGN_OR_RETURN(FileRecord record, read_record(reader.get()));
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
