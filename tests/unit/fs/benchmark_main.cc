// Measures the processor time that the protocol code of all nodes spends on one file operation. The
// cluster is simulated, so the time includes the simulator's event queue and no system call.

#include <ctime>

#include <spdlog/spdlog.h>

#include "simulator/simulated_cluster.h"

namespace mayfly {
namespace {

constexpr uint32_t kNodeCount = 8;
constexpr size_t kFileCount = 100'000;
constexpr std::array<std::byte, 100> kContents{};

using Operation = Task<Status> (*)(FileSystem&, std::string name);

Task<Status> write_file(FileSystem& fs, std::string name, std::span<const std::byte> contents) {
  CO_ASSIGN_OR_RETURN(
      const OpenedFile file,
      co_await fs.create_file(kRootDirectory, std::move(name), 0644, {.is_writable = true}));
  if (!contents.empty()) CO_RETURN_IF_ERROR(co_await fs.write_file(file.handle, 0, contents));
  co_return co_await fs.close_file(file.handle);
}

Task<Status> create_empty_file(FileSystem& fs, std::string name) {
  return write_file(fs, std::move(name), {});
}

Task<Status> create_small_file(FileSystem& fs, std::string name) {
  return write_file(fs, std::move(name), kContents);
}

Task<Status> stat_file(FileSystem& fs, std::string name) {
  CO_RETURN_IF_ERROR(co_await fs.look_up(kRootDirectory, std::move(name)));
  co_return {};
}

Task<Status> unlink_file(FileSystem& fs, std::string name) {
  return fs.unlink_file(kRootDirectory, std::move(name));
}

Task<> measure_operation(FileSystem& fs, std::string_view label, Operation operation) {
  const std::clock_t start_time = std::clock();
  for (size_t index = 0; index < kFileCount; ++index) {
    const Status status = co_await operation(fs, fmt::format("rank_00000.{}", index));
    MAYFLY_CHECK(status.is_ok());
  }
  const double seconds = static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC;
  fmt::print("{}: {:.2f} us\n", label, seconds * 1e6 / kFileCount);
}

void run_benchmark() {
  spdlog::set_level(spdlog::level::warn);
  const MemoryBudget budget = *divide_memory(8 * kGiB, kNodeCount);
  enforce_memory_budget(
      {.store_bytes = kNodeCount * budget.store_bytes, .overhead_bytes = 8 * kGiB});
  Simulation simulation;
  SimulatedCluster cluster(
      simulation,
      {.node_count = kNodeCount, .shard_count = kNodeCount * kShardsPerNode, .budget = budget});
  MAYFLY_CHECK(cluster.wait_until_protected());
  NodeId next_node;
  const auto run_phase = [&](std::string_view label, Operation operation) {
    SimulatedNode& node = cluster.get_node({next_node.value++});
    node.run_task(measure_operation(node.get_file_system(), label, operation));
  };
  run_phase("create, close", create_empty_file);
  run_phase("stat", stat_file);
  run_phase("unlink with a recall", unlink_file);
  run_phase("create, write, close", create_small_file);
  run_phase("unlink", unlink_file);
}

}  // namespace
}  // namespace mayfly

int main() { mayfly::run_benchmark(); }
