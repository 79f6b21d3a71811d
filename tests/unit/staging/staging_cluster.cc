#include "staging/staging_cluster.h"

#include "staging/transfer/checksum.h"
#include "staging/transfer/service.h"

namespace mayfly {
namespace {

/// The smallest budget, at which every window and pool fills.
constexpr uint64_t kStagingBytes = 128 * kKiB;

/// Lives until the client has closed its channel and the daemon has handled the last request.
struct Connection {
  std::unique_ptr<StagingSession> session;
  std::optional<std::string> reply;
};

Task<> serve_request(std::shared_ptr<Connection> connection, std::string request) {
  connection->reply = co_await connection->session->handle_request(std::move(request));
}

}  // namespace

class StagingCluster::Runner final : public BlockingRunner {
 public:
  Runner(StagingCluster& cluster, NodeId node) : cluster_(cluster), node_(node) {}

  Task<> run_callback(Callback function) override {
    if (cluster_.node_to_pause_ == node_) {
      cluster_.node_to_pause_.reset();
      cluster_.nodes_.pause_node(node_);
    }
    co_await sleep_for(cluster_.simulation_.get_random_duration(100us, 5ms));
    cluster_.calling_node_ = node_;
    ++cluster_.blocking_call_count_;
    function();
    if (const auto duration = std::exchange(cluster_.hang_duration_, std::nullopt))
      co_await sleep_for(*duration);
    co_await sleep_for(cluster_.simulation_.get_random_duration(100us, 5ms));
  }

 private:
  StagingCluster& cluster_;
  const NodeId node_;
};

struct StagingCluster::Services {
  Runner runner;
  std::optional<ArchiveThrottle> throttle;
  std::optional<StagingService> service;
};

StagingCluster::StagingCluster(uint32_t node_count, uint64_t seed, ArchiveLimits limits,
                               uint32_t shards_per_node)
    : limits_(limits),
      simulation_(seed),
      nodes_(simulation_,
             {.node_count = node_count,
              .shard_count = shards_per_node * node_count,
              .attach_services = [this](SimulatedNode& node) { return attach_services(node); }}) {
  archive_.add_tree("/input", make_input());
  MAYFLY_CHECK(nodes_.wait_until_protected());
}

std::shared_ptr<void> StagingCluster::attach_services(SimulatedNode& node) {
  auto services = std::make_shared<Services>(Runner(*this, node.get_id()));
  services->throttle.emplace(
      node.get_executor(), node.get_endpoint(), node.get_membership(), services->runner,
      ArchiveThrottleOptions{limits_, get_staging_concurrency(kStagingBytes)});
  services->service.emplace(StagingEnvironment{
      .executor = node.get_executor(),
      .endpoint = node.get_endpoint(),
      .membership = node.get_membership(),
      .file_system = node.get_file_system(),
      .create_fenced_file_system =
          [&node](LeaseId lease) { return node.get_stack().create_fenced_file_system(lease); },
      .peek_inode = [&node](FileId file) { return node.get_stack().peek_inode(file); },
      .charge_memory = [&node](int64_t bytes) { return node.get_stack().charge_memory(bytes); },
      .imports = node.get_stack().get_import_control(),
      .archive = archive_,
      .runner = services->runner,
      .throttle = *services->throttle,
      .fallback_runner = services->runner,
      .check_mount = [this](const ArchiveMount&) { return check_mount_(calling_node_); },
      .layout = {node.get_view().get_shard_count(), ClusterOptions().chunk_size},
      .memory_bytes = kStagingBytes,
      .on_plan_finished = [this, id = node.get_id()] { finished_nodes_.insert(id); },
      .notify_supervisor =
          [this](SupervisorNotice notice) {
            if (std::holds_alternative<OwnerNodeQuery>(notice) && worker_event_) {
              report_job_event(*worker_event_);
            }
            notices_.push_back(std::move(notice));
          },
      .get_application_io_count =
          [&node] { return node.get_stack().get_counters().application_io_count; },
      .host_name = fmt::format("host{}", node.get_id())});
  file_systems_[node.get_id()] = &services->service->get_application_file_system();
  return services;
}

TreeEntry StagingCluster::make_random_file(uint64_t size) {
  TreeEntry file{.attributes = {0400 | static_cast<uint32_t>(simulation_.get_random_below(010000)),
                                static_cast<int64_t>(simulation_.get_random() / 4)}};
  std::generate_n(std::back_inserter(file.contents), size,
                  [this] { return static_cast<char>(simulation_.get_random()); });
  return file;
}

Tree StagingCluster::make_input() {
  const uint64_t chunk_size = nodes_.get_layout().chunk_size;
  Tree tree;
  std::vector<std::string> directories = {""};
  const auto make_path = [&](const std::string& name) {
    return join_path(directories[simulation_.get_random_below(directories.size())], name);
  };
  for (int index = 0; index < 12; ++index) {
    directories.push_back(make_path(fmt::format("directory{}", index)));
    tree[directories.back()] = {EntryType::kDirectory, {index % 3 == 0 ? 0555U : 0750U, index}};
  }
  for (int index = 0; index < 60; ++index) {
    const uint64_t max_size = index % 10 == 0 ? 5 * chunk_size : 20 * kKiB;
    tree[make_path(fmt::format("file{}", index))] =
        make_random_file(simulation_.get_random_below(max_size));
  }
  tree["small"] = make_random_file(1000);
  tree["large"] = make_random_file(20 * chunk_size + 1);
  tree["empty_file"] = make_random_file(0);
  tree["empty_directory"] = {EntryType::kDirectory, {0700, -5'000'000'001}};
  tree["symlink"] = {EntryType::kSymlink, {0777, 7}, "../missing \xff"};
  tree[make_path("\xff\xfe \n\"\\")] = make_random_file(chunk_size);
  tree[make_path(std::string(kMaxNameLength, 'n'))] = make_random_file(1);
  TreeEntry& sparse = tree["sparse"] = make_random_file(kBlockSize);
  sparse.contents.insert(0, 2 * chunk_size, '\0').append(2 * chunk_size, '\0');
  return tree;
}

void StagingCluster::report_job_event(JobEvent event) {
  for (const NodeId id : nodes_.get_live_nodes()) {
    SimulatedNode& node = nodes_.get_node(id);
    node.get_executor().post(
        [&node, event] { node.get_services<Services>().service->record_job_event(event); });
  }
}

Result<DaemonChannel> StagingCluster::open_channel(NodeId node) {
  if (!nodes_.is_alive(node)) return Error{ECONNREFUSED};
  const auto connection = std::make_shared<Connection>(
      nodes_.get_node(node).get_services<Services>().service->open_session());
  const auto is_broken = [this, node, incarnation = nodes_.get_node(node).get_incarnation()] {
    return !nodes_.is_alive(node) || nodes_.get_node(node).get_incarnation() != incarnation;
  };
  return DaemonChannel([=, this](std::string request, Duration timeout) -> Result<std::string> {
    if (is_broken()) return Error{ECONNRESET};
    Executor& executor = nodes_.get_node(node).get_executor();
    executor.post(
        [&executor, connection, request] { executor.spawn(serve_request(connection, request)); });
    simulation_.run_until([&] { return connection->reply || is_broken(); }, timeout);
    if (!connection->reply) return Error{is_broken() ? ECONNRESET : ETIMEDOUT};
    return *std::exchange(connection->reply, std::nullopt);
  });
}

DaemonConnector StagingCluster::make_connector() {
  return {.node_count = nodes_.get_options().node_count,
          .open_channel = [this](NodeId node, Duration) { return open_channel(node); }};
}

StagingClientOptions StagingCluster::make_client_options(std::function<bool()> is_interrupted) {
  const TimePoint deadline = simulation_.get_time() + 1h;
  return {
      .report_paths = {files_.get_report_path()},
      .output = files_.get_log(),
      .is_interrupted = [=, this] { return is_interrupted() || simulation_.get_time() > deadline; },
      .runtime = {[this] { return simulation_.get_time(); },
                  [this](Duration duration) { simulation_.run_for(duration); },
                  [this] { return simulation_.get_random(); },
                  [this] {
                    return nodes_.get_node(nodes_.get_live_nodes().front())
                        .get_executor()
                        .get_wall_time_ns();
                  }}};
}

Status StagingCluster::run_transfer(const Transfer& transfer,
                                    std::function<bool()> is_interrupted) {
  return run_transfers(make_connector(), {transfer},
                       make_client_options(std::move(is_interrupted)));
}

Tree StagingCluster::read_store(NodeId node) {
  Result<Tree> tree = run_task(read_store_tree(get_file_system(node), "/data"), node);
  EXPECT_TRUE(tree) << tree.get_error().to_string();
  return tree ? *std::move(tree) : Tree();
}

std::map<std::string, std::string> StagingCluster::get_failures() const {
  std::map<std::string, std::string> failures;
  for (const auto& [archive_directory, record, job_label, store_path] : files_.read_report()) {
    if (record.error) EXPECT_TRUE(failures.emplace(record.path, *record.error).second);
  }
  return failures;
}

testing::AssertionResult StagingCluster::compare_report(const Tree& tree) const {
  Tree files = tree;
  std::erase_if(files, [](const auto& item) { return item.second.type == EntryType::kDirectory; });
  for (const ReportLine& line : files_.read_report()) {
    const auto file = files.extract(line.record.path);
    if (!file ||
        line.record != FileRecord{file.key(), file.mapped().type, file.mapped().contents.size(),
                                  compute_crc64(file.mapped().contents)}) {
      return testing::AssertionFailure() << "wrong or duplicate line " << format_report_line(line);
    }
  }
  if (!files.empty()) return testing::AssertionFailure() << "no line for " << files.begin()->first;
  return testing::AssertionSuccess();
}

testing::AssertionResult compare_trees(const Tree& actual, const Tree& expected) {
  const auto [actual_item, expected_item] = std::ranges::mismatch(actual, expected);
  if (actual_item == actual.end() && expected_item == expected.end())
    return testing::AssertionSuccess();
  return testing::AssertionFailure()
         << "found "
         << (actual_item == actual.end() ? "nothing" : testing::PrintToString(*actual_item))
         << ", expected "
         << (expected_item == expected.end() ? "nothing" : testing::PrintToString(*expected_item));
}

testing::AssertionResult check_success(const Status& status) {
  if (status) return testing::AssertionSuccess();
  return testing::AssertionFailure() << status.get_error().to_string();
}

}  // namespace mayfly
