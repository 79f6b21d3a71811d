#include "frontend/ipc/path_requests.h"

#include <unistd.h>

#include <climits>
#include <cstring>

#include "client/protocol/path_walk.h"
#include "frontend/ipc/mirror_writer.h"
#include "fs/cache/file_cache.h"

namespace mayfly::ipc {
namespace {

/// A lookup may inspect the system call of its caller's id. A request through shared memory is part
/// of no system call, and its session's id is that of the main thread, which may be in any.
constexpr CallingProcess kCallerWithoutSystemCall{0, ::getsid};

/// Returns whether the kernel must serve the call: its GETATTR also updates the mappings of a file
/// that is being written, and such a file is opened on the main mount.
bool needs_kernel(const FileState& file, ResolvePurpose purpose) {
  const bool is_written_here = file.activity && file.activity->writable_handle_count > 0;
  return is_written_here ||
         (file.inode.attributes.has_writer &&
          (purpose == ResolvePurpose::kReading || file.read_only_handle_count > 0));
}

Task<Result<Attributes>> refuse_lookup() { co_return Error{kUseMount}; }

Task<Result<Attributes>> get_attributes(const Context& context, FileId file,
                                        ResolvePurpose purpose) {
  return purpose == ResolvePurpose::kTraversal
             ? context.file_system.get_attributes_for_opening(file)
             : context.file_system.get_attributes(file);
}

Task<Result<Attributes>> look_up(const Context& context, EntryName name, ResolvePurpose purpose) {
  FileSystem& file_system = context.file_system;
  if (purpose == ResolvePurpose::kTraversal) {
    return file_system.look_up_for_opening(name.directory, std::move(name.name));
  }
  // The kernel would repeat the request for the inode.
  if (const FileRef known = context.cache.find_name(name); known && needs_kernel(*known, purpose)) {
    return refuse_lookup();
  }
  return purpose == ResolvePurpose::kReading
             ? file_system.look_up_for_reading(name.directory, std::move(name.name))
             : file_system.look_up(name.directory, std::move(name.name));
}

/// Exports every name and file on the way.
Task<Result<Attributes>> walk_path(const Context& context, FileId start, std::string_view path,
                                   ResolvePurpose purpose) {
  static const uid_t user = ::geteuid();
  const auto get_step_purpose = [&] {
    return path.find_first_not_of('/') == std::string_view::npos ? purpose
                                                                 : ResolvePurpose::kTraversal;
  };
  CO_ASSIGN_OR_RETURN(Attributes file, co_await get_attributes(context, start, get_step_purpose()));
  bool is_exported = context.cache.export_file(file.id);
  for (std::string_view name; !(name = take_path_name(path)).empty();) {
    if (!can_look_up(user, file, name)) co_return Error{kUseMount};
    Task<Result<Attributes>> step =
        name == "." ? get_attributes(context, file.id, get_step_purpose())
                    : look_up(context, {file.id, std::string(name)}, get_step_purpose());
    CO_ASSIGN_OR_RETURN(file, co_await step);
    is_exported = context.cache.export_file(file.id);
  }
  if (!is_exported && (purpose == ResolvePurpose::kReading ||
                       needs_kernel(*context.cache.get_file(file.id), purpose))) {
    co_return Error{kUseMount};
  }
  co_return file;
}

}  // namespace

Task<Reply> serve_resolve_path(const Context& context, Request request,
                               std::span<std::byte> buffer) {
  if (request.length > std::min<uint64_t>(buffer.size(), PATH_MAX) ||
      request.flags > static_cast<uint32_t>(ResolvePurpose::kReading)) {
    co_return Reply{kUseMount};
  }
  const std::string path(reinterpret_cast<const char*>(buffer.data()), request.length);
  const Result<Attributes> file =
      co_await walk_path(context, request.file, path, static_cast<ResolvePurpose>(request.flags))
          .bind_process(kCallerWithoutSystemCall);
  if ((file || file.get_code() == ENOENT) && context.kernel_files.is_catching_up())
    co_await context.kernel_files.catch_up();
  // A writer's close ends its registration before it updates this node's mappings.
  if (file && !context.kernel_files.is_kernel_current(*file)) co_return Reply{kUseMount};
  // After any other error, the kernel's attempt does not cost another timeout.
  if (!file) {
    const int code = file.get_error().to_errno();
    co_return Reply{code == ENOENT || code == EIO ? code : kUseMount};
  }
  static_assert(sizeof(AttributeEntry) <= kMinBufferSize / kSlotCount);
  const AttributeEntry entry = make_attribute_entry(*context.cache.get_file(file->id), *file);
  std::memcpy(buffer.data(), &entry, sizeof(entry));
  co_return Reply{};
}

}  // namespace mayfly::ipc
