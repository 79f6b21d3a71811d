// Measures calls between two nodes in one process over loopback TCP.

#include <ctime>

#include <CLI/CLI.hpp>

#include "base/task_group.h"
#include "rpc/endpoint.h"
#include "runtime/loopback_cluster.h"
#include "runtime/test_frames.h"

namespace mayfly {
namespace {

struct CountBuffers {
  static constexpr std::string_view kName = "benchmark.count_buffers";
  static constexpr Channel kChannel = Channel::kData;
  using Reply = uint64_t;

  std::vector<Buffer> buffers;
};

struct BenchmarkOptions {
  ExecutorOptions executor;
  uint32_t connection_count = 1;
  size_t concurrency = 1;
  size_t block_count = 0;
};

class BenchmarkNode {
 public:
  BenchmarkNode(LoopbackCluster& cluster, NodeId self, const BenchmarkOptions& options)
      : executor_(*ThreadedExecutor::create(options.executor)) {
    cluster.options.self = self;
    cluster.options.data_connection_count = options.connection_count;
    transport_ = *create_tcp_transport(*executor_, std::move(cluster.listeners[self.value].socket),
                                       cluster.secret, cluster.options);
    executor_->run_callback([&] {
      endpoint_.emplace(*executor_, *transport_, self);
      endpoint_->handle_calls<CountBuffers>(
          [](CallContext&, CountBuffers request) -> Task<Result<uint64_t>> {
            co_return request.buffers.size();
          });
    });
  }
  ~BenchmarkNode() { executor_->stop(); }

  /// Returns the number of calls to `peer` that complete in one second.
  Result<uint64_t> count_calls(NodeId peer, const BenchmarkOptions& options) {
    const CountBuffers request{make_bulk_frame(1, options.block_count).body.payload};
    const TimePoint end = executor_->get_time() + 1s;
    uint64_t call_count = 0;
    const auto call_repeatedly = [&](size_t flow) -> Task<Status> {
      for (; executor_->get_time() < end; ++call_count) {
        CO_ASSIGN_OR_RETURN(
            const uint64_t buffer_count,
            co_await endpoint_->call(peer, request, {.flow = static_cast<uint32_t>(flow)}));
        MAYFLY_CHECK(buffer_count == options.block_count);
      }
      co_return {};
    };
    RETURN_IF_ERROR(executor_->run_task(
        run_concurrently(options.concurrency, options.concurrency, call_repeatedly)));
    return call_count;
  }

 private:
  std::unique_ptr<ThreadedExecutor> executor_;
  std::unique_ptr<Transport> transport_;
  std::optional<Endpoint> endpoint_;
};

void run_benchmark(const BenchmarkOptions& options) {
  LoopbackCluster cluster(2);
  const BenchmarkNode server(cluster, {0}, options);
  BenchmarkNode client(cluster, {1}, options);
  const std::clock_t start = std::clock();
  const uint64_t call_count = *client.count_calls({0}, options);
  fmt::print("{} calls/s, {} MiB/s, {:.2f} cores\n", call_count,
             call_count * options.block_count * kBlockSize / kMiB,
             static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
}

}  // namespace
}  // namespace mayfly

// NOLINTNEXTLINE(bugprone-exception-escape): CLI11 throws only for an invalid option definition.
int main(int argc, char** argv) {
  mayfly::BenchmarkOptions options;
  uint32_t poll_us = 0;
  CLI::App app("Measures calls between two nodes over loopback TCP for one second");
  app.add_option("--threads", options.executor.thread_count, "I/O threads of each node")
      ->check(CLI::PositiveNumber);
  app.add_option("--poll-us", poll_us, "Polling duration after an event");
  app.add_option("--connections", options.connection_count)->check(CLI::Range(1, 16));
  app.add_option("--concurrency", options.concurrency, "Calls in flight")
      ->check(CLI::PositiveNumber);
  app.add_option("--blocks", options.block_count, "16 KiB blocks in each request")
      ->check(CLI::Range(0, 1024));
  CLI11_PARSE(app, argc, argv);
  options.executor.poll_duration = std::chrono::microseconds(poll_us);
  mayfly::run_benchmark(options);
}
