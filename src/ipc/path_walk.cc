#include "ipc/path_walk.h"

#include "fs/file_cache.h"
#include "ipc/path_components.h"
#include "ipc/protocol.h"

namespace mayfly::ipc {
namespace {

/// Below the kernel's limit, which decides about ELOOP.
constexpr int kMaxSymlinkCount = 8;

}  // namespace

Task<Result<Attributes>> PathWalk::resolve_file(bool follows_symlink) {
  CO_RETURN_IF_ERROR(co_await walk_components(/*stops_at_parent=*/false, follows_symlink));
  // A path that ends in "." or ".." names a directory whose times the walk has not refreshed.
  if (ancestry_.back().type != FileType::kDirectory) co_return ancestry_.back();
  co_return co_await context_.file_system.get_attributes(ancestry_.back().id);
}

Task<Result<EntryName>> PathWalk::resolve_writable_entry() {
  CO_RETURN_IF_ERROR(co_await walk_components(/*stops_at_parent=*/true, /*follows_symlink=*/false));
  std::string_view remaining = remaining_;
  const std::string_view name = take_component(remaining);
  if (name.empty() || name == "." || name == "..") co_return Error{kUseMount};
  CO_RETURN_IF_ERROR(check_directory(W_OK | X_OK));
  directory_ = ancestry_.back().id;
  co_return EntryName{directory_, std::string(name)};
}

Task<Status> PathWalk::walk_components(bool stops_at_parent, bool follows_symlink) {
  if (ancestry_.empty()) {
    CO_ASSIGN_OR_RETURN(ancestry_.emplace_back(),
                        co_await context_.file_system.get_attributes_for_opening(start_));
    context_.cache.export_file(start_);
  }
  while (!remaining_.empty()) {
    if (remaining_.ends_with('/')) co_return Error{kUseMount};
    std::string_view rest = remaining_;
    const std::string_view name = take_component(rest);
    if (stops_at_parent && rest.empty()) break;
    CO_RETURN_IF_ERROR(check_directory(X_OK));
    remaining_ = rest;
    if (name == ".") continue;
    if (name == "..") {
      if (ancestry_.size() == 1) co_return Error{kUseMount};
      ancestry_.pop_back();
      continue;
    }
    directory_ = ancestry_.back().id;
    const LookUpMethod look_up = remaining_.empty() ? look_up_ : &FileSystem::look_up_for_opening;
    CO_ASSIGN_OR_RETURN(const Attributes file,
                        co_await (context_.file_system.*look_up)(directory_, std::string(name)));
    if (context_.kernel_files.has_readers(file.id)) {
      CO_RETURN_IF_ERROR(co_await context_.kernel_files.revalidate_pages(file.id));
    }
    context_.cache.export_file(file.id);
    if (file.type == FileType::kSymlink && (follows_symlink || !remaining_.empty())) {
      CO_RETURN_IF_ERROR(co_await follow_symlink(file.id));
    } else {
      ancestry_.push_back(file);
    }
  }
  co_return {};
}

Task<Status> PathWalk::follow_symlink(FileId symlink) {
  CO_ASSIGN_OR_RETURN(std::string target, co_await context_.file_system.read_symlink(symlink));
  if (target.starts_with('/') || ++symlink_count_ > kMaxSymlinkCount) co_return Error{kUseMount};
  path_ = std::move(target.append(remaining_));
  remaining_ = path_;
  co_return {};
}

Status PathWalk::check_directory(int access) const {
  if (ancestry_.back().type != FileType::kDirectory) return Error{ENOTDIR};
  return check_permission(context_.caller, ancestry_.back(), access);
}

}  // namespace mayfly::ipc
