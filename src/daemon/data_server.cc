#include "daemon/data_server.h"

#include <malloc.h>

#include <ctime>
#include <thread>

#include "base/arena_populator.h"
#include "base/shared_pages.h"
#include "daemon/background_log.h"
#include "daemon/control_server.h"
#include "daemon/node_checks.h"
#include "daemon/store_access.h"
#include "frontend/fuse/inspection/creating_call.h"
#include "frontend/fuse/mount/server.h"
#include "frontend/ipc/server.h"
#include "frontend/s3/server.h"
#include "fs/api/handle_charges.h"
#include "fs/cache/file_cache.h"
#include "fs/io/write_behind.h"
#include "node/node.h"
#include "runtime/tcp/tcp_transport.h"
#include "staging/archive/change_fence.h"
#include "staging/archive/posix_archive.h"
#include "staging/archive/thread_pool.h"
#include "staging/job/plan_holders.h"
#include "staging/transfer/service.h"

namespace mayfly {
namespace {

/// Each arena keeps freed memory of its own, which a small daemon cannot afford.
constexpr uint64_t kMemoryPerMallocArena = kGiB;

Duration get_processor_time() { return std::clock() * (Duration(1s) / CLOCKS_PER_SEC); }

uint32_t count_protected_copies(const View& view, NodeId node) {
  uint32_t count = 0;
  for (ShardId shard; shard.value < view.get_shard_count(); ++shard.value) {
    const auto& [primary, backup, primary_since, state] = view.get_assignment(shard);
    if (state == ShardState::kProtected && (primary.node == node || backup.node == node)) ++count;
  }
  return count;
}

class DataServer {
 public:
  DataServer(DataServerOptions options, const Secret& secret, const MessagePipe& supervisor)
      : options_(std::move(options)),
        secret_(secret),
        supervisor_(supervisor),
        archive_threads_(get_staging_concurrency(get_budget().staging_bytes)),
        fallback_threads_(get_staging_concurrency(get_budget().staging_bytes)),
        staging_threads_(get_staging_concurrency(get_budget().staging_bytes)) {}

  Status start_serving(MountDescriptors descriptors, const Mount& mount) {
    limit_memory();
    if (const auto& size = options_.resources.commit_reserve)
      RETURN_IF_ERROR(create_commit_reserve(*size));
    ASSIGN_OR_RETURN(block_memory_,
                     ipc::SharedMemory::create(
                         "mayfly-blocks", get_shared_page_bytes() + get_budget().block_cache_bytes,
                         ipc::ClientAccess::kReadOnly));
    RETURN_IF_ERROR(
        create_shared_pages(block_memory_.mapping.get_bytes().first(get_shared_page_bytes())));
    ASSIGN_OR_RETURN(
        executor_,
        ThreadedExecutor::create(
            {options_.resources.thread_count, options_.resources.poll_duration,
             options_.resources.bulk_thread_count, options_.resources.has_home_thread,
             options_.resources.allocation_cache_bytes, options_.resources.is_partitioned}));
    if (get_budget().store_bytes >= kMinPopulatedLimitBytes)
      arena_populator_ = std::jthread(run_arena_populator);
    RETURN_IF_ERROR(create_transport());
    if (!options_.disk_files.empty())
      disk_ =
          create_striped_file_disk(executor_->get_partitions().server,
                                   std::move(options_.disk_files), options_.resources.disk_bytes);
    executor_->run_callback([this] { create_protocol_stack(); });
    charging_file_system_ =
        create_charging_file_system(get_application_file_system(), node_->get_client_memory());
    FileSystem& file_system = *charging_file_system_;
    ASSIGN_OR_RETURN(
        fuse_server_,
        FuseServer::create(*executor_, file_system, node_->get_file_cache(), *membership_,
                           node_->get_client_memory(), std::move(descriptors),
                           mount.get_directory(), get_budget()));
    const ipc::Context context{file_system,
                               node_->get_file_cache(),
                               node_->get_prefetcher(),
                               *membership_,
                               fuse_server_->get_kernel_files(),
                               block_memory_.descriptor.get(),
                               fuse_server_->get_read_mount(),
                               &fuse_server_->get_client_mutations(),
                               get_shared_page_bytes()};
    ASSIGN_OR_RETURN(ipc_server_,
                     ipc::Server::create(*executor_, context, mount.get_source_name(),
                                         get_budget().ipc_bytes - get_shared_page_bytes()));
    RETURN_IF_ERROR(create_s3_server());
    control_server_.emplace(std::move(options_.control_listener.socket),
                            ControlService::kDataProcess, secret_, 0,
                            [this] { return open_control_session(); });
    return {};
  }

 private:
  /// Belongs to the executor. A request in progress keeps it beyond the end of its connection.
  using StagingSlot = std::shared_ptr<std::unique_ptr<StagingSession>>;

  const MemoryBudget& get_budget() const { return options_.resources.budget; }

  uint64_t get_shared_page_bytes() const {
    return compute_shared_page_bytes(get_budget().readahead_bytes);
  }

  void limit_memory() const {
    const uint64_t arena_count =
        std::clamp<uint64_t>(options_.resources.memory_bytes / kMemoryPerMallocArena, 1,
                             options_.resources.thread_count);
    ::mallopt(M_ARENA_MAX, static_cast<int>(arena_count));
    enforce_memory_budget(get_budget());
  }

  Status create_transport() {
    const TcpTransportOptions options{
        .self = options_.rank,
        .addresses = options_.roster.addresses,
        .request_bytes = get_budget().request_bytes,
        .replication_bytes = get_budget().replication_bytes,
        .backfill_bytes = get_budget().backfill_receive_bytes,
        .data_connection_count = options_.resources.connection_count,
        .replication_connection_count = options_.resources.connection_count};
    RETURN_IF_ERROR(reserve_descriptors(options_.settings.node_count, options_.resources));
    ASSIGN_OR_RETURN(transport_,
                     create_tcp_transport(
                         *executor_, std::move(options_.transport_listener.socket),
                         derive_transport_secret(secret_, options_.roster.host_indexes), options));
    return {};
  }

  void create_protocol_stack() {
    const Layout layout{kShardsPerNode * options_.settings.node_count};
    const Partitions partitions = executor_->get_partitions();
    cluster_.emplace(partitions, *transport_, options_.rank,
                     get_timeout_factor(options_.settings.node_count));
    store_ = create_store(partitions.server, disk_.get(),
                          {get_budget().store_bytes, options_.resources.disk_bytes});
    const Address& address = options_.transport_listener.address;
    cluster_->start_membership(
        {.domain_ids = options_.first_domain_ids,
         .shard_count = layout.shard_count,
         .incarnation = options_.incarnation,
         .address = address.to_string(),
         .own_domain_id = make_domain_id(options_.roster.domains.domain_names[options_.rank.value]),
         .exited_predecessor = options_.exited_predecessor,
         .first_addresses = std::move(options_.first_addresses),
         .has_predecessor_exited = std::bind_front(is_listener_closed, address),
         .startup_grace = options_.settings.deadline,
         .get_processor_time = get_processor_time});
    endpoint_ = &cluster_->get_client().endpoint;
    membership_ = &cluster_->get_client().membership;
    membership_->add_observer([this](const auto&...) {
      count_reprotected_shards();
      report_replacement();
    });
    MemoryBudget budget = get_budget();
    const uint64_t write_behind_bytes =
        options_.settings.uses_write_behind ? budget.client_bytes / 2 : 0;
    budget.client_bytes -= write_behind_bytes;
    node_.emplace(*cluster_, *store_,
                  NodeOptions{layout, budget, options_.settings.io_timeout,
                              block_memory_.mapping.get_bytes().subspan(get_shared_page_bytes())});
    create_staging(layout);
    if (write_behind_bytes > 0) {
      write_behind_ = create_write_behind_file_system(
          *executor_, staging_->get_application_file_system(), write_behind_bytes);
    }
  }

  void create_staging(const Layout& layout) {
    const auto get_application_io_count = [this] { return node_->get_application_io_count(); };
    archive_throttle_.emplace(
        *executor_, *endpoint_, *membership_, archive_threads_,
        ArchiveThrottleOptions{options_.settings.archive_limits,
                               get_staging_concurrency(get_budget().staging_bytes),
                               get_application_io_count});
    lease_gate_.emplace(*executor_, *membership_);
    staging_.emplace(StagingEnvironment{
        .executor = *executor_,
        .endpoint = *endpoint_,
        .membership = *membership_,
        .file_system = node_->get_file_system(),
        .create_fenced_file_system = std::bind_front(&Node::create_fenced_file_system, &*node_),
        .peek_inode = std::bind_front(&Node::peek_inode, &*node_),
        .charge_memory = std::bind_front(&Node::charge_memory, &*node_),
        .imports = node_->get_import_control(),
        .archive = get_posix_archive(),
        .runner = staging_threads_,
        .throttle = *archive_throttle_,
        .fallback_runner = fallback_threads_,
        .check_mount = std::bind_front(&MountChecker::check_mount, &mount_checker_),
        .invalidate_mount = std::bind_front(&MountChecker::invalidate_mount, &mount_checker_),
        .layout = layout,
        .memory_bytes = get_budget().staging_bytes,
        .on_plan_finished = [this] { send_to_supervisor(TearDownNode{}); },
        .notify_supervisor =
            [this](SupervisorNotice notice) { send_to_supervisor(std::move(notice)); },
        .get_application_io_count = get_application_io_count,
        .io_timeout = options_.settings.io_timeout,
        .lease_gate = &*lease_gate_,
        .has_write_behind = options_.settings.uses_write_behind,
        .is_creating_entry = is_creating_entry,
        .peek_name = [this](FileId file) { return node_->get_file_cache().get_file(file)->name; }});
  }

  void send_to_supervisor(const DataProcessMessage& message) const {
    supervisor_.send_message(encode(message).bytes);
  }

  FileSystem& get_application_file_system() {
    return write_behind_ ? *write_behind_ : staging_->get_application_file_system();
  }

  Status create_s3_server() {
    ASSIGN_OR_RETURN(Listener listener, open_s3_listener(options_.settings));
    s3_address_ = listener.address;
    ASSIGN_OR_RETURN(s3_server_,
                     s3::Server::create(*executor_, get_application_file_system(),
                                        node_->get_client_memory(), std::move(listener.socket),
                                        s3::derive_credentials(secret_), get_budget().s3_bytes));
    return {};
  }

  ControlServer::Session open_control_session() {
    const StagingSlot staging(new StagingSlot::element_type, [this](auto* session) {
      executor_->post([session] { delete session; });
    });
    return ControlServer::make_session<DataProcessRequest>(
        [this, staging](auto request, ControlServer::Responder respond) {
          executor_->post(
              [=, this] { executor_->spawn(serve_request(request, staging, respond)); });
        });
  }

  Task<> serve_request(CallStaging call, StagingSlot session, ControlServer::Responder respond) {
    if (!*session) *session = staging_->open_session();
    const Result<std::string> reply = co_await (*session)->handle_request(std::move(call.request));
    co_await RunUnlocked([&] { respond(encode(reply)); });
  }

  Task<> serve_request(GetNodeReport request, StagingSlot, ControlServer::Responder respond) {
    const Result<NodeReport> reply =
        co_await run_on(executor_->get_partitions().control, [&] { return make_report(request); });
    co_await RunUnlocked([&] { respond(encode(reply)); });
  }

  Task<> serve_request(GetS3Address, StagingSlot, ControlServer::Responder respond) {
    co_await RunUnlocked([&] { respond(encode(Result<Address>(s3_address_))); });
  }

  Task<> serve_request(ReportJobEvent report, StagingSlot, ControlServer::Responder respond) {
    staging_->record_job_event(report.event);
    co_await RunUnlocked([&] { respond(encode(Status())); });
  }

  Task<> serve_request(ListDiscardedPaths request, StagingSlot, ControlServer::Responder respond) {
    const Result<DiscardedPaths> reply =
        co_await find_discarded_paths(node_->get_file_system(), std::move(request.staged_paths));
    co_await RunUnlocked([&] { respond(encode(reply)); });
  }

  /// A member also learns the address from its view, but an evicted node needs it to obtain one.
  Task<> serve_request(ReportRestart report, StagingSlot, ControlServer::Responder respond) {
    const NodeDescription& node = report.node;
    const View& view = membership_->get_view();
    if (node.rank.value < view.get_node_count() &&
        node.incarnation > view.get_incarnation(node.rank)) {
      endpoint_->set_address(node.rank, node.transport.to_string());
    }
    co_await RunUnlocked([&] { respond(encode(Status())); });
  }

  void report_replacement() {
    if (membership_->get_view().get_incarnation(options_.rank) > options_.incarnation &&
        !std::exchange(is_replaced_, true)) {
      send_to_supervisor(ReportReplacement());
    }
  }

  void count_reprotected_shards() {
    const uint32_t count = membership_->get_view().count_shards(ShardState::kSyncing);
    if (count < syncing_shard_count_) reprotected_shard_count_ += syncing_shard_count_ - count;
    if (count == 0) reprotected_shard_count_ = 0;
    syncing_shard_count_ = count;
  }

  Task<Result<NodeReport>> make_report(GetNodeReport request) {
    constexpr size_t kMaxDamagedFileCount = 4;
    const FileSystemUsage space = node_->get_own_usage();
    const View& view = membership_->get_view();
    const StoreUsage usage = store_->get_usage();
    const bool is_retired = view.is_retired(options_.rank);
    NodeReport report{
        .memory_used_bytes = usage.memory_used_bytes,
        .disk_used_bytes = usage.disk_used_bytes,
        .capacity_bytes = is_retired ? 0 : space.capacity_bytes,
        .used_bytes = is_retired ? 0 : space.capacity_bytes - space.available_bytes,
        .has_lease = membership_->has_lease(),
        .is_retired = is_retired,
        .has_failed_disk = store_->get_disk_health().state >= DiskState::kStalled,
        .is_sole_survivor = membership_->is_sole_survivor(),
        .has_stage_out_plan = staging_->has_stage_out_plan(),
        .has_job = staging_->has_job(),
        .epoch = view.get_epoch(),
        .eviction_count = view.get_eviction_count(),
        .voters = membership_->get_voters(),
        .plan_holders = staging::select_plan_holders(view),
        .same_domain_shard_count = static_cast<uint32_t>(view.get_same_domain_shards().size()),
        .syncing_shard_count = view.count_shards(ShardState::kSyncing),
        .reprotected_shard_count = reprotected_shard_count_,
        .unavailable_shard_count =
            view.count_shards(ShardState::kWaiting) + view.count_shards(ShardState::kLost),
        .counters = node_->get_counters()};
    report.staging = staging_->get_activity();
    if (request.lists_damaged_files)
      report.damaged_files = node_->list_damaged_files(kMaxDamagedFileCount);
    for (NodeId node; node.value < view.get_node_count(); ++node.value) {
      if (!view.is_member(node)) report.evicted_nodes.push_back(node);
    }
    if (report.has_failed_disk && usage.disk_used_bytes > 0) {
      report.failed_copy_count = count_protected_copies(view, options_.rank);
    }
    co_return report;
  }

  DataServerOptions options_;
  const Secret& secret_;
  const MessagePipe& supervisor_;
  MountChecker mount_checker_;
  ThreadPool archive_threads_;
  ThreadPool fallback_threads_;
  ThreadPool staging_threads_;
  std::unique_ptr<ThreadedExecutor> executor_;
  std::unique_ptr<Transport> transport_;
  std::unique_ptr<Disk> disk_;
  std::optional<ClusterAccess> cluster_;
  std::unique_ptr<Store> store_;
  Endpoint* endpoint_ = nullptr;  ///< This and `membership_` are those of the client partition.
  Membership* membership_ = nullptr;
  std::jthread arena_populator_;
  ipc::SharedMemory block_memory_;
  std::optional<Node> node_;
  std::unique_ptr<FileSystem> write_behind_;
  std::unique_ptr<FileSystem> charging_file_system_;
  std::optional<staging::NodeLeaseGate> lease_gate_;
  std::optional<ArchiveThrottle> archive_throttle_;
  std::optional<StagingService> staging_;
  std::unique_ptr<FuseServer> fuse_server_;
  std::unique_ptr<ipc::Server> ipc_server_;
  std::unique_ptr<s3::Server> s3_server_;
  Address s3_address_;
  uint32_t syncing_shard_count_ = 0;
  bool is_replaced_ = false;
  uint32_t reprotected_shard_count_ = 0;
  std::optional<ControlServer> control_server_;
};

}  // namespace

void run_data_server(DataServerOptions options, const Secret& secret, Mount& mount,
                     const MessagePipe& supervisor) {
  start_background_log();
  DataServer server(std::move(options), secret, supervisor);
  const Status status = server.start_serving(mount.take_descriptors(), mount);
  supervisor.send_message(encode(status).bytes);
  // The supervisor sends nothing, so this returns only if it has died.
  if (status) std::ignore = supervisor.receive_message();
  ::_exit(EXIT_FAILURE);
}

}  // namespace mayfly
