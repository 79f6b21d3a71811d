#include "frontend/fuse/mount/id_directory.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "frontend/fuse/mount/kernel_attributes.h"
#include "frontend/fuse/mount/message.h"
#include "frontend/fuse/mount/read_names.h"

namespace mayfly {
namespace {

/// No file id reaches this value.
constexpr uint64_t kIdDirectoryNode = UINT64_MAX - 2;

/// No entry has so long a name.
const std::string& get_id_directory_name() {
  static const std::string name = fmt::format("{:_<{}}", ".mayfly-files", kMaxNameLength + 1);
  return name;
}

}  // namespace

Result<FileDescriptor> IdDirectory::open_directory(const std::filesystem::path& mount_directory) {
  const std::filesystem::path path = mount_directory / get_id_directory_name();
  FileDescriptor directory(::open(path.c_str(), O_PATH | O_CLOEXEC));
  if (!directory) return make_system_error(errno, "cannot open the mount's directory of file ids");
  return directory;
}

bool IdDirectory::process_message(std::span<const std::byte> message) {
  const fuse_in_header header = parse_message<Empty>(message).header;
  const bool is_lookup = header.opcode == FUSE_LOOKUP;
  const auto* name = is_lookup ? reinterpret_cast<const char*>(&message[sizeof(header)]) : "";
  if (is_lookup && header.nodeid == FUSE_ROOT_ID && name == get_id_directory_name()) {
    const fuse_entry_out entry = {.nodeid = kIdDirectoryNode,
                                  .entry_valid = kUnlimitedSeconds,
                                  .attr = make_placeholder_attributes(kIdDirectoryNode, S_IFDIR)};
    send_message(device_, {.unique = header.unique}, view_bytes(entry));
    return true;
  }
  if (header.nodeid != kIdDirectoryNode || header.opcode == FUSE_FORGET) return false;
  if (header.opcode == FUSE_GETATTR) {
    const fuse_attr_out reply = {.attr = make_placeholder_attributes(kIdDirectoryNode, S_IFDIR)};
    send_message(device_, {.unique = header.unique}, view_bytes(reply));
  } else if (const std::optional<uint64_t> file = ipc::parse_name_number(name)) {
    executor_.post(
        [this, id = header.unique, file] { executor_.spawn(serve_lookup(id, {*file})); });
  } else {
    send_message(device_, {.error = -EACCES, .unique = header.unique});
  }
  return true;
}

Task<> IdDirectory::serve_lookup(uint64_t request_id, FileId file) {
  Result<Attributes> attributes = co_await file_system_.get_attributes(file);
  if (attributes && attributes->type != FileType::kRegular) attributes = Error{ENOENT};
  const bool is_ignored = attributes && page_cache_.must_ignore_reply(*attributes);
  executor_.post_unlocked([this, request_id, is_ignored, attributes = std::move(attributes)] {
    if (!attributes) {
      send_message(device_, {.error = -attributes.get_error().to_errno(), .unique = request_id});
      return;
    }
    if (is_ignored) notifier_.invalidate_attributes(attributes->id);
    const fuse_entry_out entry = {.nodeid = attributes->id.value,
                                  .entry_valid = kUnlimitedSeconds,
                                  .attr = convert_attributes(*attributes)};
    send_message(device_, {.unique = request_id}, view_bytes(entry));
  });
}

}  // namespace mayfly
