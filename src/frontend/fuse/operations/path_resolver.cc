#include "frontend/fuse/operations/path_resolver.h"

#include <algorithm>
#include <tuple>

namespace mayfly {

Task<Result<Attributes>> PathResolver::look_up(Caller caller, FileId directory, std::string name) {
  const bool should_pin = is_retrying(caller);
  if (!should_pin) end_retry(caller);
  while (true) {
    Result<Attributes> attributes = co_await file_system_.look_up_for_opening(directory, name);
    if (attributes) retained_attributes_.record_attributes(*attributes);
    moved_files_.record_lookup(caller, {directory, name},
                               attributes ? std::optional(attributes->id) : std::nullopt);
    if (attributes.get_code() == ENOENT && is_last_attempt(caller))
      retries_.at(caller.thread).has_found_no_entry = true;
    if (!attributes || !should_pin) co_return attributes;
    if (caller.thread == 0) {
      // Most of these lookups need no pin, so no other error may fail them.
      if ((co_await pin_for_hidden_callers(*attributes)).get_code() == ESTALE) continue;
      co_return attributes;
    }
    Result<PinnedInode> pinned = co_await pin_inode(*attributes);
    if (pinned.get_code() == ESTALE) continue;
    CO_RETURN_IF_ERROR(pinned);
    record_retry(caller, *std::move(pinned));
    co_return attributes;
  }
}

Task<Result<Attributes>> PathResolver::get_attributes(Caller caller, FileId file) {
  if (caller.thread != 0 && find_pinned_inode(caller, file) != nullptr)
    retries_.at(caller.thread).has_pending_getattr = true;
  Result<Attributes> attributes =
      co_await use_pin_if_freed(caller, file, file_system_.get_attributes(file));
  if (attributes.get_code() == ESTALE) co_return retained_attributes_.get_removed_attributes(file);
  if (attributes) retained_attributes_.record_attributes(*attributes);
  co_return attributes;
}

Task<Result<Attributes>> PathResolver::use_pin_if_freed(Caller caller, FileId file,
                                                        Task<Result<Attributes>> query) {
  Result<Attributes> attributes = co_await query;
  const PinnedInode* pinned = find_pinned_inode(caller, file);
  if (pinned && attributes.get_code() == ESTALE) co_return pinned->attributes;
  co_return attributes;
}

Task<Result<std::string>> PathResolver::read_symlink(Caller caller, FileId file) {
  if (const PinnedInode* pinned = find_pinned_inode(caller, file)) co_return pinned->symlink_target;
  co_return co_await file_system_.read_symlink(file);
}

Task<Status> PathResolver::check_access(Caller caller, FileId file, int access) {
  CO_ASSIGN_OR_RETURN(
      const Attributes attributes,
      co_await use_pin_if_freed(caller, file, file_system_.get_attributes_for_opening(file)));
  co_return check_permission(caller, attributes, access);
}

int PathResolver::begin_retry(Caller caller) {
  moved_files_.forget_lookups(caller);
  if (caller.thread == 0) {
    hidden_retry_deadline_ = executor_.get_time() + kRetryTimeout;
    return ESTALE;
  }
  const bool was_retrying = is_retrying(caller);
  record_retry(caller, {});
  return was_retrying ? ENOENT : ESTALE;
}

Task<Status> PathResolver::pin_for_hidden_callers(Attributes attributes) {
  const FileId file = attributes.id;
  if (!hidden_pins_.contains(file)) {
    CO_ASSIGN_OR_RETURN(PinnedInode pinned, co_await pin_inode(attributes));
    remove_hidden_pin(file);  // A concurrent lookup may have added one.
    if (hidden_pins_.size() == kMaxHiddenPinCount) {
      const auto get_expiry_time = [](const auto& row) { return row.second.expiry_time; };
      remove_hidden_pin(std::ranges::min_element(hidden_pins_, {}, get_expiry_time)->first);
    }
    hidden_pins_[file].pinned = std::move(pinned);
  } else {
    executor_.cancel_timer(hidden_pins_.at(file).timer);
  }
  HiddenPin& pin = hidden_pins_.at(file);
  pin.pinned.attributes = attributes;
  pin.expiry_time = executor_.get_time() + kRetryTimeout;
  pin.timer = executor_.start_timer(pin.expiry_time, [this, file] { remove_hidden_pin(file); });
  co_return {};
}

void PathResolver::remove_hidden_pin(FileId file) {
  const auto pin = hidden_pins_.extract(file);
  if (!pin) return;
  executor_.cancel_timer(pin.mapped().timer);
  if (const auto handle = pin.mapped().pinned.handle) executor_.spawn(close_handle(*handle));
}

bool PathResolver::is_retrying(Caller caller) const {
  if (caller.thread == 0) return executor_.get_time() < hidden_retry_deadline_;
  const auto retry = retries_.find(caller.thread);
  return retry != retries_.end() && !retry->second.may_have_ended;
}

void PathResolver::finish_request(Caller caller) {
  const auto retry = retries_.find(caller.thread);
  if (retry != retries_.end() && std::exchange(retry->second.has_pending_getattr, false)) {
    retry->second.may_have_ended = true;
  } else {
    end_retry(caller);
  }
}

void PathResolver::end_retry(Caller caller) {
  const auto retry = retries_.extract(caller.thread);
  if (!retry) return;
  executor_.cancel_timer(retry.mapped().timer);
  if (const auto handle = retry.mapped().pinned.handle) executor_.spawn(close_handle(*handle));
}

Task<Result<PathResolver::PinnedInode>> PathResolver::pin_inode(Attributes attributes) {
  PinnedInode pinned = {attributes};
  if (attributes.type == FileType::kRegular) {
    CO_ASSIGN_OR_RETURN(const OpenedFile file, co_await file_system_.open_file(attributes.id, {}));
    pinned.handle = file.handle;
  } else if (attributes.type == FileType::kSymlink) {
    CO_ASSIGN_OR_RETURN(pinned.symlink_target, co_await file_system_.read_symlink(attributes.id));
  }
  co_return pinned;
}

Task<> PathResolver::close_handle(FileHandle handle) {
  std::ignore = co_await file_system_.close_file(handle);  // It has no writes to lose.
}

void PathResolver::record_retry(Caller caller, PinnedInode pinned) {
  end_retry(caller);
  const TimerId timer = executor_.start_timer(executor_.get_time() + kRetryTimeout,
                                              [this, caller] { end_retry(caller); });
  retries_.emplace(caller.thread, Retry{timer, std::move(pinned)});
}

const PathResolver::PinnedInode* PathResolver::find_pinned_inode(Caller caller, FileId file) const {
  if (caller.thread == 0) {
    const auto pin = hidden_pins_.find(file);
    return pin == hidden_pins_.end() ? nullptr : &pin->second.pinned;
  }
  const auto retry = retries_.find(caller.thread);
  const bool is_pinned = retry != retries_.end() && retry->second.pinned.attributes.id == file;
  return is_pinned ? &retry->second.pinned : nullptr;
}

}  // namespace mayfly
