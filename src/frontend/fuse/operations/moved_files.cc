#include "frontend/fuse/operations/moved_files.h"

#include <algorithm>
#include <csignal>

namespace mayfly {
namespace {

constexpr size_t kMaxHiddenSourceCount = 4096;

/// The lookup's own call may hold the lock.
constexpr Duration kBarrierTimeout = 100ms;

}  // namespace

void MovedFiles::record_lookup(Caller caller, EntryName name, std::optional<FileId> file) {
  if (caller.thread == 0) return;
  if (lookups_.size() >= thread_limit_) {
    absl::erase_if(lookups_,
                   [](const auto& row) { return ::kill(row.first, 0) != 0 && errno == ESRCH; });
    thread_limit_ = std::max(kMinThreadLimit, 2 * lookups_.size());
  }
  RecentLookups& recent = lookups_[caller.thread];
  if (recent.last.name != name) recent.previous = std::move(recent.last);
  recent.last = {std::move(name), file};
}

void MovedFiles::record_rename(const EntryName& source) {
  const auto file = hidden_files_.find(std::pair(source.directory, source.name));
  if (file != hidden_files_.end()) erase_hidden_source(file->second, source, nullptr);
}

Task<MovedFiles::Answer> MovedFiles::select_answer(Caller caller, EntryName name, Attributes file,
                                                   bool may_repeat_call) {
  Answer answer = Answer::kFile;
  for (const EntryName& previous : list_previous_names(caller, name, file.id)) {
    // ESTALE repeats the call only once, so it must apply to all of the names.
    if (answer != Answer::kFile && answer != Answer::kStale) break;
    const Answer next = co_await answer_moved_file(caller, name, previous, file, may_repeat_call);
    if (answer == Answer::kFile) answer = next;
  }
  // The alias of a directory remains the node of `name`.
  if (caller.thread == 0 && kernel_entries_ &&
      (answer == Answer::kFile || file.type == FileType::kDirectory)) {
    record_hidden_lookup(file.id, name);
  }
  co_return answer;
}

/// Returns the other names under which the call of `caller` may have found `file`.
std::vector<EntryName> MovedFiles::list_previous_names(Caller caller, const EntryName& name,
                                                       FileId file) const {
  const auto recent = lookups_.find(caller.thread);
  if (recent != lookups_.end() && recent->second.previous.file == file)
    return {recent->second.previous.name};
  // ESTALE ends the record of a thread, but not always its call.
  std::vector<EntryName> names;
  const auto sources = hidden_sources_.find(file);
  if (sources == hidden_sources_.end()) return names;
  for (const HiddenSource& source : sources->second) {
    if (source.name != name && (caller.thread == 0 || source.barrier) &&
        std::ranges::count(source.excluded_targets, name) == 0) {
      names.push_back(source.name);
    }
  }
  return names;
}

Task<MovedFiles::Answer> MovedFiles::answer_moved_file(Caller caller, EntryName name,
                                                       EntryName previous, Attributes file,
                                                       bool may_repeat_call) {
  // A file with one link has moved, even if it has returned to its previous name since.
  if (file.link_count > 1) {
    const Result<bool> are_links = co_await file_system_.are_hard_links(
        name.directory, name.name, previous.directory, previous.name);
    if (are_links && *are_links) co_return Answer::kFile;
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
  HiddenSource& source = get_hidden_source(file.id, previous);
  const bool is_locked_lookup = may_repeat_call && !kernel_entries_->may_be_cached(name);
  // The caller has the lock of the directory of `name`, so no other `rename` has that target.
  if (is_locked_lookup) source.excluded_targets.push_back(name);
  const auto barrier = source.barrier ? source.barrier : start_barrier({{file.id, previous}});
  if (is_locked_lookup) co_return Answer::kStale;
  // The kernel ignores an error for a cached entry, and asks again. It revalidates that entry under
  // the lock only for a call that changes the directory.
  if (!barrier->has_passed) co_await barrier->passed.wait(executor_.get_time() + kBarrierTimeout);
  if (barrier->has_passed) co_return Answer::kFile;
  // The kernel opens a FIFO or socket without a request, so it must never get a placeholder.
  const bool is_special = file.type == FileType::kFifo || file.type == FileType::kSocket;
  co_return is_special ? Answer::kStale : Answer::kAlias;
}

void MovedFiles::record_hidden_lookup(FileId file, const EntryName& name) {
  get_hidden_source(file, name) = {name, ++hidden_lookup_count_};
  Links other_links;
  for (const HiddenSource& source : hidden_sources_.at(file)) {
    if (source.name != name && !source.barrier) other_links.emplace_back(file, source.name);
  }
  for (const auto& link : other_links) start_barrier({link});
  if (hidden_lookup_count_ % (kMaxHiddenSourceCount / 2) == 0 &&
      std::max(hidden_sources_.size(), hidden_files_.size()) >= kMaxHiddenSourceCount) {
    retire_old_sources();
  }
}

auto MovedFiles::get_hidden_source(FileId file, const EntryName& name) -> HiddenSource& {
  hidden_files_[{name.directory, name.name}] = file;
  std::vector<HiddenSource>& sources = hidden_sources_[file];
  const auto found = std::ranges::find(sources, name, &HiddenSource::name);
  return found != sources.end() ? *found : sources.emplace_back(HiddenSource{name});
}

/// With a `barrier`, it keeps a source that was recorded again after that had been started.
void MovedFiles::erase_hidden_source(FileId file, const EntryName& name, const Barrier* barrier) {
  const auto sources = hidden_sources_.find(file);
  if (sources == hidden_sources_.end()) return;
  const size_t erased_count = std::erase_if(sources->second, [&](const HiddenSource& source) {
    return source.name == name && (barrier == nullptr || source.barrier.get() == barrier);
  });
  if (sources->second.empty()) hidden_sources_.erase(sources);
  const auto inverse = hidden_files_.find(std::pair(name.directory, name.name));
  if (erased_count > 0 && inverse != hidden_files_.end() && inverse->second == file)
    hidden_files_.erase(inverse);
}

void MovedFiles::retire_old_sources() {
  absl::flat_hash_map<FileId, Links> links_by_directory;
  for (const auto& [file, sources] : hidden_sources_) {
    for (const HiddenSource& source : sources) {
      if (!source.barrier && source.serial + kMaxHiddenSourceCount / 2 <= hidden_lookup_count_)
        links_by_directory[source.name.directory].emplace_back(file, source.name);
    }
  }
  for (auto& [directory, links] : links_by_directory) start_barrier(std::move(links));
}

auto MovedFiles::start_barrier(Links sources) -> std::shared_ptr<Barrier> {
  auto barrier = std::make_shared<Barrier>();
  for (const auto& [file, name] : sources)
    std::ranges::find(hidden_sources_.at(file), name, &HiddenSource::name)->barrier = barrier;
  executor_.spawn(pass_barrier(std::move(sources), barrier));
  return barrier;
}

Task<> MovedFiles::pass_barrier(Links sources, std::shared_ptr<Barrier> barrier) {
  for (const auto& [file, name] : sources) {
    if (co_await kernel_entries_->wait_for_lock(name)) break;
  }
  for (const auto& [file, name] : sources) erase_hidden_source(file, name, barrier.get());
  barrier->has_passed = true;
  barrier->passed.notify_all();
}

}  // namespace mayfly
