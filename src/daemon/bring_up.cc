#include "daemon/bring_up.h"

#include <fcntl.h>

#include <algorithm>
#include <map>
#include <thread>
#include <tuple>

#include "cluster/placement/failure_domains.h"
#include "daemon/fast_networks.h"
#include "daemon/first_start.h"
#include "daemon/launcher_loss.h"
#include "daemon/mount_block.h"
#include "daemon/node_checks.h"
#include "daemon/node_location.h"
#include "daemon/srun_link.h"
#include "runtime/tcp/socket.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

/// A supervisor may call all others at once.
constexpr uint64_t kSpareDescriptorCount = 256;
constexpr ControlTimeouts kReportTimeouts{.connect = 5s};
constexpr ControlTimeouts kReplacementTimeouts{.reply = 10s};
constexpr Duration kLeasePollInterval = 10ms;
constexpr Duration kStorePollInterval = 20ms;
constexpr Duration kSearchInterval = 500ms;

/// The clock also orders incarnations that died before any node had recorded them.
Incarnation make_next_incarnation(Incarnation previous) {
  const uint64_t wall_time_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  return {std::max(previous.value + 1, wall_time_ms)};
}

Result<NodeTable> make_node_table(const std::vector<std::string>& encoded_nodes,
                                  const Roster& roster) {
  NodeTable nodes;
  for (NodeId rank; rank.value < encoded_nodes.size(); ++rank.value) {
    if (const std::string& cause = roster.exclusion_causes[rank.value]; !cause.empty()) {
      nodes.push_back({.rank = rank,
                       .host_index = kExcludedHostIndex,
                       .exclusion_cause = cause,
                       .domain_name = roster.domains.domain_names[rank.value],
                       .domain_source = roster.domains.source,
                       .first_domain_id = kExcludedDomainId});
    } else {
      ASSIGN_OR_RETURN(nodes.emplace_back(), decode<NodeDescription>(encoded_nodes[rank.value]));
    }
  }
  return nodes;
}

std::vector<uint32_t> make_first_domain_ids(const Roster& roster) {
  std::vector<uint32_t> domain_ids;
  for (size_t rank = 0; rank < roster.addresses.size(); ++rank) {
    const bool is_excluded = !roster.exclusion_causes[rank].empty();
    domain_ids.push_back(is_excluded ? kExcludedDomainId
                                     : make_domain_id(roster.domains.domain_names[rank]));
  }
  return domain_ids;
}

/// Returns the options that apply to the store as a whole. The others may differ between nodes.
std::string format_shared_options(const ClusterSettings& settings) {
  return fmt::format("--min-nodes {} --archive-bandwidth {} --archive-concurrency {}{}",
                     settings.min_node_count, settings.archive_limits.bytes_per_second,
                     settings.archive_limits.concurrency,
                     settings.failure_domain_rule.empty() ? "" : " --failure-domain");
}

class BringUp {
 public:
  BringUp(const DaemonOptions& options, LocalNode& node, const TerminationSignals& signals)
      : options_(options),
        settings_(options.settings),
        node_(node),
        secret_(node.store.secret),
        interrupt_descriptor_(signals.get_descriptor()),
        deadline_(get_steady_time() + settings_.deadline),
        server_{.settings = settings_, .rank = options.rank} {}

  Status start_node() {
    Status status = select_and_start();
    const bool is_fatal = !status && settings_.min_node_count == 0;
    if (options_.launch_monitor && (is_fatal || is_first_rank())) {
      const auto verdict = status ? Result<NodeTable>(node_.store.nodes) : status.get_error();
      const bool outlives_srun = !options_.is_detached || !get_variable(kHeldStepVariable).empty();
      const Status report_status =
          call_server(*options_.launch_monitor, secret_,
                      ReportBringUp{verdict, outlives_srun ? get_variable("SLURM_STEP_ID") : ""},
                      kReportTimeouts);
      if (status) return report_status;
    }
    return status;
  }

  /// After a failed `start_node`: if the store starts without this rank, makes the mount directory
  /// fail as a dead node's does. Returns the block's claim if it did.
  std::optional<FileDescriptor> block_mount_if_excluded() {
    if (settings_.min_node_count == 0 || is_first_rank() || !node_.state || !first_supervisor_) {
      return std::nullopt;
    }
    rendezvous_ = nullptr;
    // Workers may be starting, so an existing mount must not give way to the local directory.
    if (node_.mount && self_.mount == settings_.mount_directory) node_.mount->abandon();
    discard_data_process();
    Result<StoreDescription> store = wait_for_store();
    if (!store || store->nodes.size() != settings_.node_count ||
        !store->nodes[options_.rank.value].is_excluded()) {
      return std::nullopt;
    }
    node_.store.nodes = std::move(store->nodes);
    Result<FileDescriptor> claim =
        block_mount_directory(*node_.state, node_.store, settings_.mount_directory);
    if (!claim) return std::nullopt;
    return *std::move(claim);
  }

 private:
  bool is_first_rank() const { return options_.rank.value == 0; }

  /// Rank 0 closes control connections until its rendezvous has ended.
  Result<StoreDescription> wait_for_store() const {
    while (true) {
      Result<StoreDescription> store = describe_store(*first_supervisor_);
      const TimePoint now = get_steady_time();
      if (store || is_process_gone(store.get_error()) ||
          now >= deadline_ + kReportTimeouts.connect ||
          wait_for_input({interrupt_descriptor_}, now + kStorePollInterval) >= 0) {
        return store;
      }
    }
  }

  Status select_and_start() {
    RETURN_IF_ERROR(raise_descriptor_limit(settings_.node_count + kSpareDescriptorCount));
    if (options_.launch_monitor) {
      ASSIGN_OR_RETURN(const Address address, locate_rendezvous());
      return start_with_all_ranks(address);
    }
    if (Result<NodeTable> nodes = find_previous_store()) return join_store(*std::move(nodes));
    // The recorded store may be running, although it is silent or refuses this daemon's secret.
    node_.should_abandon_mount = load_store(settings_.state_directory).is_ok();
    if (!is_first_rank()) {
      Status status = start_with_all_ranks(*options_.rendezvous);
      if (status.get_code() != EALREADY) return status;
    }
    Result<StoreDescription> store = describe_store(*options_.rendezvous);
    if (store) return join_store(std::move(store->nodes));
    return is_first_rank() ? start_as_first_rank() : store.get_error();
  }

  /// Ranks may be excluded only if no earlier store of this command line can be running on them.
  Status start_as_first_rank() {
    const Status first_start =
        min_node_count_ == 0 ? Status() : consume_first_start_file(options_.first_start_file);
    if (!first_start) min_node_count_ = 0;
    Status status = start_with_all_ranks(*options_.rendezvous);
    if (status || first_start) return status;
    return make_error(status.get_code(), "{}; --min-nodes does not apply: {}",
                      status.get_error().to_string(), first_start.get_error().to_string());
  }

  /// The other ranks find a silent store later, at the rendezvous. Rank 0 cannot, so it repeats the
  /// search, and leaves half of the deadline for a new store.
  Result<NodeTable> find_previous_store() const {
    ASSIGN_OR_RETURN(StoreAccess previous, load_store(settings_.state_directory));
    previous.secret = secret_;
    while (true) {
      Result<NodeTable> nodes = find_running_store(previous, interrupt_descriptor_);
      const bool is_silent = nodes.get_code() == ETIMEDOUT || nodes.get_code() == EHOSTUNREACH;
      const TimePoint now = get_steady_time();
      if (!is_silent || !is_first_rank() || now >= deadline_ - settings_.deadline / 2 ||
          wait_for_input({interrupt_descriptor_}, now + kSearchInterval) >= 0) {
        return nodes;
      }
    }
  }

  Result<StoreDescription> describe_store(const Address& supervisor) const {
    ASSIGN_OR_RETURN(const Address address, resolve_address(supervisor));
    return call_server(address, secret_, DescribeStore{}, {});
  }

  Result<Address> locate_rendezvous() {
    LocateRendezvous request{options_.rank, settings_.node_count};
    if (is_first_rank()) {
      RETURN_IF_ERROR(open_listeners(*options_.launch_monitor));
      request.address = node_.supervisor_listener.address;
    }
    ASSIGN_OR_RETURN(const RendezvousLocation location,
                     call_server(*options_.launch_monitor, secret_, request,
                                 {settings_.deadline, settings_.deadline, interrupt_descriptor_}));
    deadline_ = get_steady_time() + location.remaining_ms * 1ms;
    fast_monitor_addresses_ = location.fast_monitor_addresses;
    return location.address;
  }

  /// Rank 0 keeps the rendezvous port for its supervisor, so that a restarted daemon finds the
  /// store with its original command line.
  Status create_rendezvous(const Address& address) {
    if (is_first_rank()) claim_rendezvous_port();
    const int listener = is_first_rank() ? node_.supervisor_listener.socket.get() : -1;
    RendezvousOptions options{address,
                              options_.rank,
                              settings_.node_count,
                              deadline_ - get_steady_time(),
                              interrupt_descriptor_,
                              min_node_count_};
    if (min_node_count_ != 0) {
      options.find_silent_ranks = std::bind_front(&BringUp::find_silent_ranks, this);
    }
    ASSIGN_OR_RETURN(rendezvous_,
                     Rendezvous::create(options, secret_,
                                        FileDescriptor(::fcntl(listener, F_DUPFD_CLOEXEC, 0))));
    return {};
  }

  /// Needs the node table.
  std::vector<NodeId> find_silent_ranks(const std::vector<NodeId>& ranks) const {
    std::vector<Address> addresses(ranks.size());
    std::ranges::transform(ranks, addresses.begin(), [this](NodeId rank) {
      return node_.store.nodes[rank.value].get_control_address();
    });
    const auto reports = call_servers(addresses, secret_, GetNodeReport{}, {});
    std::vector<NodeId> silent_ranks;
    for (size_t index = 0; index < ranks.size(); ++index) {
      if (!reports[index]) silent_ranks.push_back(ranks[index]);
    }
    return silent_ranks;
  }

  /// After a failure here, `Rendezvous::create` finds and reports the cause.
  void claim_rendezvous_port() {
    if (!options_.rendezvous) return;
    const Result<std::string> host = select_local_host(settings_.interface, *options_.rendezvous);
    if (!host) return;
    Result<Listener> listener = open_rendezvous_listener(*options_.rendezvous, *host);
    if (listener) node_.supervisor_listener = *std::move(listener);
  }

  Status start_with_all_ranks(const Address& address) {
    first_supervisor_ = address;
    // The cleanup process is forked before any socket exists that it could briefly keep open.
    const Status state_status = acquire_state_directory();
    RETURN_IF_ERROR(create_rendezvous(address));
    RETURN_IF_ERROR(share_failure(state_status));
    while (true) {
      Status status = start_with_roster(address);
      if (status.get_code() != kRosterChanged) return status;
      discard_data_process();
    }
  }

  /// The store is still empty, so starting again is simpler than evicting the ranks that the roster
  /// has lost. It also works if they held both copies of a shard.
  void discard_data_process() {
    node_.data_process = nullptr;
    node_.mount = nullptr;
    node_.store.nodes.clear();
    server_ = {.settings = settings_, .rank = options_.rank};
  }

  /// Sets `server_.roster`, and moves the data process's listeners to the network in it.
  Status register_rank() {
    Registration registration{server_.transport_listener.address.to_string(),
                              get_local_host_name(),
                              format_shared_options(settings_),
                              settings_.mount_directory,
                              location_.domain_name,
                              location_.switch_name};
    std::map<std::string, std::pair<Listener, Listener>> fast_listeners;
    for (const std::string& host :
         probe_fast_networks(fast_monitor_addresses_, server_.transport_listener.address.host,
                             secret_, interrupt_descriptor_)) {
      std::string& address = registration.fast_addresses.emplace_back();
      if (host.empty()) continue;
      Result<Listener> transport = open_listener(host, settings_.ports);
      Result<Listener> control = open_listener(host, settings_.ports);
      if (!transport || !control) continue;
      address = transport->address.to_string();
      fast_listeners[address] = {*std::move(transport), *std::move(control)};
    }
    ASSIGN_OR_RETURN(server_.roster, rendezvous_->register_rank(registration));
    if (auto entry = fast_listeners.extract(server_.roster.addresses[options_.rank.value])) {
      std::tie(server_.transport_listener, server_.control_listener) = std::move(entry.mapped());
    }
    return {};
  }

  Status start_with_roster(const Address& address) {
    RETURN_IF_ERROR(share_failure(check_node(address)));
    RETURN_IF_ERROR(register_rank());
    server_.first_addresses = server_.roster.addresses;
    server_.first_domain_ids = make_first_domain_ids(server_.roster);
    const Roster roster = server_.roster;  // The data process takes `server_`.
    const std::vector<uint32_t>& host_indexes = server_.roster.host_indexes;
    RETURN_IF_ERROR(share_failure(
        start_data_process(std::ranges::count(host_indexes, host_indexes[options_.rank.value]),
                           server_.roster.mount_user_counts[options_.rank.value] > 1)));
    ASSIGN_OR_RETURN(const auto all_details, rendezvous_->report_started(encode(self_).bytes));
    ASSIGN_OR_RETURN(node_.store.nodes, make_node_table(all_details, roster));
    RETURN_IF_ERROR(share_failure(node_.state->save_store(node_.store)));
    RETURN_IF_ERROR(share_failure(node_.data_process->check_replicated_write(
        self_.mount, options_.rank, deadline_, interrupt_descriptor_)));
    RETURN_IF_ERROR(share_failure(wait_for_lease()));
    return rendezvous_->report_ready();
  }

  /// A node serves its shards only under a lease, and its own write may have used none of them.
  Status wait_for_lease() const {
    while (true) {
      const Duration timeout = deadline_ - get_steady_time();
      if (timeout <= 0s) return make_error(ETIMEDOUT, "the node got no lease by the deadline");
      ASSIGN_OR_RETURN(const NodeReport report,
                       call_server(self_.get_control_address(), secret_, GetNodeReport{},
                                   {timeout, timeout, interrupt_descriptor_}));
      if (report.has_lease) return {};
      std::this_thread::sleep_for(kLeasePollInterval);
    }
  }

  Status share_failure(const Status& status) {
    return status ? status : rendezvous_->report_failure(status.get_error());
  }

  Status join_store(NodeTable nodes) {
    if (nodes.size() != settings_.node_count) {
      return make_error(EINVAL, "the running store has {} nodes, not {}", nodes.size(),
                        settings_.node_count);
    }
    const NodeDescription previous = nodes[options_.rank.value];
    // A predecessor that does not answer is evicted, and its incarnation is then refused for good.
    Status replacement =
        call_server(previous.supervisor, secret_, ReplaceNode{options_.rank}, kReplacementTimeouts);
    if (replacement.get_code() == EEXIST) return replacement;
    RETURN_IF_ERROR(acquire_state_directory());
    const bool is_same_host = previous.host_name == get_local_host_name();
    node_.should_abandon_mount = true;
    const std::string previous_mount =
        previous.is_excluded() ? settings_.mount_directory.string() : previous.mount;
    if ((is_same_host || previous.is_excluded()) && is_abandoned_mount(previous_mount)) {
      abandoned_mount_ = previous_mount;
      RETURN_IF_ERROR(node_.state->get_cleanup_list().adopt_mount(abandoned_mount_));
    }
    // A refusal proves the exit only on this host: between hosts it may come from a firewall.
    if (replacement || (is_same_host && replacement.get_code() == ECONNREFUSED)) {
      server_.exited_predecessor = previous.incarnation;
    }
    if (is_first_rank()) claim_rendezvous_port();
    RETURN_IF_ERROR(check_node(*options_.rendezvous));

    nodes[options_.rank.value].domain_name =
        select_domain_for_join(nodes, options_.rank, location_);
    server_.roster.domains.source = previous.domain_source;
    nodes[options_.rank.value].host_name = get_local_host_name();
    node_.store.nodes = std::move(nodes);
    server_.incarnation = make_next_incarnation(previous.incarnation);
    for (const NodeDescription& node : node_.store.nodes) {
      server_.roster.addresses.push_back(node.transport.to_string());
      server_.first_addresses.push_back(node.is_restarted() ? "" : node.transport.to_string());
      server_.roster.host_indexes.push_back(node.host_index);
      server_.roster.domains.domain_names.push_back(node.domain_name);
      server_.first_domain_ids.push_back(node.first_domain_id);
    }
    const NodeTable local_nodes = node_.store.get_local_nodes();
    const bool shares_mount_directory = std::ranges::any_of(local_nodes, [&](const auto& node) {
      return std::filesystem::path(node.mount).parent_path() == settings_.mount_directory;
    });
    RETURN_IF_ERROR(start_data_process(local_nodes.size(), shares_mount_directory));
    node_.store.merge_node(self_);
    call_servers(node_.store.get_supervisor_addresses(options_.rank), secret_, AnnounceNode{self_},
                 {});
    return node_.state->save_store(node_.store);
  }

  Status acquire_state_directory() {
    if (node_.state) return {};
    auto state =
        StateDirectory::acquire(settings_.state_directory, get_supervisor_slot(options_.rank));
    if (state.get_code() == EBUSY) {
      return make_error(EEXIST, "duplicate rank {}: {}", options_.rank, state.get_error().message);
    }
    ASSIGN_OR_RETURN(node_.state, std::move(state));
    ASSIGN_OR_RETURN(node_.log, node_.state->open_log(settings_.log_directory,
                                                      fmt::format("node-{}.log", options_.rank)));
    return {};
  }

  /// Does what needs no other rank, so that a bad node is reported without waiting for slow ones.
  Status check_node(const Address& peer) {
    RETURN_IF_ERROR(check_fuse_access());
    ASSIGN_OR_RETURN(location_, find_node_location(settings_.failure_domain_rule, options_.rank));
    RETURN_IF_ERROR(open_listeners(peer));
    RETURN_IF_ERROR(
        install_srun_wrapper(node_.state->get_cleanup_list(), settings_.state_directory));
    ASSIGN_OR_RETURN(NodeStorage storage,
                     prepare_storage(settings_, options_.rank, node_.state->get_cleanup_list()));
    server_.disk_files = std::move(storage.disk_files);
    host_ = storage.host;
    return {};
  }

  Status open_listeners(const Address& peer) {
    ASSIGN_OR_RETURN(const std::string host, select_local_host(settings_.interface, peer));
    for (Listener* listener :
         {&node_.supervisor_listener, &server_.transport_listener, &server_.control_listener}) {
      if (listener->socket) continue;
      ASSIGN_OR_RETURN(*listener, open_listener(host, settings_.ports));
    }
    return {};
  }

  Status start_data_process(uint32_t local_node_count, bool shares_mount_directory) {
    ASSIGN_OR_RETURN(server_.resources, divide_host_capacity(host_, local_node_count, settings_));
    std::filesystem::path mount = settings_.mount_directory;
    if (shares_mount_directory) mount /= fmt::to_string(options_.rank.value);
    ASSIGN_OR_RETURN(node_.mount,
                     mount == abandoned_mount_ ? replace_mount(mount) : create_mount(mount));
    self_ = {.rank = options_.rank,
             .incarnation = server_.incarnation,
             .host_name = get_local_host_name(),
             .supervisor = node_.supervisor_listener.address,
             .transport = server_.transport_listener.address,
             .control_port = server_.control_listener.address.port,
             .supervisor_pid = ::getpid(),
             .host_index = server_.roster.host_indexes[options_.rank.value],
             .mount = mount,
             .memory_limit_bytes = server_.resources.memory_bytes,
             .domain_name = server_.roster.domains.domain_names[options_.rank.value],
             .domain_source = server_.roster.domains.source,
             .first_domain_id = server_.first_domain_ids[options_.rank.value]};
    ASSIGN_OR_RETURN(node_.data_process,
                     DataProcess::start(std::move(server_), secret_, *node_.mount, node_.log, [&] {
                       rendezvous_ = nullptr;
                       node_.supervisor_listener = {};
                     }));
    self_.pid = node_.data_process->get_pid();
    return node_.data_process->wait_until_started(deadline_, interrupt_descriptor_);
  }

  Result<std::unique_ptr<Mount>> create_mount(const std::filesystem::path& directory) const {
    RETURN_IF_ERROR(node_.state->get_cleanup_list().prepare_mount(directory));
    return Mount::create(directory, /*has_read_mount=*/true);
  }

  /// Applications may be using `directory`, so it must lead to a local directory at no moment.
  Result<std::unique_ptr<Mount>> replace_mount(const std::filesystem::path& directory) const {
    if (::geteuid() == 0 && is_dead_mount(directory)) return Mount::cover_dead_mount(directory);
    // fusermount3 mounts only over a directory that the user can enter and write to.
    const std::string sibling = fmt::format("{}.{}", directory.string(), server_.incarnation.value);
    ASSIGN_OR_RETURN(std::unique_ptr<Mount> mount, create_mount(sibling));
    detach_dead_mounts(directory);  // Uncovers a directory with mode 0.
    RETURN_IF_ERROR(node_.state->get_cleanup_list().redirect_path(directory, sibling));
    return mount;
  }

  const DaemonOptions& options_;
  const ClusterSettings& settings_;
  LocalNode& node_;
  const Secret& secret_;
  const int interrupt_descriptor_;
  TimePoint deadline_;
  uint32_t min_node_count_ = settings_.min_node_count;
  DataServerOptions server_;
  HostCapacity host_;
  NodeLocation location_;
  NodeDescription self_;
  std::filesystem::path abandoned_mount_;
  std::optional<Address> first_supervisor_;  ///< Is set if this rank has entered the rendezvous.
  std::vector<Address> fast_monitor_addresses_;
  std::unique_ptr<Rendezvous> rendezvous_;
};

}  // namespace

LocalNode::~LocalNode() {
  // Pending I/O fails and the mount goes at once, while the kernel still frees the child's memory.
  if (data_process) data_process->kill_process();
  if (should_abandon_mount && mount) mount->abandon();
  if (should_abandon_mount && state) state->abandon();
}

Result<std::unique_ptr<LocalNode>> bring_up_node(const DaemonOptions& options, const Secret& secret,
                                                 const TerminationSignals& signals) {
  auto node = std::make_unique<LocalNode>(secret);
  auto bring_up = std::make_unique<BringUp>(options, *node, signals);
  const Status status = bring_up->start_node();
  if (status) {
    node->should_abandon_mount = false;
    return node;
  }
  std::optional<FileDescriptor> claim = bring_up->block_mount_if_excluded();
  bring_up = nullptr;
  if (claim && options.launch_monitor &&
      node->state->try_lock_slot(get_mount_block_slot(::getpid()))) {
    std::unique_ptr<StateDirectory> state = std::move(node->state);
    node = nullptr;
    state->unlock_slot(get_supervisor_slot(options.rank));  // The rank may join again.
    hold_mount_block(std::move(state), *std::move(claim), options.settings.state_directory);
  }
  return status.get_error();
}

}  // namespace mayfly
