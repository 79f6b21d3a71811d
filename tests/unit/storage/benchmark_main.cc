// Measures the memory and the time that one node's store needs at scale.
//
//   store_benchmark files COUNT    COUNT files of 100 bytes in RAM
//   store_benchmark disk BYTES     projections that fill BYTES of a disk which discards its data

#include <charconv>
#include <random>

#include "metadata/protocol/records.h"
#include "storage/disk.h"
#include "storage/memory_budget.h"
#include "support/simulation.h"

namespace mayfly {
namespace {

constexpr uint64_t kCopyCount = uint64_t{2} * kShardsPerNode;
constexpr uint64_t kNodeMemoryBytes = 384'000'000'000;

class DiscardingDisk final : public Disk {
 public:
  Task<Status> read(uint64_t, Segments) override { co_return Error{EIO}; }
  Task<Status> write(uint64_t, Segments) override {
    co_await sleep_for(1us);
    co_return {};
  }
};

double measure_seconds(absl::FunctionRef<void()> function) {
  const auto start_time = std::chrono::steady_clock::now();
  function();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
}

class StoreBenchmark {
 public:
  explicit StoreBenchmark(const StoreOptions& options)
      : store_(create_store(executor_, &disk_, options)) {
    enforce_memory_budget(*divide_memory(kNodeMemoryBytes, 1));
    while (copies_.size() < kCopyCount) copies_.push_back(store_->create_shard_store());
  }
  ~StoreBenchmark() { executor_.stop(); }

  void measure_small_files(uint64_t file_count) {
    const uint64_t step_count = divide_rounding_up(file_count, 10);
    for (uint64_t index = 0; index < file_count;) {
      const double seconds = measure_seconds([&] {
        for (const uint64_t end = index + step_count; index < end; ++index) add_small_file(index);
      });
      fmt::print(
          "{} files: {:.2f} us to insert one; without its data {} B charged, {} B resident\n",
          index, seconds * 1e6 / static_cast<double>(step_count),
          store_->get_usage().memory_used_bytes / index - kSmallFile.size(),
          measure_growth() / index - kSmallFile.size());
    }
  }

  void measure_full_disk(uint64_t disk_bytes) {
    const BlockList projection = make_blocks(0, std::vector<std::byte>(3'750'000));
    uint64_t block_count = 0;
    for (FileId file; block_count * kBlockSize < disk_bytes; ++file.value) {
      copies_[file.value % kCopyCount]->write_blocks(file, projection);
      executor_.run_task(store_->wait_for_memory());
      block_count += projection.size();
    }
    const StoreUsage usage = store_->get_usage();
    fmt::print("{} blocks, {} B on disk; the index is charged {} B\n", block_count,
               usage.disk_used_bytes, usage.used.metadata_bytes);
    fmt::print("{} B resident: {} B a block, {:.2f}% of 384 GB\n", measure_growth(),
               measure_growth() / block_count,
               100.0 * static_cast<double>(measure_growth()) / kNodeMemoryBytes);
  }

  void measure_drop() {
    const double first_seconds = measure_seconds([&] { copies_.clear(); });
    double longest_seconds = 0;
    while (store_->get_usage().used.metadata_bytes > 0) {
      longest_seconds =
          std::max(longest_seconds, measure_seconds([&] { simulation_.run_for(100us); }));
    }
    fmt::print("dropping all copies: {:.3f} s at once, then steps of up to {:.3f} s\n",
               first_seconds, longest_seconds);
    double total_seconds = 0;
    longest_seconds = 0;
    for (bool is_released = false; !is_released;) {
      const double seconds = measure_seconds([&] { is_released = release_store_heap_pages(); });
      total_seconds += seconds;
      longest_seconds = std::max(longest_seconds, seconds);
    }
    fmt::print("releasing the store's heap: {:.3f} s in steps of up to {:.3f} s\n", total_seconds,
               longest_seconds);
    fmt::print("trimming glibc's heap: {:.3f} s; {} B are still resident\n",
               measure_seconds(trim_heap), measure_growth());
  }

 private:
  static constexpr std::array<std::byte, 100> kSmallFile{};
  static constexpr uint64_t kFilesPerDirectory = 500;

  uint64_t measure_growth() const { return measure_resident_bytes() - initial_resident_bytes_; }

  void add_small_file(uint64_t index) {
    const ShardId shard{static_cast<uint32_t>(simulation_.get_random_below(kCopyCount))};
    if (index % kFilesPerDirectory == 0) directory_ = make_file_id(shard, index);
    const FileId file = make_file_id(shard, index);
    const int64_t now_ns = executor_.get_wall_time_ns();
    Inode inode{.mode = 0644, .size = kSmallFile.size(), .mtime_ns = now_ns, .ctime_ns = now_ns};
    const EntryName name{directory_,
                         fmt::format("projection_{:05}.tif", index % kFilesPerDirectory)};
    Mutation mutation{.data = {{{file, 0, inode.size}, make_blocks(0, kSmallFile)}}};
    put_inode(mutation, file, inode);
    put_record(mutation, make_entry_key(name), {file});
    apply_mutation(*copies_[shard.value], std::move(mutation));
  }

  const uint64_t initial_resident_bytes_ = measure_resident_bytes();
  Simulation simulation_;
  SimulatedExecutor executor_{simulation_};
  DiscardingDisk disk_;
  std::unique_ptr<Store> store_;
  std::vector<std::unique_ptr<ShardStore>> copies_;
  FileId directory_;
};

bool run_benchmark(std::string_view mode, std::string_view amount_text) {
  uint64_t amount = 0;
  if (std::from_chars(amount_text.begin(), amount_text.end(), amount).ptr != amount_text.end() ||
      amount == 0 || (mode != "files" && mode != "disk")) {
    return false;
  }
  const bool has_disk = mode == "disk";
  StoreBenchmark benchmark(has_disk ? StoreOptions{kGiB + amount / 200, amount}
                                    : StoreOptions{kNodeMemoryBytes, 0});
  has_disk ? benchmark.measure_full_disk(amount) : benchmark.measure_small_files(amount);
  benchmark.measure_drop();
  return true;
}

}  // namespace
}  // namespace mayfly

int main(int argc, char** argv) {
  if (argc == 3 && mayfly::run_benchmark(argv[1], argv[2])) return 0;
  std::fputs("usage: store_benchmark files COUNT | disk BYTES\n", stderr);
  return 2;
}
