#include "frontend/fuse/operations/moved_files.h"

namespace mayfly {
namespace {

constexpr size_t kMaxThreadCount = 4096;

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

Task<MovedFiles::Answer> MovedFiles::select_answer(Caller caller, Attributes file) {
  const auto recent = lookups_.find(caller.thread);
  if (recent == lookups_.end() || recent->second.previous.file != file.id) co_return Answer::kFile;
  const EntryName previous = recent->second.previous.name;
  const std::string name = recent->second.last.name.name;
  // A file with one link has moved, even if it has returned to its previous name since.
  if (file.link_count > 1) {
    const auto source =
        co_await file_system_.look_up_for_opening(previous.directory, previous.name);
    if (source && source->id == file.id) co_return Answer::kFile;
  }
  const std::optional<RenameCall> call = co_await find_rename_call_(caller.thread);
  // The kernel opens a FIFO or socket without a request, so another call must get its true node.
  const bool is_special = file.type == FileType::kFifo || file.type == FileType::kSocket;
  if (!call) co_return is_special ? Answer::kFile : Answer::kAlias;
  if (!call->is_rename) co_return Answer::kFile;
  const bool is_target =
      name != previous.name && name == call->target_name && previous.name == call->source_name;
  co_return call->is_exclusive&& is_target ? Answer::kAbsent : Answer::kAlias;
}

}  // namespace mayfly
