#include "fs/cache/access_history.h"

namespace mayfly {
namespace {

constexpr size_t kRunCount = 1021;
constexpr uint64_t kMaxReadahead = 8 * kMiB;

/// Programs that read whole files use large calls. Smaller consecutive reads are often row slabs of
/// neighbouring processes, which end without notice, so they get only a fraction of their run.
constexpr uint64_t kLargeRead = 128 * kKiB;
constexpr uint64_t kLargeReadFactor = 2;
constexpr uint64_t kSmallReadDivisor = 4;

}  // namespace

AccessHistory::AccessHistory(size_t block_count) : block_tags_(block_count + 1), runs_(kRunCount) {}

bool AccessHistory::record_block_reads(BlockKey first, uint64_t block_count) {
  bool were_all_read = true;
  for (uint64_t hash = first.get_hash(); block_count > 0; ++hash, --block_count) {
    const auto tag = static_cast<uint16_t>(hash / block_tags_.size());
    were_all_read &= std::exchange(block_tags_[hash % block_tags_.size()], tag) == tag;
  }
  return were_all_read;
}

uint64_t AccessHistory::record_read_position(FileId file, uint64_t begin, uint64_t end) {
  const Run previous = get_run(file, begin);
  const bool continues = previous.file == file && previous.end == begin;
  const uint64_t length = end - begin;
  const uint64_t run_length = length + (continues ? previous.length : 0);
  get_run(file, end) = {file, end, run_length};
  if (!continues && begin > 0) return 0;
  const uint64_t readahead =
      length >= kLargeRead ? kLargeReadFactor * run_length : run_length / kSmallReadDivisor;
  return readahead < length ? 0 : std::min(readahead, kMaxReadahead);
}

AccessHistory::Run& AccessHistory::get_run(FileId file, uint64_t end) {
  return runs_[BlockKey{file, 0, end}.get_hash() % runs_.size()];
}

}  // namespace mayfly
