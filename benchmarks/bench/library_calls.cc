#include "bench/library_calls.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

namespace mayfly::bench {
namespace {

constexpr uint64_t kPythonBufferSize = 4096;
constexpr uint64_t kTiffSignatureSize = 8;
constexpr uint64_t kTiffEntryCountSize = 4;
constexpr uint64_t kHdf5MetadataReadCount = 12;

/// As `os.path.realpath`, which tifffile applies to every name.
Status stat_path_components(const std::string& path) {
  std::filesystem::path prefix;
  for (const auto& component : std::filesystem::path(path)) {
    prefix /= component;
    if (prefix == "/") continue;
    struct stat attributes = {};
    RETURN_IF_ERROR(check_system_call(::lstat(prefix.c_str(), &attributes), "lstat", prefix));
  }
  return {};
}

/// As Python's `open`, whose `isatty` is an `ioctl(TCGETS)`. `expected_size` is that after the
/// call.
Result<CheckedFile> open_python_file(const FileTree& tree, FileSpec spec, int flags,
                                     uint64_t expected_size) {
  spec.size = expected_size;
  ASSIGN_OR_RETURN(CheckedFile file, tree.open_file(spec, flags));
  RETURN_IF_ERROR(file.check_size());
  if (::isatty(file.get_descriptor()) != 0) return make_error(EBADMSG, "{}: a terminal", spec.path);
  RETURN_IF_ERROR(file.seek(0, SEEK_CUR));
  return file;
}

uint64_t get_buffered_size(const FileSpec& spec) { return std::min(kPythonBufferSize, spec.size); }

Result<CheckedFile> open_tiff(const FileTree& tree, const FileSpec& spec) {
  RETURN_IF_ERROR(stat_path_components(tree.resolve_path(spec.path)));
  ASSIGN_OR_RETURN(CheckedFile file, open_python_file(tree, spec, O_RDONLY, spec.size));
  RETURN_IF_ERROR(file.seek(0, SEEK_END));
  RETURN_IF_ERROR(file.seek(0, SEEK_SET));
  RETURN_IF_ERROR(file.read_range(0, get_buffered_size(spec)));
  return file;
}

}  // namespace

Status write_tiff(const FileTree& tree, const FileSpec& spec) {
  RETURN_IF_ERROR(
      stat_path_components(std::filesystem::path(tree.resolve_path(spec.path)).parent_path()));
  ASSIGN_OR_RETURN(CheckedFile file, open_python_file(tree, spec, O_WRONLY | O_CREAT | O_TRUNC, 0));
  RETURN_IF_ERROR(file.write_range(0, kTiffSignatureSize));
  RETURN_IF_ERROR(file.write_range(kTiffSignatureSize, kTiffEntryCountSize));

  // `numpy.ndarray.tofile` writes the pixels through a duplicate.
  ASSIGN_OR_RETURN(CheckedFile duplicate, file.duplicate());
  RETURN_IF_ERROR(duplicate.seek(kTiffHeaderSize, SEEK_SET));
  RETURN_IF_ERROR(duplicate.write_range(kTiffHeaderSize, spec.size - kTiffHeaderSize));
  RETURN_IF_ERROR(duplicate.close());

  RETURN_IF_ERROR(file.seek(kTiffSignatureSize, SEEK_SET));
  RETURN_IF_ERROR(file.write_range(kTiffSignatureSize, kTiffHeaderSize - kTiffSignatureSize));
  return file.close();
}

Status read_tiff(const FileTree& tree, const FileSpec& spec) {
  ASSIGN_OR_RETURN(CheckedFile file, open_tiff(tree, spec));
  RETURN_IF_ERROR(file.read_range(get_buffered_size(spec), spec.size - get_buffered_size(spec)));
  return file.close();
}

Status read_tiff_slab(const FileTree& tree, const FileSpec& spec, ByteRange slab) {
  ASSIGN_OR_RETURN(CheckedFile file, open_tiff(tree, spec));
  RETURN_IF_ERROR(file.seek(slab.offset, SEEK_SET));
  RETURN_IF_ERROR(file.read_range(slab.offset, slab.length));
  return file.close();
}

Status map_tiff_slab(const FileTree& tree, const FileSpec& spec, ByteRange slab, int access_mode) {
  ASSIGN_OR_RETURN(CheckedFile header, open_tiff(tree, spec));
  RETURN_IF_ERROR(header.close());

  ASSIGN_OR_RETURN(CheckedFile file, open_python_file(tree, spec, access_mode, spec.size));
  ASSIGN_OR_RETURN(CheckedFile duplicate, file.duplicate());
  const int protection = access_mode == O_RDWR ? PROT_READ | PROT_WRITE : PROT_READ;
  void* const address =
      ::mmap(nullptr, spec.size, protection, MAP_SHARED, file.get_descriptor(), 0);
  RETURN_IF_ERROR(check_system_call(address == MAP_FAILED ? -1 : 0, "mmap", spec.path));
  const std::span mapping(static_cast<const std::byte*>(address), spec.size);
  Status status = file.close();
  if (status)
    status = duplicate.check_bytes(slab.offset, mapping.subspan(slab.offset, slab.length));
  if (status) status = duplicate.close();
  RETURN_IF_ERROR(check_system_call(::munmap(address, spec.size), "munmap", spec.path));
  return status;
}

Status read_hdf5(const FileTree& tree, const FileSpec& spec,
                 const std::function<Status(CheckedFile&)>& read_dataset) {
  ASSIGN_OR_RETURN(CheckedFile file, tree.open_file(spec, O_RDONLY));
  RETURN_IF_ERROR(file.check_size());
  RETURN_IF_ERROR(
      check_system_call(::flock(file.get_descriptor(), LOCK_SH | LOCK_NB), "flock", spec.path));
  constexpr uint64_t kReadSize = kHdf5HeaderSize / kHdf5MetadataReadCount;
  for (uint64_t index = 0; index < kHdf5MetadataReadCount; ++index) {
    RETURN_IF_ERROR(file.read_range(index * kReadSize, kReadSize));
  }
  RETURN_IF_ERROR(read_dataset(file));
  return file.close();
}

}  // namespace mayfly::bench
