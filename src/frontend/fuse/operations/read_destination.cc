#include "frontend/fuse/operations/read_destination.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <optional>
#include <sstream>
#include <vector>

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "frontend/fuse/inspection/system_call.h"
#include "fs/api/posix_attributes.h"

namespace mayfly {
namespace {

struct Mapping {
  AddressRange addresses;
  FileId file;
  uint64_t offset = 0;
};

std::vector<Mapping> find_writable_mappings(const std::string& maps, dev_t device) {
  const std::string device_field = fmt::format(" {:02x}:{:02x} ", major(device), minor(device));
  std::vector<Mapping> mappings;
  for (const auto line : absl::StrSplit(maps, '\n')) {
    if (!absl::StrContains(line, device_field)) continue;
    uintptr_t begin = 0;
    uintptr_t end = 0;
    char separator = 0;
    std::string permissions;
    uint64_t offset = 0;
    unsigned major_number = 0;
    unsigned minor_number = 0;
    uint64_t inode_number = 0;
    std::istringstream(std::string(line)) >> std::hex >> begin >> separator >> end >> permissions >>
        offset >> major_number >> separator >> minor_number >> std::dec >> inode_number;
    if (permissions.ends_with('s') && permissions[1] == 'w' &&
        makedev(major_number, minor_number) == device) {
      mappings.push_back({{begin, end - begin}, decode_inode_number(inode_number), offset});
    }
  }
  return mappings;
}

std::optional<TransferCall> find_read_call(pid_t thread, int max_attempt_count) {
  const std::optional<SystemCall> call = find_system_call(thread, max_attempt_count);
  if (!call) return std::nullopt;
  switch (call->number) {
    case SYS_sendfile:
    case SYS_splice:
    case SYS_copy_file_range:
    case SYS_execve:
    case SYS_execveat:
      return TransferCall();
    case SYS_read:
    case SYS_pread64:
    case SYS_readv:
    case SYS_preadv:
    case SYS_preadv2:
      return decode_transfer_call(thread, *call);
    default:
      return std::nullopt;
  }
}

}  // namespace

bool has_writable_mapping(const std::string& maps, dev_t device, FileId file,
                          AddressRange addresses) {
  return std::ranges::any_of(find_writable_mappings(maps, device), [&](const Mapping& mapping) {
    return mapping.file == file && mapping.addresses.begin < addresses.begin + addresses.length &&
           addresses.begin < mapping.addresses.begin + mapping.addresses.length;
  });
}

bool is_range_unmapped(pid_t thread, FileRange range, dev_t device) {
  const std::string maps = read_thread_file(thread, "maps");
  const auto overlaps_range = [&](const Mapping& mapping) {
    return mapping.file == range.file && mapping.offset < range.end &&
           range.begin < mapping.offset + mapping.addresses.length;
  };
  return !maps.empty() &&
         std::ranges::none_of(find_writable_mappings(maps, device), overlaps_range);
}

ReadDestination find_read_destination(pid_t thread, FileRange source, dev_t device) {
  const std::string maps = read_thread_file(thread, "maps");
  const std::vector<Mapping> mappings = find_writable_mappings(maps, device);
  if (mappings.empty()) return {.is_unknown = maps.empty(), .may_be_asynchronous = maps.empty()};
  const bool has_ring = has_io_ring(maps);
  const std::optional<TransferCall> call =
      find_read_call(thread, has_ring ? kAsynchronousAttemptCount : kSynchronousAttemptCount);
  if (!call || (has_ring && !is_descriptor_of(thread, call->descriptor, source.file))) {
    ReadDestination unknown = {.is_unknown = !has_ring, .may_be_asynchronous = true};
    for (const Mapping& mapping : mappings) unknown.mapped_files.push_back(mapping.file);
    return unknown;
  }
  ReadDestination destination;
  uint64_t next_offset = call->offset;
  for (const AddressRange& buffer : call->buffers) {
    const uint64_t offset = std::exchange(next_offset, next_offset + buffer.length);
    const auto get_address = [&](uint64_t position) {
      return buffer.begin + (std::clamp(position, offset, next_offset) - offset);
    };
    for (const auto& [addresses, file, mapped_offset] : mappings) {
      const uint64_t begin = std::max(get_address(source.begin), addresses.begin);
      const uint64_t end = std::min(get_address(source.end), addresses.begin + addresses.length);
      if (begin >= end) continue;
      const uint64_t target_offset = mapped_offset + (begin - addresses.begin);
      destination.mapped_buffers.push_back(
          {offset + (begin - buffer.begin), {file, target_offset, target_offset + (end - begin)}});
    }
  }
  return destination;
}

bool is_waiting_for_ofd_lock(pid_t thread) {
  const std::optional<SystemCall> call = find_system_call(thread, /*max_attempt_count=*/1);
  return call && call->number == SYS_fcntl && call->arguments[1] == F_OFD_SETLKW;
}

}  // namespace mayfly
