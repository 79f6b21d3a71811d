#pragma once

#include <variant>

#include "staging/job/attempt.h"

namespace mayfly::staging {

struct NewFile {
  uint32_t mode = 0;  ///< The argument of `Archive::create_file`.
};

using OpenRequest = std::variant<OpenMode, NewFile>;

/// An archive file that the first blocking call on it opens and the last one may close, because a
/// switch to a blocking thread and back costs more than copying a small file.
class LazyArchiveFile {
 public:
  LazyArchiveFile(const Attempt& attempt, std::string path, OpenRequest request)
      : attempt_(attempt), path_(std::move(path)), request_(request) {}

  const std::string& get_path() const { return path_; }

  /// Returns the sum of the `byte_count` of all calls so far.
  uint64_t get_transferred_bytes() const { return transferred_bytes_; }

  /// Yields the `Result` of `function(ArchiveFile&)`, which transfers up to `byte_count` bytes, or
  /// the error of opening the file. Await one call at a time.
  template <typename Function>
  auto run_function(Function function, uint64_t byte_count = 0) {
    transferred_bytes_ += byte_count;
    return attempt_.call_open_file(
        [this, function](Archive& archive) -> std::invoke_result_t<Function, ArchiveFile&> {
          if (!file_) {
            ASSIGN_OR_RETURN(file_, open_file(archive));
          }
          return function(*file_);
        },
        byte_count);
  }

  /// As `run_function`, and closes the file.
  template <typename Function>
  auto run_and_close(Function function, uint64_t byte_count = 0) {
    return run_function(
        [this, function](ArchiveFile& file) -> std::invoke_result_t<Function, ArchiveFile&> {
          const std::unique_ptr<ArchiveFile> owner = std::move(file_);
          auto result = function(file);
          if (result) RETURN_IF_ERROR(file.close_file());
          return result;
        },
        byte_count);
  }

  /// Does nothing unless the file is open.
  Task<> close_file() {
    if (file_) std::ignore = co_await run_and_close([](ArchiveFile&) { return Status(); });
  }

 private:
  Result<std::unique_ptr<ArchiveFile>> open_file(Archive& archive) const {
    RETURN_IF_ERROR(attempt_.check_mount());
    if (const auto* file = std::get_if<NewFile>(&request_))
      return archive.create_file(path_, file->mode);
    return archive.open_file(path_, std::get<OpenMode>(request_));
  }

  const Attempt& attempt_;
  const std::string path_;
  const OpenRequest request_;
  std::unique_ptr<ArchiveFile> file_;
  uint64_t transferred_bytes_ = 0;
};

/// Awaits `use(LazyArchiveFile&)`, and closes the file outside the executor.
template <typename Use>
std::invoke_result_t<Use, LazyArchiveFile&> use_archive_file(const Attempt& attempt,
                                                             std::string path, OpenRequest request,
                                                             Use use) {
  LazyArchiveFile file(attempt, std::move(path), request);
  auto result = co_await use(file);
  co_await file.close_file();
  co_return result;
}

}  // namespace mayfly::staging
