#include "frontend/fuse/mount/reopened_files.h"

namespace mayfly {
namespace {

/// Set in every alias, and in no `FileHandle`.
constexpr uint64_t kAliasBit = uint64_t{1} << 62;

struct AttachArguments {
  fuse_ioctl_in ioctl;
  uint64_t handle;
};

/// Returns the offset of `fh` in the arguments of a request for an open regular file.
std::optional<size_t> find_handle_offset(uint32_t opcode) {
  switch (opcode) {
    case FUSE_GETATTR:
      return offsetof(fuse_getattr_in, fh);
    case FUSE_SETATTR:
      return offsetof(fuse_setattr_in, fh);
    case FUSE_READ:
    case FUSE_WRITE:
    case FUSE_FSYNC:
    case FUSE_FLUSH:
    case FUSE_RELEASE:
    case FUSE_GETLK:
    case FUSE_SETLK:
    case FUSE_SETLKW:
    case FUSE_IOCTL:
    case FUSE_FALLOCATE:
      return 0;
    default:
      return std::nullopt;
  }
}

std::optional<ReopenPurpose> find_prepared_purpose(unsigned command) {
  for (const ReopenPurpose purpose : {ReopenPurpose::kMapping, ReopenPurpose::kReplacement}) {
    if (command == get_prepare_command(purpose)) return purpose;
  }
  return std::nullopt;
}

}  // namespace

bool ReopenedFiles::process_message(std::span<std::byte> message) {
  const auto [header, arguments] = parse_message<AttachArguments>(message);
  if (header.opcode == FUSE_OPEN) return process_open(message);
  const std::optional<size_t> offset = find_handle_offset(header.opcode);
  if (!offset) return false;
  const bool is_file_ioctl =
      header.opcode == FUSE_IOCTL && (arguments.ioctl.flags & FUSE_IOCTL_DIR) == 0;
  if (is_file_ioctl && arguments.ioctl.cmd == kAttachCommand) {
    attach_alias(header, arguments.ioctl.fh, arguments.handle);
    return true;
  }
  std::byte* const field = &message[sizeof(header) + *offset];
  uint64_t handle = 0;
  std::memcpy(&handle, field, sizeof(handle));
  if (const std::optional<int> code = translate_request(header, handle)) {
    send_message(device_, {.error = -*code, .unique = header.unique});
    return true;
  }
  std::memcpy(field, &handle, sizeof(handle));
  const auto purpose = is_file_ioctl ? find_prepared_purpose(arguments.ioctl.cmd) : std::nullopt;
  if (purpose) prepare_reopen(header, handle, *purpose);
  return purpose.has_value();
}

bool ReopenedFiles::process_open(std::span<const std::byte> message) {
  const auto [header, arguments] = parse_message<fuse_open_in>(message);
  const auto flags = static_cast<int>(arguments.flags);
  const auto has_flags = [flags](ReopenPurpose purpose) {
    return (flags & get_reopen_flags(purpose)) == get_reopen_flags(purpose);
  };
  if (!has_flags(ReopenPurpose::kReplacement) || (flags & O_TRUNC) != 0) return false;
  const bool is_mapping = has_flags(ReopenPurpose::kMapping);
  std::unique_lock lock(mutex_);
  const auto prepared = handles_.lower_bound({header.nodeid, 0});
  if (prepared == handles_.end() || prepared->first.first != header.nodeid) return false;
  const uint64_t alias_id = kAliasBit | ++alias_count_;
  aliases_[alias_id] = {is_mapping ? ReopenPurpose::kMapping : ReopenPurpose::kReplacement,
                        flags & O_ACCMODE};
  lock.unlock();
  fuse_open_out opened = {alias_id, FOPEN_KEEP_CACHE};
  opened.open_flags |= is_mapping ? FOPEN_NOFLUSH : FOPEN_DIRECT_IO;
  send_message(device_, {.unique = header.unique}, view_bytes(opened));
  return true;
}

std::optional<int> ReopenedFiles::translate_request(const fuse_in_header& header,
                                                    uint64_t& handle) {
  const bool is_alias = (handle & kAliasBit) != 0;
  const bool is_flush = header.opcode == FUSE_FLUSH;
  const bool is_release = header.opcode == FUSE_RELEASE;
  if (!is_alias && !is_flush && !is_release) return std::nullopt;
  const std::lock_guard lock(mutex_);
  const auto found = aliases_.find(handle);
  if (found == aliases_.end()) {
    if (is_release) return release_reference({header.nodeid, handle});
    const auto prepared = handles_.find({header.nodeid, handle});
    if (is_flush && prepared != handles_.end() && prepared->second.is_replaced) return 0;
    return std::nullopt;
  }
  Alias& alias = found->second;
  handle = alias.handle;
  if (is_release) {
    aliases_.erase(found);
    return handle == 0 ? 0 : release_reference({header.nodeid, handle});
  }
  if (handle == 0) return is_flush ? 0 : EBADF;
  if (is_flush && (alias.purpose == ReopenPurpose::kMapping || alias.moving_thread == header.pid)) {
    alias.moving_thread.reset();
    return 0;
  }
  if (header.opcode == FUSE_IOCTL && alias.purpose == ReopenPurpose::kMapping) return EALREADY;
  return std::nullopt;
}

std::optional<int> ReopenedFiles::release_reference(HandleKey key) {
  const auto prepared = handles_.find(key);
  if (prepared == handles_.end()) return std::nullopt;
  if (--prepared->second.reference_count > 0) return 0;
  handles_.erase(prepared);
  return std::nullopt;
}

// The pending request keeps the kernel from releasing `handle`.
void ReopenedFiles::prepare_reopen(const fuse_in_header& header, uint64_t handle,
                                   ReopenPurpose purpose) {
  executor_.post([this, header, handle, purpose] {
    const KernelFile file = files_.get_file({.fh = handle});
    const bool is_needed =
        purpose == ReopenPurpose::kMapping ? files_.needs_cached_descriptor(file) : !file.is_direct;
    executor_.post_unlocked([this, header, file, is_needed] {
      if (!is_needed) return send_ioctl_reply(header.unique, EALREADY);
      std::unique_lock lock(mutex_);
      handles_.insert({{header.nodeid, file.handle.value}, {file.is_writable ? O_RDWR : O_RDONLY}});
      lock.unlock();
      send_ioctl_reply(header.unique, 0, file.handle.value);
    });
  });
}

void ReopenedFiles::attach_alias(const fuse_in_header& header, uint64_t alias_id, uint64_t handle) {
  std::unique_lock lock(mutex_);
  const auto alias = aliases_.find(alias_id);
  const auto prepared = handles_.find({header.nodeid, handle});
  if (alias == aliases_.end() || alias->second.handle != 0 || prepared == handles_.end() ||
      alias->second.access_mode != prepared->second.access_mode) {
    lock.unlock();
    return send_ioctl_reply(header.unique, EINVAL);
  }
  alias->second.handle = handle;
  ++prepared->second.reference_count;
  if (alias->second.purpose == ReopenPurpose::kMapping) {
    lock.unlock();
    return send_ioctl_reply(header.unique, 0);
  }
  alias->second.moving_thread = header.pid;
  prepared->second.is_replaced = true;
  lock.unlock();
  executor_.post([this, request_id = header.unique, handle] {
    files_.mark_direct({handle});
    executor_.post_unlocked([this, request_id] { send_ioctl_reply(request_id, 0); });
  });
}

void ReopenedFiles::send_ioctl_reply(uint64_t request_id, int code,
                                     std::optional<uint64_t> output) const {
  const fuse_ioctl_out result = {};
  send_message(device_, {.error = -code, .unique = request_id},
               code == 0 ? view_bytes(result) : std::span<const std::byte>(),
               output ? iovec{&*output, sizeof(*output)} : iovec());
}

}  // namespace mayfly
