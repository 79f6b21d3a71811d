#include "bench/file_io.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <functional>
#include <vector>

namespace mayfly::bench {
namespace {

constexpr int kReplaceFlags = O_WRONLY | O_CREAT | O_TRUNC;

/// Reuses one buffer for each thread, since page faults on a new one cost more than the copy.
std::span<std::byte> get_thread_buffer(size_t length) {
  thread_local std::vector<std::byte> buffer;
  if (buffer.size() < length) buffer.resize(length);
  return std::span(buffer).first(length);
}

std::string join_path(std::string_view root, std::string_view path) {
  return fmt::format("{}/{}", root, path);
}

Status compare_size(const std::string& path, const struct stat& attributes, uint64_t expected) {
  if (std::cmp_equal(attributes.st_size, expected)) return {};
  return make_error(EBADMSG, "{}: wrong size: expected {} bytes, found {}", path, expected,
                    attributes.st_size);
}

Status sync_directory(const std::string& path) {
  const FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  RETURN_IF_ERROR(check_system_call(directory.get(), "open", path));
  return check_system_call(::fsync(directory.get()), "fsync", path);
}

}  // namespace

Status check_system_call(int64_t return_value, std::string_view call, const std::string& path) {
  if (return_value >= 0) return {};
  const int code = errno;
  return make_system_error(code, fmt::format("{} {}", call, path));
}

CheckedFile::CheckedFile(FileDescriptor descriptor, std::string path, uint64_t expected_size,
                         Content content)
    : descriptor_(std::move(descriptor)),
      path_(std::move(path)),
      expected_size_(expected_size),
      content_(content) {}

Result<CheckedFile> CheckedFile::open(const std::string& root, const FileSpec& spec, int flags) {
  std::string path = join_path(root, spec.path);
  FileDescriptor descriptor(::open(path.c_str(), flags | O_CLOEXEC, 0666));
  RETURN_IF_ERROR(check_system_call(descriptor.get(), "open", path));
  return CheckedFile(std::move(descriptor), std::move(path), spec.size,
                     Content(spec.seed, spec.path));
}

Status CheckedFile::write_range(uint64_t offset, size_t length) {
  const auto data = get_thread_buffer(length);
  content_.generate_bytes(offset, data);
  return write_buffer(offset, data);
}

Status CheckedFile::read_range(uint64_t offset, size_t length) {
  return read_buffer(offset, get_thread_buffer(length));
}

Status CheckedFile::copy_range(CheckedFile& source, uint64_t offset, size_t length) {
  const auto data = get_thread_buffer(length);
  RETURN_IF_ERROR(source.read_buffer(offset, data));
  return write_buffer(offset, data);
}

Status CheckedFile::write_buffer(uint64_t offset, std::span<const std::byte> data) {
  for (size_t position = 0; position < data.size();) {
    const size_t length = data.size() - position;
    const ssize_t count = uses_file_offset_ ? ::write(descriptor_.get(), &data[position], length)
                                            : ::pwrite(descriptor_.get(), &data[position], length,
                                                       static_cast<off_t>(offset + position));
    RETURN_IF_ERROR(check_system_call(count, "write", path_));
    position += count;
  }
  return {};
}

Status CheckedFile::read_buffer(uint64_t offset, std::span<std::byte> data) {
  for (size_t position = 0; position < data.size();) {
    const size_t length = data.size() - position;
    const ssize_t count = uses_file_offset_ ? ::read(descriptor_.get(), &data[position], length)
                                            : ::pread(descriptor_.get(), &data[position], length,
                                                      static_cast<off_t>(offset + position));
    RETURN_IF_ERROR(check_system_call(count, "read", path_));
    if (count == 0) {
      return make_error(EBADMSG, "{}: end of file at offset {}, expected {} bytes", path_,
                        offset + position, expected_size_);
    }
    position += count;
  }
  return check_bytes(offset, data);
}

Status CheckedFile::seek(uint64_t offset, int whence) {
  uses_file_offset_ = true;
  return check_system_call(::lseek(descriptor_.get(), static_cast<off_t>(offset), whence), "lseek",
                           path_);
}

Result<CheckedFile> CheckedFile::duplicate() const {
  FileDescriptor descriptor(::fcntl(descriptor_.get(), F_DUPFD_CLOEXEC, 0));
  RETURN_IF_ERROR(check_system_call(descriptor.get(), "dup", path_));
  return CheckedFile(std::move(descriptor), path_, expected_size_, content_);
}

Status CheckedFile::check_bytes(uint64_t offset, std::span<const std::byte> data) const {
  if (const Status status = content_.check_bytes(offset, data); !status) {
    return make_error(status.get_code(), "{}: {}", path_, status.get_error().message);
  }
  return {};
}

Status CheckedFile::check_size() const {
  struct stat attributes = {};
  RETURN_IF_ERROR(check_system_call(::fstat(descriptor_.get(), &attributes), "fstat", path_));
  return compare_size(path_, attributes, expected_size_);
}

Status CheckedFile::evict_from_page_cache() {
  const int code = ::posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_DONTNEED);
  if (code != 0) return make_system_error(code, fmt::format("posix_fadvise {}", path_));
  return {};
}

Status CheckedFile::sync() { return check_system_call(::fsync(descriptor_.get()), "fsync", path_); }

Status CheckedFile::close() {
  return check_system_call(::close(descriptor_.release()), "close", path_);
}

FileTree::FileTree(std::string root, size_t transfer_size)
    : root_(std::move(root)), transfer_size_(transfer_size) {}

template <typename Function>
Status FileTree::for_each_range(uint64_t size, Function function) const {
  for (uint64_t offset = 0; offset < size; offset += transfer_size_) {
    RETURN_IF_ERROR(function(offset, std::min<uint64_t>(transfer_size_, size - offset)));
  }
  return {};
}

std::string FileTree::resolve_path(std::string_view path) const { return join_path(root_, path); }

Result<CheckedFile> FileTree::open_file(const FileSpec& spec, int flags) const {
  return CheckedFile::open(root_, spec, flags);
}

Status FileTree::write_file(const FileSpec& spec, SyncMode sync_mode) const {
  ASSIGN_OR_RETURN(CheckedFile file, open_file(spec, kReplaceFlags));
  RETURN_IF_ERROR(for_each_range(spec.size, std::bind_front(&CheckedFile::write_range, &file)));
  if (sync_mode == SyncMode::kFsync) RETURN_IF_ERROR(file.sync());
  return file.close();
}

Status FileTree::read_file(const FileSpec& spec) const {
  ASSIGN_OR_RETURN(CheckedFile file, open_file(spec, O_RDONLY));
  RETURN_IF_ERROR(file.check_size());
  RETURN_IF_ERROR(for_each_range(spec.size, std::bind_front(&CheckedFile::read_range, &file)));
  return file.close();
}

Status FileTree::read_slab(const FileSpec& spec, uint64_t slab_index, uint64_t slab_size) const {
  const uint64_t slab_count = spec.size / slab_size;
  ASSIGN_OR_RETURN(CheckedFile file, open_file(spec, O_RDONLY));
  RETURN_IF_ERROR(file.read_range(slab_index % slab_count * slab_size, slab_size));
  return file.close();
}

Status FileTree::stat_file(const FileSpec& spec) const {
  const std::string path = resolve_path(spec.path);
  struct stat attributes = {};
  RETURN_IF_ERROR(check_system_call(::stat(path.c_str(), &attributes), "stat", path));
  return compare_size(path, attributes, spec.size);
}

Status FileTree::ensure_directory(std::string_view path) const {
  const std::string directory = resolve_path(path);
  const std::string parent = directory.substr(0, directory.rfind('/'));
  struct stat attributes = {};
  RETURN_IF_ERROR(check_system_call(::stat(parent.c_str(), &attributes), "stat", parent));
  Status status = check_system_call(::mkdir(directory.c_str(), ACCESSPERMS), "mkdir", directory);
  if (status.get_code() != EEXIST) return status;
  return check_system_call(::stat(directory.c_str(), &attributes), "stat", directory);
}

Status FileTree::copy_file(const FileSpec& spec, const FileTree& destination) const {
  ASSIGN_OR_RETURN(CheckedFile source, open_file(spec, O_RDONLY));
  RETURN_IF_ERROR(source.check_size());
  ASSIGN_OR_RETURN(CheckedFile copy, destination.open_file(spec, kReplaceFlags));
  RETURN_IF_ERROR(for_each_range(spec.size, [&](uint64_t offset, size_t length) {
    return copy.copy_range(source, offset, length);
  }));
  RETURN_IF_ERROR(source.close());
  return copy.close();
}

Status FileTree::archive_file(const FileSpec& spec, const FileTree& destination) const {
  RETURN_IF_ERROR(copy_file(spec, destination));
  ASSIGN_OR_RETURN(CheckedFile copy, destination.open_file(spec, O_RDONLY));
  RETURN_IF_ERROR(copy.sync());
  RETURN_IF_ERROR(copy.evict_from_page_cache());
  RETURN_IF_ERROR(destination.read_file(spec));
  return sync_directory(std::filesystem::path(destination.resolve_path(spec.path)).parent_path());
}

}  // namespace mayfly::bench
