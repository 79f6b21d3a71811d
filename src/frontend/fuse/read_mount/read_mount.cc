#include "frontend/fuse/read_mount/read_mount.h"

#include <sys/stat.h>

#include "base/task_group.h"
#include "frontend/fuse/mount/channel.h"
#include "frontend/fuse/mount/client_interface.h"
#include "frontend/fuse/mount/session.h"
#include "frontend/fuse/operations/lock_conversion.h"
#include "frontend/fuse/read_mount/name_prefetcher.h"
#include "frontend/fuse/read_mount/read_operations.h"
#include "fs/api/client_memory.h"
#include "fs/api/posix_attributes.h"

namespace mayfly {
namespace {

/// No request has data, so only the first page of each buffer becomes resident.
constexpr uint64_t kChannelBytes = 3 * kMaxIoSize;

constexpr size_t kRevalidationConcurrency = 16;

class ReadSession final : public ReadMount {
 public:
  ReadSession(const Components& components, MountDescriptors& descriptors,
              FileDescriptor id_directory)
      : components_(components),
        root_(std::move(descriptors.read_root)),
        id_directory_(std::move(id_directory)),
        channel_(components.executor, descriptors.read.device.get(), kChannelBytes,
                 [this](std::span<std::byte> message) { process_request(*session_, message); }),
        notifier_(components.executor, std::move(descriptors.read.clone)),
        nodes_(components.executor, components.file_system, components.file_cache,
               components.client_memory, notifier_),
        pages_(components.executor, components.file_system, components.file_cache,
               components.page_cache, notifier_, nodes_),
        operations_(components.file_system, components.page_cache, nodes_, pages_),
        names_(components.executor, nodes_, pages_.get_threads(), root_.get()) {}

  Status start_session(MountDescriptors& descriptors) {
    RETURN_IF_ERROR(notifier_.start_threads(descriptors.notifier_pipe));
    RETURN_IF_ERROR(pages_.start_threads(root_.get()));
    ASSIGN_OR_RETURN(session_,
                     create_session(std::move(descriptors.read.device), make_callbacks(), this));
    return channel_.start_reading();
  }

  int get_root() const override { return root_.get(); }
  int get_id_directory() const override { return id_directory_.get(); }

  std::optional<FileHandle> find_handle(FileId file) const override {
    const ReadNodes::NodeList nodes = nodes_.list_nodes(file);
    return nodes.empty() ? std::nullopt : std::optional(nodes.back()->handle);
  }

  // The next `read` reports a failure.
  Task<bool> update_mount(MountUpdate update) override {
    if (update.action == MountAction::kWriteBack) co_return false;
    co_await nodes_.close_idle_nodes(update.file);
    const ReadNodes::NodeList nodes = nodes_.list_nodes(update.file);
    if (update.action == MountAction::kFindReaders) co_return !nodes.empty();
    for (const NodePointer& node : nodes)
      std::ignore = co_await pages_.revalidate_node(node, /*is_outdated=*/true);
    co_return !nodes.empty();
  }

  void prepare_open(FileId file, uint64_t version) override { names_.add_file(file, version); }

  Task<> close_idle_handles(FileId file) override { return nodes_.close_idle_nodes(file); }

  Task<> apply_local_changes(FileId file) override {
    co_await update_mount({file, MountAction::kApplyChanges});
  }

  void drop_all_pages() override {
    for (const NodePointer& node : nodes_.list_nodes_with_pages())
      components_.executor.spawn(pages_.drop_pages(node));
  }

  Task<> revalidate_files() override {
    const std::vector<NodePointer> nodes = nodes_.list_nodes_with_pages();
    const auto revalidate = [&](size_t index) -> Task<Status> {
      std::ignore = co_await pages_.revalidate_node(nodes[index], /*is_outdated=*/true);
      co_return {};
    };
    std::ignore = co_await run_concurrently(nodes.size(), kRevalidationConcurrency, revalidate);
  }

 private:
  static ReadSession& get_session(fuse_req_t request) {
    return *static_cast<ReadSession*>(::fuse_req_userdata(request));
  }

  /// Answers `request` with the task that `start(operations, request)` returns on the executor.
  template <bool kIsLookup = false>
  static void post_request(fuse_req_t request, auto start) {
    ReadSession& self = get_session(request);
    self.components_.executor.post([&self, start, thread = ::fuse_req_ctx(request)->pid,
                                    request = FuseRequest(request)]() mutable {
      auto operation = start(self.operations_, request).bind_process({thread, ::getsid});
      self.components_.executor.spawn(
          self.serve_request<kIsLookup>(std::move(request), std::move(operation)));
    });
  }

  template <bool kIsLookup, typename Reply>
  Task<> serve_request(FuseRequest request, Task<Result<Reply>> operation) {
    ClientCharge charge(components_.client_memory);
    charge.set_bytes(kRequestBytes);
    Result<Reply> result = co_await operation;
    if constexpr (kIsLookup) {
      // Unlike that of a GETATTR, the caller has no reference to the inode.
      if (result && result->is_ignored) co_await notifier_.has_inode(result->node_id);
    }
    components_.executor.post_unlocked(
        [this, request = std::move(request), result = std::move(result)]() mutable {
          if (result) return this->send_reply<kIsLookup>(request, *result);
          // An open file's inode is freed only during an eviction.
          request.send_error(result.get_code() == ESTALE ? EIO : result.get_error().to_errno());
        });
  }

  template <bool kIsLookup, typename Reply>
  void send_reply(FuseRequest& request, const Reply& reply) const {
    if constexpr (std::same_as<Reply, NodeReply>) {
      if (!kIsLookup && reply.is_ignored) notifier_.invalidate_attributes(reply.node_id);
      if (!kIsLookup) return request.send_reply(reply.attributes);
      request.send_reply(EntryReply{
          .attributes = reply.attributes, .node = reply.node_id.value, .is_permanent = true});
    } else {
      request.send_reply(reply);
    }
  }

  static void post_lock_request(fuse_req_t request, fuse_ino_t node, FileLock lock,
                                bool should_wait) {
    post_request(request, [=](ReadOperations& operations, FuseRequest& waiting) {
      return operations.set_lock(node, lock,
                                 should_wait ? waiting.watch_interruption() : std::stop_token());
    });
  }

  static void add_lock_callbacks(fuse_lowlevel_ops& callbacks) {
    callbacks.getlk = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* info,
                         struct flock* range) {
      post_request(request, [node, lock = decode_posix_lock(info->lock_owner, *range)](
                                ReadOperations& operations, FuseRequest&) {
        return operations.test_lock(node, lock);
      });
    };
    callbacks.setlk = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* info,
                         struct flock* range, int should_wait) {
      post_lock_request(request, node, decode_posix_lock(info->lock_owner, *range),
                        should_wait != 0);
    };
    callbacks.flock = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* info, int operation) {
      const uint64_t owner = get_flock_owner(node, info->lock_owner);
      post_lock_request(request, node, decode_flock(owner, operation), (operation & LOCK_NB) == 0);
    };
  }

  static void add_listing_callbacks(fuse_lowlevel_ops& callbacks) {
    callbacks.opendir = [](fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
      const bool is_private = get_session(request).pages_.has_thread(::fuse_req_ctx(request)->pid);
      is_private ? ::fuse_reply_open(request, info) : ::fuse_reply_err(request, ENOTCONN);
    };
    callbacks.readdirplus = [](fuse_req_t request, fuse_ino_t, size_t size, auto...) {
      post_request(request,
                   [&names = get_session(request).names_, size](ReadOperations&, FuseRequest&) {
                     return names.list_entries(size);
                   });
    };
  }

  static void serve_getattr(fuse_req_t request, fuse_ino_t node, fuse_file_info* info) {
    if (node == FUSE_ROOT_ID) {
      return FuseRequest(request).send_reply(
          Attributes{.id = kRootDirectory, .type = FileType::kDirectory, .mode = S_IXUSR});
    }
    post_request(request,
                 [node, has_file = info != nullptr](ReadOperations& operations, FuseRequest&) {
                   return operations.get_attributes(node, has_file);
                 });
  }

  static fuse_lowlevel_ops make_callbacks() {
    fuse_lowlevel_ops callbacks = {.getattr = serve_getattr};
    callbacks.init = [](void*, fuse_conn_info* connection) {
      // With AUTO_INVAL_DATA, each `read` sends a GETATTR.
      connection->want = connection->capable & (FUSE_CAP_ASYNC_READ | FUSE_CAP_AUTO_INVAL_DATA |
                                                FUSE_CAP_PARALLEL_DIROPS | FUSE_CAP_POSIX_LOCKS |
                                                FUSE_CAP_FLOCK_LOCKS | FUSE_CAP_READDIRPLUS);
      limit_requests(*connection);
    };
    callbacks.lookup = [](fuse_req_t request, fuse_ino_t, const char* name) {
      post_request</*kIsLookup=*/true>(
          request, [name = std::string(name)](ReadOperations& operations, FuseRequest&) {
            return operations.look_up(name);
          });
    };
    callbacks.forget = [](fuse_req_t request, fuse_ino_t node, uint64_t) {
      ReadSession& self = get_session(request);
      Executor& executor = self.components_.executor;
      executor.post([&self, &executor, node] { executor.spawn(self.nodes_.forget_node(node)); });
      ::fuse_reply_none(request);
    };
    // After ENOSYS the kernel sends no further OPEN or RELEASE. libfuse replies so to FLUSH.
    callbacks.open = [](fuse_req_t request, auto...) { ::fuse_reply_err(request, ENOSYS); };
    callbacks.ioctl = [](fuse_req_t request, fuse_ino_t node, unsigned command, auto...) {
      if (command != kTakeReadErrorCommand) return FuseRequest(request).send_error(ENOTTY);
      post_request(request, [=](ReadOperations& operations, FuseRequest&) {
        return operations.get_read_error(node);
      });
    };
    callbacks.read = [](fuse_req_t request, fuse_ino_t node, size_t length, off_t offset,
                        fuse_file_info*) {
      post_request(request, [=](ReadOperations& operations, FuseRequest&) {
        return operations.read_pages(node, offset, length);
      });
    };
    callbacks.statfs = [](fuse_req_t request, fuse_ino_t) {
      post_request(request, [&file_system = get_session(request).components_.file_system](
                                ReadOperations&, FuseRequest&) { return file_system.get_usage(); });
    };
    add_listing_callbacks(callbacks);
    add_lock_callbacks(callbacks);
    return callbacks;
  }

  const Components components_;
  const FileDescriptor root_;
  const FileDescriptor id_directory_;
  FuseSession session_;
  FuseChannel channel_;
  Notifier notifier_;
  ReadNodes nodes_;
  NodePages pages_;
  ReadOperations operations_;
  NamePrefetcher names_;
};

}  // namespace

Result<std::unique_ptr<ReadMount>> ReadMount::create(const Components& components,
                                                     MountDescriptors& descriptors,
                                                     FileDescriptor id_directory) {
  auto session = std::make_unique<ReadSession>(components, descriptors, std::move(id_directory));
  RETURN_IF_ERROR(session->start_session(descriptors));
  return session;
}

}  // namespace mayfly
