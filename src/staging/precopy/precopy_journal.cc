#include "staging/precopy/precopy_journal.h"

#include "staging/archive/archive_files.h"

namespace mayfly::staging {

Task<Status> PrecopyJournal::append_lines(const Attempt& attempt, Executor& executor,
                                          std::string lines, std::string directory) {
  const std::shared_ptr<Group> group = waiting_group_;
  group->lines += lines;
  const Credit lock = co_await mutex_.acquire(1);
  if (group->status) co_return *group->status;
  waiting_group_ = std::make_shared<Group>();
  if (directory.empty()) directory = attempt.get_job().transfer.precopy_directory;
  if (size_ == 0) {
    path_ = fmt::format("{}/{}{:016x}.jsonl", directory, name_prefix_, executor.get_random());
  }
  group->status = co_await attempt.call_archive([&](Archive& archive) -> Status {
    RETURN_IF_ERROR(write_text(archive, path_, size_, group->lines));
    return size_ == 0 ? archive.sync_directory(directory, {}) : Status();
  });
  size_ = *group->status ? size_ + group->lines.size() : 0;
  co_return *group->status;
}

}  // namespace mayfly::staging
