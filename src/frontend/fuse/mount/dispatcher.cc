#include "frontend/fuse/mount/dispatcher.h"

#include <unistd.h>

#include <concepts>
#include <cstring>

#include "frontend/fuse/mount/client_interface.h"
#include "frontend/fuse/mount/reopen_interface.h"
#include "frontend/fuse/mount/session.h"
#include "frontend/fuse/operations/lock_conversion.h"

namespace mayfly {
namespace {

/// Returns the file whose attributes in `result` the kernel must not adopt, if any.
template <typename Reply>
std::optional<FileId> record_attributes(PageCache& page_cache, const Result<Reply>& result) {
  if constexpr (std::same_as<Reply, Attributes>) {
    if (result && page_cache.must_ignore_reply(*result)) return result->id;
  } else if constexpr (std::derived_from<Reply, EntryReply>) {
    if (result && page_cache.must_ignore_reply(result->attributes)) return result->attributes.id;
  }
  return std::nullopt;
}

template <typename Reply>
Task<> serve_request(Dispatcher& dispatcher, FuseRequest request, Caller caller,
                     bool is_for_open_file, bool awaits_catch_up, Task<Result<Reply>> operation,
                     auto on_success) {
  ClientCharge charge(dispatcher.client_memory);
  charge.set_bytes(kRequestBytes);
  PageCache& page_cache = std::get<PageCache&>(dispatcher.components);
  Result<Reply> result = co_await std::move(operation).bind_process({caller.thread, ::getsid});
  // These replies reveal nothing of other nodes, and a node that is cut off cannot catch up.
  const bool is_local = std::same_as<Reply, IoctlReply> || std::same_as<Reply, FileSystemUsage> ||
                        (!result && result.get_error().to_errno() == EIO);
  if (awaits_catch_up && !is_local && page_cache.is_catching_up()) co_await page_cache.catch_up();
  if constexpr (std::is_void_v<decltype(on_success(dispatcher, *result))>) {
    if (result) on_success(dispatcher, *result);
  } else {
    if (result) co_await on_success(dispatcher, *result);
  }
  PathResolver& resolver = std::get<PathResolver&>(dispatcher.components);
  constexpr bool kIsPathWalk = std::same_as<Reply, EntryReply> || std::same_as<Reply, SymlinkReply>;
  if (result.get_code() == ESTALE) {
    // An open file's inode is freed only during an eviction, and there is no lookup to repeat.
    result = Error{is_for_open_file ? EIO : resolver.begin_retry(caller)};
  } else if (!kIsPathWalk) {
    // A thread's readahead can complete between the lookups of its next call.
    if (!is_for_open_file) resolver.get_moved_files().forget_lookups(caller);
    resolver.finish_request(caller);
  }
  const std::optional<FileId> protected_file = record_attributes(page_cache, result);
  dispatcher.executor.post_unlocked([&dispatcher, protected_file, request = std::move(request),
                                     result = std::move(result)]() mutable {
    if (protected_file) dispatcher.notifier.invalidate_attributes(*protected_file);
    if (result) {
      request.send_reply(*result);
    } else {
      request.send_error(result.get_error().to_errno());
    }
  });
}

Dispatcher& get_dispatcher(fuse_req_t request) {
  return *static_cast<Dispatcher*>(::fuse_req_userdata(request));
}

FileId get_file_id(fuse_req_t request, fuse_ino_t node) {
  return get_dispatcher(request).nodes.get_file_id(node);
}

bool is_placeholder(const auto& argument) {
  if constexpr (std::same_as<decltype(argument), const FileId&>) {
    return DirectoryNodes::is_placeholder(argument);
  } else {
    return false;
  }
}

/// Makes the kernel repeat a call that has found a placeholder and is no `rename`.
void refuse_placeholder(Dispatcher& dispatcher, FuseRequest request, Caller caller) {
  std::get<PathResolver&>(dispatcher.components).begin_retry(caller);
  dispatcher.executor.post_unlocked(
      [request = std::move(request)]() mutable { request.send_error(ESTALE); });
}

/// Answers `request` with the result of `method`, which runs on the executor. It receives
/// `arguments`, which must not point into the request's buffer, and, if it takes one, a leading
/// `Caller` or a trailing token that signals an interruption. Before a successful reply,
/// `on_success(dispatcher, reply)`, which may be a task, records its effect on the kernel.
template <typename Method, typename Component, typename... Arguments>
void post_recorded_request(fuse_req_t request, auto on_success, Method Component::* method,
                           Arguments... arguments) {
  Dispatcher& dispatcher = get_dispatcher(request);
  const Caller caller = {::fuse_req_ctx(request)->uid, ::fuse_req_ctx(request)->pid};
  dispatcher.executor.post([&dispatcher, on_success, method, caller, request = FuseRequest(request),
                            ... arguments = std::move(arguments)]() mutable {
    if ((is_placeholder(arguments) || ...))
      return refuse_placeholder(dispatcher, std::move(request), caller);
    Component& component = std::get<Component&>(dispatcher.components);
    const auto serve = [&](auto task) {
      constexpr bool kIsForOpenFile = (std::same_as<Arguments, fuse_file_info> || ...);
      // The catch-up may wait for the page locks and writebacks that their requests block.
      constexpr bool kAwaitsCatchUp =
          !std::same_as<Component, ReadGuard> && !std::same_as<Component, WriteGuard>;
      dispatcher.executor.spawn(serve_request(dispatcher, std::move(request), caller,
                                              kIsForOpenFile, kAwaitsCatchUp, std::move(task),
                                              on_success));
    };
    if constexpr (std::invocable<decltype(method), Component&, Caller, Arguments...>) {
      serve((component.*method)(caller, std::move(arguments)...));
    } else if constexpr (std::invocable<decltype(method), Component&, Arguments...,
                                        std::stop_token>) {
      const std::stop_token interruption = request.watch_interruption();
      serve((component.*method)(std::move(arguments)..., interruption));
    } else {
      serve((component.*method)(std::move(arguments)...));
    }
  });
}

void post_request(fuse_req_t request, auto method, auto... arguments) {
  post_recorded_request(request, [](Dispatcher&, const auto&) {}, method, std::move(arguments)...);
}

/// As `post_request`, for a `method` that takes a directory and a name, and yields that entry.
void post_entry_request(fuse_req_t request, auto method, fuse_ino_t parent, const char* name,
                        auto... arguments) {
  const auto assign_node = [entry = KernelEntry(parent, name)](Dispatcher& dispatcher,
                                                               EntryReply& reply) {
    reply.node = dispatcher.nodes.add_reference(entry, reply.attributes);
  };
  post_recorded_request(request, assign_node, method, get_file_id(request, parent),
                        std::string(name), std::move(arguments)...);
}

void configure_connection(void* dispatcher, fuse_conn_info* connection) {
  constexpr unsigned kCapabilities = FUSE_CAP_ASYNC_READ | FUSE_CAP_ATOMIC_O_TRUNC |
                                     FUSE_CAP_AUTO_INVAL_DATA | FUSE_CAP_PARALLEL_DIROPS |
                                     FUSE_CAP_CACHE_SYMLINKS | FUSE_CAP_POSIX_LOCKS |
                                     FUSE_CAP_FLOCK_LOCKS | FUSE_CAP_IOCTL_DIR;
  connection->want = connection->capable & kCapabilities;
  if (std::get<FileOperations&>(static_cast<Dispatcher*>(dispatcher)->components)
          .uses_direct_reads()) {
    // A new size or mtime then leaves the pages below that size cached.
    connection->want ^= FUSE_CAP_AUTO_INVAL_DATA | FUSE_CAP_EXPLICIT_INVAL_DATA;
    // Otherwise io_uring continues a short read at its original offset.
    connection->want |= FUSE_CAP_ASYNC_DIO;
  }
  limit_requests(*connection);
}

/// `handle` is set for `ftruncate`.
Task<> prepare_attribute_reply(Dispatcher& dispatcher, Attributes& attributes, bool is_truncate,
                               std::optional<FileHandle> handle, pid_t thread) {
  if (handle)
    co_await std::get<FileOperations&>(dispatcher.components).record_truncate(*handle, thread);
  co_await std::get<PageCache&>(dispatcher.components)
      .prepare_forced_reply(attributes, is_truncate);
  if (is_truncate) std::get<WriteGuard&>(dispatcher.components).finish_truncate(attributes.id);
}

void add_attribute_callbacks(fuse_lowlevel_ops& callbacks) {
  callbacks.lookup = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    const auto prepare_reply = [entry = KernelEntry(parent, name)](Dispatcher& dispatcher,
                                                                   EntryReply& reply) {
      reply.node = dispatcher.nodes.add_reference(entry, reply.attributes, reply.needs_alias);
      return std::get<PageCache&>(dispatcher.components).repair_link_count(reply.attributes);
    };
    post_recorded_request(request, prepare_reply, &NamespaceOperations::look_up,
                          get_file_id(request, parent), std::string(name));
  };
  callbacks.forget = [](fuse_req_t request, fuse_ino_t node, uint64_t count) {
    get_dispatcher(request).nodes.remove_references(node, count);
    ::fuse_reply_none(request);
  };
  callbacks.getattr = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info* info) {
    if (info) return post_request(request, &FileOperations::get_open_file_attributes, *info);
    post_request(request, &FileOperations::get_attributes, get_file_id(request, inode));
  };
  callbacks.setattr = [](fuse_req_t request, fuse_ino_t inode, struct stat* values, int fields,
                         fuse_file_info* info) {
    const bool is_truncate = (fields & FUSE_SET_ATTR_SIZE) != 0;
    const auto handle =
        is_truncate && info != nullptr ? std::optional(FileHandle{info->fh}) : std::nullopt;
    const auto prepare_reply = [is_truncate, handle, thread = ::fuse_req_ctx(request)->pid](
                                   Dispatcher& dispatcher, Attributes& attributes) {
      return prepare_attribute_reply(dispatcher, attributes, is_truncate, handle, thread);
    };
    post_recorded_request(request, prepare_reply, &WriteGuard::set_attributes,
                          get_file_id(request, inode), *values, fields, handle);
  };
  callbacks.access = [](fuse_req_t request, fuse_ino_t inode, int access) {
    post_request(request, &PathResolver::check_access, get_file_id(request, inode), access);
  };
  callbacks.readlink = [](fuse_req_t request, fuse_ino_t inode) {
    post_request(request, &NamespaceOperations::read_symlink, get_file_id(request, inode));
  };
  callbacks.statfs = [](fuse_req_t request, fuse_ino_t) {
    post_request(request, &FileSystem::get_usage);
  };
}

void add_directory_callbacks(fuse_lowlevel_ops& callbacks) {
  callbacks.mknod = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                       dev_t) {
    post_entry_request(request, &NamespaceOperations::make_node, parent, name, mode);
  };
  callbacks.mkdir = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode) {
    post_entry_request(request, &NamespaceOperations::make_directory, parent, name, mode);
  };
  callbacks.symlink = [](fuse_req_t request, const char* target, fuse_ino_t parent,
                         const char* name) {
    post_entry_request(request, &NamespaceOperations::make_symlink, parent, name,
                       std::string(target));
  };
  callbacks.link = [](fuse_req_t request, fuse_ino_t inode, fuse_ino_t parent, const char* name) {
    const auto prepare_reply = [entry = KernelEntry(parent, name)](Dispatcher& dispatcher,
                                                                   EntryReply& reply) {
      reply.node = dispatcher.nodes.add_reference(entry, reply.attributes);
      return std::get<PageCache&>(dispatcher.components)
          .prepare_forced_reply(reply.attributes, /*is_truncate=*/false);
    };
    post_recorded_request(request, prepare_reply, &NamespaceOperations::make_link,
                          get_file_id(request, parent), std::string(name),
                          get_file_id(request, inode));
  };
  callbacks.unlink = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    post_request(request, &NamespaceOperations::unlink_file, get_file_id(request, parent),
                 std::string(name));
  };
  callbacks.rmdir = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    const KernelEntry entry(parent, name);
    const auto remove_node = [entry](Dispatcher& dispatcher, Empty) {
      dispatcher.nodes.remove_entry(entry);
    };
    post_recorded_request(request, remove_node, &NamespaceOperations::remove_directory,
                          get_file_id(request, parent), std::string(name),
                          get_dispatcher(request).nodes.find_directory(entry));
  };
  callbacks.rename = [](fuse_req_t request, fuse_ino_t parent, const char* name,
                        fuse_ino_t new_parent, const char* new_name, unsigned flags) {
    const auto move_node =
        [source = KernelEntry(parent, name), target = KernelEntry(new_parent, new_name)](
            Dispatcher& dispatcher, Empty) { dispatcher.nodes.move_entry(source, target); };
    post_recorded_request(request, move_node, &NamespaceOperations::rename_entry,
                          get_file_id(request, parent), std::string(name),
                          get_file_id(request, new_parent), std::string(new_name), flags,
                          get_dispatcher(request).nodes.find_directory({new_parent, new_name}));
  };
  callbacks.opendir = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info* info) {
    post_request(request, &NamespaceOperations::open_directory, get_file_id(request, inode),
                 get_dispatcher(request).nodes.get_parent_id(inode), info->flags);
  };
  callbacks.readdir = [](fuse_req_t request, fuse_ino_t, size_t size, off_t offset,
                         fuse_file_info* info) {
    post_request(request, &NamespaceOperations::read_directory, info->fh, offset, size);
  };
  callbacks.releasedir = [](fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
    post_request(request, &NamespaceOperations::release_directory, info->fh);
  };
}

void add_file_callbacks(fuse_lowlevel_ops& callbacks) {
  callbacks.create = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                        fuse_file_info* info) {
    post_entry_request(request, &FileOperations::create_file, parent, name, mode, info->flags);
  };
  callbacks.open = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info* info) {
    post_request(request, &FileOperations::open_file, get_file_id(request, inode), info->flags);
  };
  callbacks.read = [](fuse_req_t request, fuse_ino_t, size_t size, off_t offset,
                      fuse_file_info* info) {
    post_request(request, &ReadGuard::read_file, FuseChannel::get_request_id(), *info, offset,
                 size);
  };
  callbacks.write = [](fuse_req_t request, fuse_ino_t, const char* data, size_t size, off_t offset,
                       fuse_file_info* info) {
    // `data` points into the channel's buffer, which is not constant.
    const auto bytes = std::as_writable_bytes(std::span(const_cast<char*>(data), size));
    post_request(request, &WriteGuard::write_file, *info, ::fuse_req_ctx(request)->pid, offset,
                 get_dispatcher(request).channel.retain_payload(bytes));
  };
  callbacks.fallocate = [](fuse_req_t request, fuse_ino_t, int mode, off_t offset, off_t length,
                           fuse_file_info* info) {
    post_request(request, &FileOperations::allocate_range, *info, ::fuse_req_ctx(request)->pid,
                 mode, offset, length);
  };
  callbacks.flush = [](fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
    post_request(request, &ReadGuard::flush_file, *info, ::fuse_req_ctx(request)->pid);
  };
  callbacks.fsync = [](fuse_req_t request, fuse_ino_t, int, fuse_file_info* info) {
    post_request(request, &WriteGuard::sync_file, *info);
  };
  callbacks.release = [](fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
    post_request(request, &ReadGuard::release_file, *info);
  };
}

void add_ioctl_callback(fuse_lowlevel_ops& callbacks) {
  callbacks.ioctl = [](fuse_req_t request, fuse_ino_t inode, unsigned command, void* argument,
                       fuse_file_info* info, unsigned flags, const void* input, size_t input_size,
                       size_t) {
    if (uint64_t number = 0; command == kWriteBackCommand && input_size == sizeof(number)) {
      std::memcpy(&number, input, sizeof(number));
      return post_request(request, &FileOperations::write_back_mappings, number);
    }
    if (AnnouncedCall call; command == kAnnounceCallCommand && input_size == sizeof(call) &&
                            (flags & FUSE_IOCTL_DIR) != 0) {
      std::memcpy(&call, input, sizeof(call));
      return post_request(request, &NamespaceOperations::announce_call, info->fh, call);
    }
    if (uint64_t number = 0; command == kCreateAheadCommand && input_size == sizeof(number)) {
      std::memcpy(&number, input, sizeof(number));
      return post_request(request, &FileOperations::create_ahead, number);
    }
    if (command == kAnnounceWatchCommand) return post_request(request, &WriteGuard::announce_watch);
    if (command == kCancelWritesCommand && (flags & FUSE_IOCTL_DIR) == 0)
      return post_request(request, &WriteGuard::cancel_writes, *info);
    if (command == kDeclareCheckpointCommand)
      return post_request(request, &NamespaceOperations::declare_checkpoint);
    if (command == kLockDirectoryCommand && (flags & FUSE_IOCTL_DIR) != 0) {
      return post_request(request, &NamespaceOperations::lock_directory,
                          get_file_id(request, inode), info->fh,
                          static_cast<int>(reinterpret_cast<intptr_t>(argument)));
    }
    if (command == kSetAppendModeCommand && (flags & FUSE_IOCTL_DIR) == 0) {
      return post_request(request, &FileOperations::set_append_mode, *info,
                          static_cast<AppendMode>(reinterpret_cast<intptr_t>(argument)));
    }
    if (command == kTakeReadErrorCommand && (flags & FUSE_IOCTL_DIR) == 0) {
      return post_request(request, &ReadGuard::take_read_error, *info,
                          ::fuse_req_ctx(request)->pid);
    }
    if (command != kGetHandleCommand) return FuseRequest(request).send_error(ENOTTY);
    ::fuse_reply_ioctl(request, 0, &info->fh, sizeof(info->fh));
  };
}

void add_lock_callbacks(fuse_lowlevel_ops& callbacks) {
  callbacks.getlk = [](fuse_req_t request, fuse_ino_t, fuse_file_info* info, struct flock* lock) {
    post_request(request, &FileOperations::test_lock, FileHandle{info->fh},
                 decode_posix_lock(info->lock_owner, *lock));
  };
  callbacks.setlk = [](fuse_req_t request, fuse_ino_t, fuse_file_info* info, struct flock* lock,
                       int should_wait) {
    post_request(request, &FileOperations::set_lock, *info,
                 decode_posix_lock(info->lock_owner, *lock), should_wait != 0,
                 ::fuse_req_ctx(request)->pid);
  };
  callbacks.flock = [](fuse_req_t request, fuse_ino_t, fuse_file_info* info, int operation) {
    // `lock_owner` encodes a kernel address, which the next open may reuse before the release.
    post_request(request, &FileOperations::set_lock, *info, decode_flock(info->fh, operation),
                 (operation & LOCK_NB) == 0, ::fuse_req_ctx(request)->pid);
  };
}

}  // namespace

fuse_lowlevel_ops make_fuse_callbacks() {
  fuse_lowlevel_ops callbacks = {.init = configure_connection};
  add_attribute_callbacks(callbacks);
  add_directory_callbacks(callbacks);
  add_file_callbacks(callbacks);
  add_ioctl_callback(callbacks);
  add_lock_callbacks(callbacks);
  return callbacks;
}

}  // namespace mayfly
