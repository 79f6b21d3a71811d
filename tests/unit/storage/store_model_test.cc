#include <map>
#include <string>

#include "storage/store_fixture.h"

namespace mayfly {
namespace {

constexpr size_t kWindowSize = 256 * kKiB;
constexpr int16_t kHole = -1;

/// Each file's data lies in one window: at the start, across a segment boundary, past 10 TB, or
/// at the highest offsets.
constexpr std::array<uint64_t, 4> kWindowOffsets = {
    0, kMiB - kWindowSize / 2, (uint64_t{10} << 40) - 12345, (uint64_t{1} << 63) - kWindowSize};

/// One element for each byte: its value, or `kHole`.
using ByteMap = std::vector<int16_t>;

void apply_blocks(const BlockList& blocks, uint64_t map_offset, ByteMap& map) {
  for (const Block& block : blocks) {
    ASSERT_TRUE(block.is_valid());
    ASSERT_TRUE(block.offset >= map_offset && block.get_end() <= map_offset + map.size());
    std::ranges::transform(block.get_bytes(), &map[block.offset - map_offset],
                           std::to_integer<int16_t>);
  }
}

/// Applies random operations to a shard copy and to a byte map, while spills, merges and reads of
/// earlier states are in flight. Odd seeds add disk faults.
class StoreModelTest : public testing::TestWithParam<uint64_t>, public StoreFixture {
 protected:
  StoreModelTest() : StoreFixture({384 * kKiB, (1 + GetParam() % 3) * 512 * kKiB}, GetParam()) {
    replace_shard();
  }

  void run_random_operation() {
    const uint64_t choice = draw_below(1000);
    if (choice < 300) return write_range(draw_range());
    if (choice < 350) return append_small_writes(draw_range());
    if (choice < 430) return erase_range(draw_range());
    if (choice < 650) return start_read(draw_range());
    if (choice < 700) return check_searches(draw_range());
    if (choice < 800) return mutate_and_check_records();
    if (choice < 820) return shard->set_primary(simulation.draw_bool(0.5));
    if (choice < 840) return change_faults();
    if (choice < 842) return replace_shard();
    simulation.run_for(simulation.get_random_duration(0us, choice < 860 ? 1s : 2ms));
  }

  void start_read(FileRange range) {
    const std::span<const int16_t> expected = get_model(range);
    ++pending_read_count;
    executor.spawn(
        check_read(shard->read_blocks(range), range, ByteMap(expected.begin(), expected.end())));
  }

  void erase_range(FileRange range) {
    shard->erase_range(range);
    std::ranges::fill(get_model(range), kHole);
  }

  static FileRange get_window(uint64_t file_index) {
    return {FileId{file_index}, kWindowOffsets[file_index],
            kWindowOffsets[file_index] + kWindowSize};
  }

  bool has_faults = GetParam() % 2 == 1;
  size_t pending_read_count = 0;
  std::map<std::string, std::string> records;

 private:
  uint64_t draw_below(uint64_t bound) { return simulation.get_random_below(bound); }

  FileRange draw_range() {
    const FileRange window = get_window(draw_below(kWindowOffsets.size()));
    uint64_t begin = window.begin + draw_below(kWindowSize);
    if (simulation.draw_bool(0.3)) begin = std::max(window.begin, begin - begin % kBlockSize);
    const uint64_t length = 1 + draw_below(kWindowSize >> (3 * draw_below(5)));
    return {window.file, begin, std::min(begin + length, window.end)};
  }

  std::span<int16_t> get_model(FileRange range) {
    return std::span(files_[range.file.value])
        .subspan(range.begin - kWindowOffsets[range.file.value], range.end - range.begin);
  }

  void replace_shard() {
    shard = store->create_shard_store();
    files_.fill(ByteMap(kWindowSize, kHole));
    records.clear();
  }

  void write_range(FileRange range) {
    const uint64_t length = range.end - range.begin;
    BlockList blocks = make_blocks(range.begin, make_random_bytes(length, simulation.get_random()));
    if (simulation.draw_bool(0.1)) {
      // Backfill sends narrowed blocks with holes between them.
      blocks = slice_blocks(blocks, range.begin + length / 5, range.end - length / 7);
      std::erase_if(blocks, [&](const Block&) { return simulation.draw_bool(0.2); });
    }
    apply_blocks(blocks, kWindowOffsets[range.file.value], files_[range.file.value]);
    const Space estimate = estimate_block_space(blocks);
    const Space before = get_usage().used;
    shard->write_blocks(range.file, std::move(blocks));
    EXPECT_LE(get_usage().used.total_bytes, before.total_bytes + estimate.total_bytes);
    EXPECT_LE(get_usage().used.metadata_bytes, before.metadata_bytes + estimate.metadata_bytes);
  }

  void append_small_writes(FileRange range) {
    for (int count = 0; count < 30 && range.begin < range.end; ++count) {
      const FileRange piece{range.file, range.begin,
                            std::min(range.begin + 1 + draw_below(200), range.end)};
      write_range(piece);
      // The merge that the write may have started must not undo these.
      if (simulation.draw_bool(0.1)) write_range(piece);
      if (simulation.draw_bool(0.02)) erase_range(piece);
      range.begin = piece.end;
    }
  }

  Task<> check_read(Task<Result<BlockList>> read, FileRange range, ByteMap expected) {
    co_await sleep_for(simulation.get_random_duration(0ms, 10ms));
    const Result<BlockList> blocks = co_await read;
    --pending_read_count;
    if (!blocks) {
      EXPECT_TRUE(has_faults && blocks.get_code() == EIO);
      co_return;
    }
    EXPECT_TRUE(verify_blocks(*blocks));
    for (size_t index = 1; index < blocks->size(); ++index) {
      EXPECT_LE((*blocks)[index - 1].get_end(), (*blocks)[index].offset);
    }
    ByteMap actual(expected.size(), kHole);
    apply_blocks(*blocks, range.begin, actual);
    EXPECT_TRUE(actual == expected) << "file " << range.file.value << " offset " << range.begin;
  }

  /// Returns `range` without its leading and trailing holes, if anything remains.
  std::optional<FileRange> trim_holes(FileRange range) {
    const std::span<const int16_t> bytes = get_model(range);
    const auto is_data = [](int16_t byte) { return byte != kHole; };
    const auto first = std::ranges::find_if(bytes, is_data);
    if (first == bytes.end()) return std::nullopt;
    const auto last = std::find_if(bytes.rbegin(), bytes.rend(), is_data);
    return FileRange{range.file, range.begin + (first - bytes.begin()),
                     range.end - (last - bytes.rbegin())};
  }

  void check_searches(FileRange range) {
    const FileRange window = get_window(range.file.value);
    EXPECT_EQ(shard->get_data_end(range.file), trim_holes(window).value_or(FileRange()).end);

    std::optional<FileRange> expected = trim_holes({range.file, range.begin, window.end});
    for (uint64_t index = range.file.value + 1; !expected && index < files_.size(); ++index) {
      expected = trim_holes(get_window(index));
    }
    const uint64_t max_length = range.end - range.begin;
    const auto actual = shard->find_next_range(range.file, range.begin, max_length);
    ASSERT_EQ(actual.has_value(), expected.has_value());
    if (!expected) return;
    expected->end = std::min(expected->end, expected->begin + max_length);
    EXPECT_EQ(actual->file, expected->file);
    EXPECT_EQ(actual->begin, expected->begin);
    EXPECT_EQ(actual->end, trim_holes(*expected)->end);
  }

  std::string draw_key() {
    std::string key(draw_below(4), '\0');
    for (char& byte : key) byte = static_cast<char>(draw_below(4) * 85);
    return key;
  }

  void mutate_and_check_records() {
    if (const std::string key = draw_key(); simulation.draw_bool(0.7)) {
      records[key] = std::string(draw_below(60), static_cast<char>(draw_below(256)));
      shard->put_record(key, records[key]);
    } else {
      records.erase(key);
      shard->erase_record(key);
    }
    const std::string key = draw_key();
    EXPECT_EQ(shard->get_record(key),
              records.contains(key) ? std::optional<std::string_view>(records[key]) : std::nullopt);

    using RecordList = std::vector<std::pair<std::string, std::string>>;
    const size_t max_count = 1 + draw_below(20);
    RecordList expected(records.lower_bound(key), records.end());
    expected.resize(std::min(expected.size(), max_count));
    RecordList actual;
    shard->scan_records(key, [&](std::string_view record_key, std::string_view value) {
      actual.emplace_back(record_key, value);
      return actual.size() < max_count;
    });
    EXPECT_EQ(actual, expected);
  }

  void change_faults() {
    if (!has_faults) return;
    DiskFaults faults;
    faults.read_error_probability = simulation.draw_bool(0.3) ? 0.2 : 0;
    faults.write_error_probability = simulation.draw_bool(0.3) ? 0.7 : 0;
    if (simulation.draw_bool(0.3)) faults.available_bytes = draw_below(kMiB);
    faults.is_hung = simulation.draw_bool(0.1);
    disk.set_faults(faults);
  }

  std::array<ByteMap, kWindowOffsets.size()> files_;
};

TEST_P(StoreModelTest, MatchesByteMapAndFreesAllSpace) {
  for (int step = 0; step < 3000 && !HasFailure(); ++step) run_random_operation();
  disk.set_faults({});
  finish_background_work();
  has_faults = false;
  for (uint64_t index = 0; index < kWindowOffsets.size(); ++index) {
    start_read(get_window(index));
    erase_range(get_window(index));
  }
  for (const auto& [key, value] : records) shard->erase_record(key);
  finish_background_work();

  EXPECT_EQ(pending_read_count, 0);
  EXPECT_GT(disk.get_statistics().read_count, 0);
  EXPECT_EQ(get_usage().used.total_bytes, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, StoreModelTest, testing::Range<uint64_t>(0, 24));

}  // namespace
}  // namespace mayfly
