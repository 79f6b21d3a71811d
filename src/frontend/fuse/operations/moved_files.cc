#include "frontend/fuse/operations/moved_files.h"

namespace mayfly {
namespace {

constexpr size_t kMaxThreadCount = 4096;
constexpr size_t kMaxHiddenSourceCount = 4096;

/// The lookup's own call may hold the lock.
constexpr Duration kBarrierTimeout = 100ms;

}  // namespace

void MovedFiles::record_lookup(Caller caller, EntryName name, std::optional<FileId> file) {
  if (caller.thread == 0) return;
  if (lookups_.size() >= kMaxThreadCount) {
    absl::erase_if(lookups_, [&](const auto& row) {
      return row.second.serial + kMaxThreadCount / 2 < lookup_count_;
    });
  }
  RecentLookups& recent = lookups_[caller.thread];
  if (recent.last.name != name) recent.previous = std::move(recent.last);
  recent.last = {std::move(name), file};
  recent.serial = lookup_count_++;
}

void MovedFiles::record_rename(const EntryName& source) {
  const auto file = hidden_files_.extract(std::pair(source.directory, source.name));
  if (!file) return;
  const auto found = hidden_sources_.find(file.mapped());
  if (found != hidden_sources_.end() && found->second.name == source) hidden_sources_.erase(found);
}

Task<MovedFiles::Answer> MovedFiles::select_answer(Caller caller, EntryName name, Attributes file,
                                                   bool may_repeat_call) {
  Answer answer = Answer::kFile;
  if (const std::optional<EntryName> previous = find_previous_name(caller, name, file.id))
    answer = co_await answer_moved_file(caller, name, *previous, file, may_repeat_call);
  // The alias of a directory remains the node of `name`.
  if (caller.thread == 0 && (answer == Answer::kFile || file.type == FileType::kDirectory))
    record_hidden_source(file.id, std::move(name));
  co_return answer;
}

/// Returns the other name under which the call of `caller` may have found `file`.
std::optional<EntryName> MovedFiles::find_previous_name(Caller caller, const EntryName& name,
                                                        FileId file) const {
  const auto recent = lookups_.find(caller.thread);
  if (recent != lookups_.end() && recent->second.previous.file == file)
    return recent->second.previous.name;
  // ESTALE ends the record of a thread, but not always its call.
  const auto source = hidden_sources_.find(file);
  if (source == hidden_sources_.end() || source->second.name == name ||
      (caller.thread != 0 && !source->second.barrier)) {
    return std::nullopt;
  }
  return source->second.name;
}

Task<MovedFiles::Answer> MovedFiles::answer_moved_file(Caller caller, EntryName name,
                                                       EntryName previous, Attributes file,
                                                       bool may_repeat_call) {
  // A file with one link has moved, even if it has returned to its previous name since.
  if (file.link_count > 1) {
    const auto source =
        co_await file_system_.look_up_for_opening(previous.directory, previous.name);
    if (source && source->id == file.id) co_return Answer::kFile;
  }
  std::optional<RenameCall> call;
  if (caller.thread != 0) call = co_await find_rename_call_(caller.thread);
  if (!call) co_return co_await answer_hidden_call(name, previous, file, may_repeat_call);
  if (!call->is_rename) co_return Answer::kFile;
  const bool is_target = name.name != previous.name && name.name == call->target_name &&
                         previous.name == call->source_name;
  co_return call->is_exclusive&& is_target ? Answer::kAbsent : Answer::kAlias;
}

Task<MovedFiles::Answer> MovedFiles::answer_hidden_call(EntryName name, EntryName previous,
                                                        Attributes file, bool may_repeat_call) {
  if (file.type == FileType::kDirectory) co_return Answer::kAlias;
  if (!kernel_entries_) co_return Answer::kFile;
  // The caller has the lock of the directory of `name`, so no other `rename` has that target.
  if (may_repeat_call && !kernel_entries_->may_be_cached(name)) {
    hidden_sources_.erase(file.id);
    co_return Answer::kStale;
  }
  // The kernel ignores an error for a cached entry, and asks again. It revalidates that entry under
  // the lock only for a call that changes the directory.
  Executor& executor = co_await CurrentExecutor();
  const auto found = hidden_sources_.find(file.id);
  const bool is_first =
      found == hidden_sources_.end() || found->second.name != previous || !found->second.barrier;
  const auto barrier = is_first ? std::make_shared<Barrier>() : found->second.barrier;
  if (is_first) {
    record_hidden_source(file.id, previous).barrier = barrier;
    executor.spawn(pass_barrier(file.id, std::move(previous), barrier));
  }
  if (!barrier->has_passed) co_await barrier->passed.wait(executor.get_time() + kBarrierTimeout);
  if (barrier->has_passed) co_return Answer::kFile;
  // The kernel opens a FIFO or socket without a request, so it must never get a placeholder.
  const bool is_special = file.type == FileType::kFifo || file.type == FileType::kSocket;
  co_return is_special ? Answer::kStale : Answer::kAlias;
}

Task<> MovedFiles::pass_barrier(FileId file, EntryName name, std::shared_ptr<Barrier> barrier) {
  co_await kernel_entries_->wait_for_lock(std::move(name));
  const auto found = hidden_sources_.find(file);
  if (found != hidden_sources_.end() && found->second.barrier == barrier)
    hidden_sources_.erase(found);
  barrier->has_passed = true;
  barrier->passed.notify_all();
}

auto MovedFiles::record_hidden_source(FileId file, EntryName name) -> HiddenSource& {
  if (std::max(hidden_sources_.size(), hidden_files_.size()) >= kMaxHiddenSourceCount) {
    absl::erase_if(hidden_sources_, [&](const auto& row) {
      return row.second.serial + kMaxHiddenSourceCount / 2 < hidden_source_count_;
    });
    hidden_files_.clear();
    for (const auto& [id, source] : hidden_sources_)
      hidden_files_[{source.name.directory, source.name.name}] = id;
  }
  hidden_files_[{name.directory, name.name}] = file;
  return hidden_sources_[file] = {std::move(name), hidden_source_count_++};
}

}  // namespace mayfly
