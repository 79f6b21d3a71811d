#include "frontend/fuse/mount/server.h"

#include <sys/stat.h>
#include <sys/uio.h>

#include <cstdlib>
#include <fstream>
#include <functional>

#include "base/kernel_version.h"
#include "frontend/fuse/mount/dispatcher.h"
#include "frontend/fuse/mount/id_directory.h"
#include "frontend/fuse/mount/lease_monitor.h"
#include "frontend/fuse/mount/message.h"
#include "frontend/fuse/mount/private_files.h"
#include "frontend/fuse/mount/reopened_files.h"
#include "frontend/fuse/mount/session.h"
#include "frontend/fuse/read_mount/read_mount.h"
#include "fs/cache/file_cache.h"

namespace mayfly {
namespace {

/// FUSE_DIRECT_IO_ALLOW_MMAP (Linux 6.6) in the `flags2` of INIT. libfuse 3.14 does not know it, so
/// the server reads it from the request and adds it to the reply.
constexpr uint32_t kDirectMappingsFlag = 1 << (36 - 32);

/// The part of `front_end_bytes`, as a divisor, that holds the records of directories.
constexpr uint64_t kNodeMemoryDivisor = 12;

bool offers_direct_mappings(std::span<const std::byte> message) {
  const auto init = parse_message<fuse_init_in>(message);
  return init.header.opcode == FUSE_INIT && (init.arguments.flags2 & kDirectMappingsFlag) != 0;
}

bool does_yama_allow_inspection() {
  constexpr int kNoAttachScope = 3;
  int ptrace_scope = 0;
  std::ifstream("/proc/sys/kernel/yama/ptrace_scope") >> ptrace_scope;
  return ptrace_scope == 0 || (::geteuid() == 0 && ptrace_scope < kNoAttachScope);
}

/// Returns whether /proc shows the daemon the system calls of its user's processes.
bool can_inspect_callers() {
  constexpr ino_t kInitialPidNamespace = 0xEFFFFFFC;  // PROC_PID_INIT_INO
  struct stat status = {};
  if (::stat("/proc/self/ns/pid", &status) != 0 || status.st_ino != kInitialPidNamespace)
    return false;
  return does_yama_allow_inspection();
}

/// `DirectReads` fails some reads of callers that it cannot inspect. MAYFLY_FUSE_DIRECT_READS, 0 or
/// 1, overrides the choice where both modes store every `write`. See
/// journal/page-cache-correction.md.
bool should_use_direct_reads() {
#ifndef MAYFLY_OMIT_TEST_HOOKS
  // The test suite runs the mode of older kernels on any host.
  if (std::getenv("MAYFLY_TEST_CACHED_MODE") != nullptr) return false;
#endif
  if (does_writeback_zero_pages()) return true;
  const char* value = std::getenv("MAYFLY_FUSE_DIRECT_READS");
  return value != nullptr && *value != '\0' ? std::string_view(value) == "1"
                                            : can_inspect_callers();
}

class SessionServer final : public FuseServer {
 public:
  SessionServer(ThreadedExecutor& executor, FileSystem& file_system, ClientMemory& client_memory,
                int device, FileDescriptor clone, const MemoryBudget& budget)
      : channel_(executor, device,
                 budget.front_end_bytes - budget.front_end_bytes / kNodeMemoryDivisor,
                 std::bind_front(&SessionServer::process_message, this)),
        notifier_(executor, std::move(clone)),
        private_files_(executor, device, notifier_),
        page_cache_(
            executor, file_system, notifier_, private_files_, budget.mapped_page_bytes,
            std::bind_front(&SessionServer::may_hold_inode_lock, this),
            [this](pid_t thread) {
              return inspector_.try_query([thread] { return is_blocked_in_page_fault(thread); });
            }),
        inspector_(executor),
        resolver_(executor, file_system,
                  [this](pid_t thread) {
                    return inspector_.try_query([thread] { return find_rename_call(thread); });
                  }),
        names_(executor, file_system, resolver_, page_cache_, client_memory),
        write_calls_(file_system, page_cache_, private_files_, notifier_.get_sizes(), inspector_),
        locks_from_end_(file_system, page_cache_, private_files_, inspector_,
                        does_yama_allow_inspection()),
        files_(file_system, resolver_, page_cache_, &inspector_, &write_calls_, &locks_from_end_),
        reopened_files_(executor, device, files_),
        id_directory_(executor, device, file_system, page_cache_, notifier_),
        direct_reads_(executor, file_system, files_, page_cache_, notifier_, inspector_,
                      budget.client_bytes),
        shared_writes_(file_system, files_, page_cache_, notifier_),
        write_guard_(file_system, files_, write_calls_, shared_writes_, names_, page_cache_,
                     private_files_, inspector_),
        nodes_(budget.front_end_bytes / kNodeMemoryDivisor),
        dispatcher_{
            executor,
            channel_,
            nodes_,
            client_memory,
            notifier_,
            {file_system, page_cache_, resolver_, names_, files_, read_guard_, write_guard_}} {}

  Status start_session(MountDescriptors& descriptors, const std::filesystem::path& directory) {
    RETURN_IF_ERROR(notifier_.start_threads(descriptors.notifier_pipe));
    RETURN_IF_ERROR(notifier_.start_reply_threads(descriptors.main.device.get()));
    RETURN_IF_ERROR(inspector_.start_threads());
    const auto may_have_entry = [this](const EntryName& entry) {
      return nodes_.may_have_entry(entry.directory, entry.name);
    };
    resolver_.get_moved_files().set_kernel_entries(
        {std::bind_front(&SessionServer::wait_for_directory_lock, this), may_have_entry});
    resolver_.get_announced_calls().set_entry_filter(may_have_entry);
    resolver_.get_announced_calls().set_abandon_handler(
        [this](AnnouncedCalls::DeferredCreate create, bool has_process_ended) {
          dispatcher_.executor.spawn(files_.abandon_create(std::move(create), has_process_ended));
        });
    files_.set_read_mount_filter(
        [this](FileId file) { return read_mount_ && read_mount_->find_handle(file); });
    page_cache_.get_mapped_pages().set_client_memory(dispatcher_.client_memory);
    page_cache_.set_mapping_inspector(std::bind_front(&SessionServer::may_map_range, this));
    ASSIGN_OR_RETURN(session_, create_session(std::move(descriptors.main.device),
                                              make_fuse_callbacks(), &dispatcher_));
    RETURN_IF_ERROR(channel_.start_reading());
    RETURN_IF_ERROR(private_files_.start_threads(directory));
    files_.set_mount_device(private_files_.get_mount_device());
    direct_reads_.set_mount_device(private_files_.get_mount_device());
    return {};
  }

  Status start_read_mount(const ReadMount::Components& components, MountDescriptors& descriptors,
                          const std::filesystem::path& directory) {
    if (!descriptors.read.device) return {};
    ASSIGN_OR_RETURN(FileDescriptor id_directory, IdDirectory::open_directory(directory));
    ASSIGN_OR_RETURN(read_mount_,
                     ReadMount::create(components, descriptors, std::move(id_directory)));
    return {};
  }

  Task<MountState> update_mounts(MountUpdate update) {
    if (update.action == MountAction::kAnnounceWriter ||
        (update.action == MountAction::kWriteBack && !update.may_be_inode_locked)) {
      co_await page_cache_.prepare_for_remote_writer(update.file);
    }
    if (update.action == MountAction::kAnnounceWriter) co_return {};
    const bool has_read_nodes = read_mount_ && co_await read_mount_->update_mount(update);
    MountState state = co_await page_cache_.update_mount(update);
    state.has_readers |= has_read_nodes;
    if (read_mount_ && read_mount_->find_handle(update.file)) state.page_extent.reset();
    state.ignores_size = state.page_extent && locks_from_end_.try_ignore_size(update.file);
    co_return state;
  }

  PageCache& get_page_cache() { return page_cache_; }
  KernelFiles& get_kernel_files() override { return files_; }
  ReadMount* get_read_mount() override { return read_mount_.get(); }
  ClientMutations& get_client_mutations() override { return shared_writes_; }

 private:
  Task<bool> wait_for_directory_lock(EntryName entry) {
    bool has_had_locks = true;
    for (const uint64_t node : nodes_.list_nodes(entry.directory)) {
      const bool has_had_lock = co_await notifier_.wait_for_directory_lock(node, entry.name);
      has_had_locks = has_had_locks && has_had_lock;
    }
    co_return has_had_locks;
  }

  Task<bool> may_hold_inode_lock(pid_t thread) {
    const auto query = [thread] { return is_call_without_inode_lock(thread); };
    co_return !co_await inspector_.try_query(query);
  }

  Task<bool> may_map_range(pid_t thread, FileRange range) {
    const auto query = [thread, range, device = private_files_.get_mount_device()] {
      return is_range_unmapped(thread, range, device);
    };
    co_return !co_await inspector_.try_query(query);
  }

  void process_message(std::span<std::byte> message) {
    if (notifier_.process_message(message) || private_files_.process_message(message) ||
        reopened_files_.process_message(message) || id_directory_.process_message(message))
      return;
    const bool has_direct_mappings = offers_direct_mappings(message);
    if (has_direct_mappings && should_use_direct_reads()) files_.enable_direct_reads();
    process_request(*session_, message, has_direct_mappings ? kDirectMappingsFlag : 0);
  }

  FuseSession session_;
  FuseChannel channel_;
  Notifier notifier_;
  PrivateFiles private_files_;
  PageCache page_cache_;
  CallerInspector inspector_;
  PathResolver resolver_;
  NamespaceOperations names_;
  WriteCalls write_calls_;
  LocksFromEnd locks_from_end_;
  FileOperations files_;
  ReopenedFiles reopened_files_;
  IdDirectory id_directory_;
  DirectReads direct_reads_;
  SharedMemoryWrites shared_writes_;
  WriteGuard write_guard_;
  ReadGuard read_guard_{files_, direct_reads_, write_guard_};
  DirectoryNodes nodes_;
  Dispatcher dispatcher_;
  std::unique_ptr<ReadMount> read_mount_;
};

}  // namespace

Result<std::unique_ptr<FuseServer>> FuseServer::create(
    ThreadedExecutor& executor, FileSystem& file_system, FileCache& file_cache,
    Membership& membership, ClientMemory& client_memory, MountDescriptors descriptors,
    const std::filesystem::path& directory, const MemoryBudget& budget) {
  auto server = std::make_unique<SessionServer>(executor, file_system, client_memory,
                                                descriptors.main.device.get(),
                                                std::move(descriptors.main.clone), budget);
  RETURN_IF_ERROR(server->start_session(descriptors, directory));
  PageCache& page_cache = server->get_page_cache();
  RETURN_IF_ERROR(server->start_read_mount(
      {executor, file_system, file_cache, client_memory, page_cache}, descriptors, directory));
  executor.run_callback([&] {
    file_cache.set_mount_handler(std::bind_front(&SessionServer::update_mounts, server.get()));
    file_cache.set_cached_handles(server->get_read_mount());
    executor.spawn(monitor_lease(executor, membership, page_cache, server->get_read_mount()));
  });
  return server;
}

}  // namespace mayfly
