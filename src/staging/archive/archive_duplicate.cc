#include "staging/archive/archive_duplicate.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/units.h"

namespace mayfly::staging {
namespace {

constexpr uint64_t kPieceSize = 4 * kMiB;

Result<std::vector<std::byte>> read_range(ArchiveFile& file, ByteRange range) {
  std::vector<std::byte> bytes(range.get_length());
  ASSIGN_OR_RETURN(const size_t size, file.read_bytes(range.begin, bytes));
  if (size != bytes.size()) return Error{EIO, "the file is shorter than its committed size"};
  return bytes;
}

Status duplicate_range(Archive& archive, const std::string& source, const std::string& target,
                       ByteRange range) {
  ASSIGN_OR_RETURN(const auto input, archive.open_file(source, OpenMode::kRead));
  ASSIGN_OR_RETURN(const ByteRange data, input->find_data(range));
  if (data.get_length() == 0) return {};
  ASSIGN_OR_RETURN(const std::vector<std::byte> bytes, read_range(*input, range));
  ASSIGN_OR_RETURN(const auto output, archive.open_file(target, OpenMode::kUpdate));
  RETURN_IF_ERROR(output->write_bytes(range.begin, bytes));
  RETURN_IF_ERROR(output->sync_data());
  RETURN_IF_ERROR(output->bypass_cache(range));
  ASSIGN_OR_RETURN(const std::vector<std::byte> stored, read_range(*output, range));
  if (stored != bytes) return Error{EIO, "the copy differs from its source"};
  return output->close_file();
}

}  // namespace

std::vector<ArchiveStep> plan_duplicate(const std::string& source,
                                        const ArchiveAttributes& attributes,
                                        const std::string& target) {
  const auto create_target = [=](Archive& archive, size_t) -> Status {
    ASSIGN_OR_RETURN(const auto file, archive.create_file(target, S_IRUSR | S_IWUSR));
    RETURN_IF_ERROR(file->set_size(attributes.size));
    return file->close_file();
  };
  const auto get_piece = [=](size_t index) {
    return ByteRange{index * kPieceSize, std::min((index + 1) * kPieceSize, attributes.size)};
  };
  const auto copy_piece = [=](Archive& archive, size_t index) {
    return duplicate_range(archive, source, target, get_piece(index));
  };
  // A piece is read, written and read back. A sparse file counts by its allocated bytes.
  const double data_ratio =
      std::min(1.0, static_cast<double>(attributes.allocated_bytes) /
                        static_cast<double>(std::max<uint64_t>(attributes.size, 1)));
  const auto count_bytes = [=](size_t index) {
    return static_cast<uint64_t>(3 * data_ratio *
                                 static_cast<double>(get_piece(index).get_length()));
  };
  const auto set_attributes = [=](Archive& archive, size_t) -> Status {
    ASSIGN_OR_RETURN(const auto file, archive.open_file(target, OpenMode::kUpdate));
    RETURN_IF_ERROR(file->set_mode(attributes.preserved.mode));
    RETURN_IF_ERROR(file->set_mtime(attributes.preserved.mtime_ns));
    RETURN_IF_ERROR(file->sync_data());
    return file->close_file();
  };
  return {{1, create_target},
          {divide_rounding_up(attributes.size, kPieceSize), copy_piece, count_bytes},
          {1, set_attributes}};
}

}  // namespace mayfly::staging
