#include "staging/transfer/worker_context.h"

#include <bit>

#include "base/task_group.h"
#include "staging/transfer/data_locations.h"

namespace mayfly::staging {
namespace {

/// The chunks of one `ChunkWork` share an open and an fsync in the archive.
constexpr size_t kChunksPerWork = 4;

/// Returns `count_per_node` for each node, as far as the budget has `bytes_per_item` for each.
size_t scale_limit(const StagingEnvironment& environment, size_t count_per_node,
                   uint64_t bytes_per_item, size_t minimum) {
  const size_t count = count_per_node * environment.membership.get_view().get_node_count();
  return std::max(minimum, std::min(count, environment.memory_bytes / bytes_per_item));
}

/// Lists the chunks of a file that have data, apart from the first.
class DataChunkCursor {
 public:
  DataChunkCursor(uint64_t chunk_size, uint64_t file_size, WorkerContext::DataFinder find_data)
      : chunk_size_(chunk_size), file_size_(file_size), find_data_(std::move(find_data)) {}

  /// Returns the offset below which all data is in the chunks returned so far.
  uint64_t get_offset() const { return std::min(offset_, file_size_); }

  /// Returns up to `max_count` chunks, and fewer only at the end of the file.
  Task<Result<std::vector<ByteRange>>> read_chunks(size_t max_count) {
    std::vector<ByteRange> chunks;
    while (offset_ < file_size_ && chunks.size() < max_count) {
      if (offset_ >= map_.end) {
        CO_ASSIGN_OR_RETURN(map_, co_await find_data_({offset_, file_size_}));
        range_index_ = 0;
      }
      if (range_index_ == map_.ranges.size()) {
        offset_ = map_.end;
      } else if (const ByteRange range = map_.ranges[range_index_]; range.end <= offset_) {
        ++range_index_;
      } else {
        const uint64_t begin = std::max(offset_, range.begin) / chunk_size_ * chunk_size_;
        offset_ = begin + chunk_size_;
        chunks.push_back({begin, get_offset()});
      }
    }
    co_return chunks;
  }

 private:
  const uint64_t chunk_size_;
  const uint64_t file_size_;
  const WorkerContext::DataFinder find_data_;
  uint64_t offset_ = chunk_size_;
  DataMap map_;
  size_t range_index_ = 0;
};

Task<Status> add_chunk_checksum(Task<Result<WorkResult>> call, FileChecksum& checksum,
                                Credit /*window_slot*/) {
  CO_ASSIGN_OR_RETURN(const WorkResult result, co_await call);
  CO_RETURN_IF_ERROR(result.checksum);
  checksum.add_ranges(*result.checksum);
  co_return {};
}

}  // namespace

WorkPools::WorkPools(size_t window_size, size_t concurrency, uint64_t buffer_capacity)
    : sent_batches(window_size),
      running_files(concurrency),
      sent_chunk_work(window_size),
      running_chunk_work(concurrency),
      buffer_bytes(buffer_capacity) {}

WorkerContext::WorkerContext(const StagingEnvironment& environment,
                             Scheduler::WorkHandler work_handler,
                             Scheduler::MovePredicate is_movable)
    : environment(environment),
      publisher(environment),
      published_copies(get_copy_table_capacity(environment.memory_bytes)),
      precopies(environment),
      locks(environment),
      concurrency(get_staging_concurrency(environment.memory_bytes)),
      window_size(
          scale_limit(environment, 8, 32 * kKiB, scale_limit(environment, 2, 16 * kKiB, 16))),
      page_size(scale_limit(environment, 16, 16 * kKiB, 256)),
      archive_pools(window_size, concurrency, environment.memory_bytes / 2),
      fallback_pools(window_size, concurrency, environment.memory_bytes / 8),
      scheduler(environment, publisher, takeover, std::move(work_handler), std::move(is_movable)) {}

Task<BudgetedBuffer> WorkerContext::acquire_buffer(const Attempt& attempt, uint64_t length,
                                                   uint64_t min_piece_size) {
  CreditPool& buffer_bytes = get_pools(attempt).buffer_bytes;
  const uint64_t capacity = buffer_bytes.get_capacity();
  const uint64_t preferred_size =
      std::max(capacity / concurrency, std::min(min_piece_size, capacity / 2));
  const uint64_t piece_size = std::clamp(std::bit_floor(preferred_size), kBlockSize, kMaxIoSize);
  const uint64_t size = std::min(length, piece_size);
  Credit credit = co_await buffer_bytes.acquire(size);
  co_return BudgetedBuffer{std::move(credit), CopyBuffer(size)};
}

Task<Status> WorkerContext::run_archive_step(const Attempt& attempt, ArchiveStep step) {
  co_return co_await run_concurrently(
      step.operation_count, concurrency, [&](size_t index) -> Task<Status> {
        CO_RETURN_IF_ERROR(co_await attempt.confirm_lease());
        publisher.add_progress(attempt, {.finished_file_count = 1});
        co_return co_await attempt.call_archive(
            [&](Archive& archive) { return step.run_operation(archive, index); },
            step.count_bytes ? step.count_bytes(index) : 0);
      });
}

Task<Result<FileChecksum>> WorkerContext::distribute_chunks(Attempt& attempt, ChunkWork work,
                                                            DataFinder find_data,
                                                            Scheduler::LossHandler on_loss,
                                                            std::optional<LocalRange> local_range) {
  const Layout& layout = environment.layout;
  const bool has_many_files =
      get_pools(attempt).running_files.get_acquired_amount() > concurrency / 2;
  const ChunkMap map{layout, work.store_file, local_range};
  const auto get_shard = [&](ByteRange chunk) {
    return choose_chunk_shard(environment, map, chunk.begin / layout.chunk_size, has_many_files);
  };
  FileChecksum checksum{work.file_size};
  TaskGroup calls(environment.executor);
  DataChunkCursor cursor(layout.chunk_size, work.file_size, std::move(find_data));
  while (cursor.get_offset() < work.file_size && !calls.has_failed()) {
    const uint64_t start_offset = cursor.get_offset();
    Result<std::vector<ByteRange>> chunks = co_await cursor.read_chunks(page_size);
    if (!chunks) {
      std::ignore = co_await calls.join();
      co_return chunks.get_error();
    }
    uint64_t hole_bytes = cursor.get_offset() - start_offset;
    for (const ByteRange chunk : *chunks) hole_bytes -= chunk.get_length();
    if (hole_bytes > 0) publisher.add_progress(attempt, {.copied_bytes = hole_bytes});
    for (auto& group : group_by_primary(environment.membership.get_view(), *std::move(chunks),
                                        kChunksPerWork, get_shard)) {
      Credit window_slot = co_await get_pools(attempt).sent_chunk_work.acquire(1);
      if (calls.has_failed()) break;
      work.chunks = std::move(group.items);
      calls.spawn(add_chunk_checksum(scheduler.run_work(attempt, group.shard, work, on_loss),
                                     checksum, std::move(window_slot)));
    }
  }
  CO_RETURN_IF_ERROR(co_await calls.join());
  co_return checksum;
}

}  // namespace mayfly::staging
