#include "fuse/moved_files.h"

namespace mayfly {
namespace {

constexpr size_t kMaxThreadCount = 4096;

}  // namespace

void MovedFiles::record_lookup(Caller caller, EntryName name, std::optional<FileId> file) {
  if (caller.thread == 0) return;
  if (lookups_.size() >= kMaxThreadCount) lookups_.clear();
  RecentLookups& recent = lookups_[caller.thread];
  if (recent.last.name != name) recent.previous = std::move(recent.last);
  recent.last = {std::move(name), file};
}

Task<bool> MovedFiles::is_rename_overtaken(Caller caller, Attributes file) {
  const auto recent = lookups_.find(caller.thread);
  if (recent == lookups_.end() || recent->second.previous.file != file.id) co_return false;
  const EntryName name = recent->second.previous.name;
  // The file may have returned to its previous name, so only the store can tell hard links.
  if (const std::optional<bool> is_renaming = co_await is_renaming_(caller.thread))
    co_return *is_renaming;
  // The kernel opens a FIFO or socket without a request, so another call must get its true node.
  if (file.type == FileType::kFifo || file.type == FileType::kSocket) co_return false;
  if (file.link_count <= 1) co_return true;
  const auto source = co_await file_system_.look_up_for_opening(name.directory, name.name);
  co_return !source || source->id != file.id;
}

}  // namespace mayfly
