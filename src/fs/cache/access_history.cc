#include "fs/cache/access_history.h"

namespace mayfly {
namespace {

constexpr size_t kRunCount = 1021;
constexpr uint64_t kMaxReadahead = 8 * kMiB;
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
  const bool continues = continues_run(file, begin);
  const uint64_t length = end - begin;
  const uint64_t run_length = length + (continues ? runs_[get_run_index(file, begin)].length : 0);
  runs_[get_run_index(file, end)] = {file, end, run_length};
  if (!continues && begin > 0) return 0;
  const uint64_t readahead =
      length >= kLargeRead ? kLargeReadFactor * run_length : run_length / kSmallReadDivisor;
  return readahead < length ? 0 : std::min(readahead, kMaxReadahead);
}

bool AccessHistory::continues_run(FileId file, uint64_t offset) const {
  const Run& run = runs_[get_run_index(file, offset)];
  return run.file == file && run.end == offset;
}

size_t AccessHistory::get_run_index(FileId file, uint64_t end) const {
  return BlockKey{file, 0, end}.get_hash() % runs_.size();
}

}  // namespace mayfly
