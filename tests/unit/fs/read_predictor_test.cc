#include "fs/prefetch/read_predictor.h"

#include <numeric>
#include <random>
#include <set>

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/buffer.h"

namespace mayfly {
namespace {

using testing::ElementsAre;

constexpr FileId kDirectory{1};
constexpr ByteRange kHeader{0, 4096};
constexpr ByteRange kSlab{1'000'272, 1'048'272};

/// Feeds a predictor with reads of one directory, and counts what it had not predicted.
struct PredictorModel {
  explicit PredictorModel(std::vector<std::string> file_names, uint64_t window_bytes = 16 * kMiB)
      : names(std::move(file_names)), predictor({window_bytes, window_bytes}) {}

  static FileId get_id(size_t index) { return {index + 2}; }

  void read_range(size_t index, ByteRange range, int process_id = 1) {
    bool is_predicted = true;
    for (uint64_t block = range.begin / kBlockSize; block * kBlockSize < range.end; ++block)
      is_predicted &= blocks.erase({index, block}) > 0;
    miss_count += is_predicted ? 0 : 1;
    const std::optional<EntryName> name = EntryName{kDirectory, names[index]};
    const auto output = predictor.record_read({process_id, get_id(index), size, name, range, {}});
    for (const Prediction& prediction : output.predictions) add_prediction(prediction);
    if (!output.listed_directory) return;
    ++listing_count;
    DirectoryIndex listing{kDirectory, names};
    std::ranges::sort(listing.names);
    predictor.add_index(std::move(listing));
  }

  void read_slabs(const std::vector<size_t>& indexes, int process_id = 1) {
    for (const size_t index : indexes) {
      for (const ByteRange range : {kHeader, kSlab}) read_range(index, range, process_id);
    }
  }

  void add_prediction(const Prediction& prediction) {
    ++prediction_count;
    const size_t index = prediction.file == FileId()
                             ? std::ranges::find(names, prediction.name.name) - names.begin()
                             : prediction.file.value - get_id(0).value;
    if (index == names.size()) return predictor.record_missing(prediction.key);
    const size_t block_count = blocks.size();
    for (const ByteRange range : prediction.ranges) {
      for (uint64_t offset = range.begin; offset < std::min(range.end, size); offset += kBlockSize)
        blocks.emplace(index, offset / kBlockSize);
    }
    fetch_count += blocks.size() > block_count ? 1 : 0;
  }

  std::vector<std::string> names;
  uint64_t size = 3'750'000;
  ReadPredictor predictor;
  std::set<std::pair<size_t, uint64_t>> blocks;  ///< Predicted, and not yet read.
  size_t miss_count = 0;
  size_t prediction_count = 0;
  size_t fetch_count = 0;  ///< Of the predictions that had a new block.
  size_t listing_count = 0;
};

std::vector<size_t> make_indexes(size_t count, size_t stride = 1) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < count; index += stride) indexes.push_back(index);
  return indexes;
}

std::vector<size_t> make_shuffled_indexes(size_t count, uint64_t seed = 1) {
  std::vector<size_t> indexes = make_indexes(count);
  std::ranges::shuffle(indexes, std::mt19937_64(seed));
  return indexes;
}

template <typename MakeName>
std::vector<std::string> make_names(size_t count, MakeName make_name) {
  std::vector<std::string> names(count);
  std::ranges::transform(make_indexes(count), names.begin(), make_name);
  return names;
}

std::string make_padded_name(size_t index) { return fmt::format("scan7_{:04}.h5", index + 900); }
std::string make_plain_name(size_t index) { return fmt::format("{}.tiff", index + 5); }
std::string make_paired_name(size_t index) { return fmt::format("z{}_t{:05}", index, 25 * index); }
std::string make_hashed_name(size_t index) {
  return fmt::format("{:x}", make_read_key(FileId{index}));
}

TEST(ReadPredictorTest, FollowsNumbersWithAnyStrideAndDirectionFromTheFourthFile) {
  for (const auto make_name : {make_padded_name, make_plain_name, make_paired_name}) {
    for (const size_t stride : {1, 7}) {
      for (const bool is_descending : {false, true}) {
        // A descending run that begins at four digits shows no padding.
        PredictorModel model(make_names(make_name == make_padded_name ? 100 : 300, make_name));
        std::vector<size_t> indexes = make_indexes(model.names.size(), stride);
        if (is_descending) std::ranges::reverse(indexes);
        model.read_slabs(indexes);
        EXPECT_EQ(model.miss_count, 2 * 3) << make_name(0) << " " << stride << is_descending;
        EXPECT_THAT(model.blocks, testing::IsEmpty());
        EXPECT_EQ(model.listing_count, 0);
      }
    }
  }
}

TEST(ReadPredictorTest, FollowsOtherSortedNamesThroughOneListing) {
  const auto make_angle_name = [](size_t index) {
    return fmt::format("tomo_{:04}_{:07.3f}.tif", index, 180.0 * static_cast<double>(index) / 211);
  };
  std::vector<std::string> hashed_names = make_names(211, make_hashed_name);
  std::ranges::sort(hashed_names);
  for (const auto& names : {make_names(211, make_angle_name), hashed_names}) {
    PredictorModel model(names);
    model.read_slabs(make_indexes(names.size(), 2));
    EXPECT_LE(model.miss_count, 2 * 10) << names[0];
    EXPECT_EQ(model.listing_count, 1);
  }
}

TEST(ReadPredictorTest, RepeatsTheOrderOfAnEarlierPassOrOfAListing) {
  for (const bool is_listing : {false, true}) {
    PredictorModel model(make_names(200, make_hashed_name));
    const std::vector<size_t> indexes = make_shuffled_indexes(200);
    std::vector<FileId> files(indexes.size());
    std::ranges::transform(indexes, files.begin(), PredictorModel::get_id);
    is_listing ? model.predictor.record_listing(files) : model.read_slabs(indexes);
    model.miss_count = 0;
    model.read_slabs(indexes, 2);
    EXPECT_LE(model.miss_count, 2 * 12);
  }
}

TEST(ReadPredictorTest, FollowsProcessesThatTakeTheirFilesFromOneQueue) {
  PredictorModel model(make_names(500, make_padded_name));
  std::vector<size_t> indexes = make_indexes(500);
  std::mt19937_64 random(1);
  for (auto group = indexes.begin(); group != indexes.end(); group += 4)
    std::shuffle(group, group + 4, random);
  for (const size_t index : indexes) model.read_slabs({index}, static_cast<int>(random() % 16));
  EXPECT_LE(model.miss_count, 2 * 25);
}

TEST(ReadPredictorTest, MergesTheRangesOfProcessesOnlyWhileTheyReadTheSameFiles) {
  for (const size_t distance : {0, 1000}) {
    PredictorModel model(make_names(2000, make_plain_name), 64 * kMiB);
    for (size_t step = 0; step < 1000; ++step) {
      for (int rank = 0; rank < 16; ++rank) {
        const uint64_t offset = 3 * kBlockSize * rank;
        model.read_range(step + distance * (rank % 2), {offset, offset + 3 * kBlockSize}, rank);
      }
    }
    EXPECT_LE(model.miss_count, 3 * 16);
    EXPECT_LE(model.fetch_count, (distance == 0 ? 1 : 2) * 1200);
    EXPECT_LE(model.blocks.size(), ReadSequence::kMaxWindow * 3 * 16) << distance;
  }
}

TEST(ReadPredictorTest, ProcessesWithTheirOwnOrdersStartNoneForTheNode) {
  PredictorModel model(make_names(200, make_plain_name));
  model.read_slabs(make_indexes(9), 1);
  for (size_t index = 0; index + 9 < 200; ++index) {
    model.read_slabs({index}, 2);
    model.read_slabs({index + 9}, 1);
  }
  EXPECT_EQ(model.predictor.get_counts().hit_count, (200 - 3) + (191 - 3));
}

TEST(ReadPredictorTest, FollowsAStrideWithinOneFile) {
  PredictorModel model({"stack.h5"});
  model.size *= 300;
  for (uint64_t offset = 0; offset < model.size; offset += 3'750'000)
    model.read_range(0, {offset + kSlab.begin, offset + kSlab.end});
  EXPECT_EQ(model.miss_count, 3);
  EXPECT_THAT(model.blocks, testing::IsEmpty());
}

TEST(ReadPredictorTest, WholeFilesStayWithinTheWindowBytes) {
  PredictorModel model(make_names(50, make_plain_name));
  for (const size_t index : make_indexes(50)) {
    model.read_range(index, {0, model.size});
    EXPECT_LE(model.blocks.size() * kBlockSize, 16 * kMiB);
  }
  EXPECT_EQ(model.miss_count, 3);
}

TEST(ReadPredictorTest, FetchesAllSmallFilesOfADirectoryThatIsReadInAnyOrder) {
  PredictorModel model(make_names(100, make_hashed_name));
  model.size = 5000;
  for (const size_t index : make_shuffled_indexes(100)) model.read_range(index, {0, model.size});
  EXPECT_LE(model.miss_count, 25);
  EXPECT_EQ(model.prediction_count, 100);
}

TEST(ReadPredictorTest, OrdersWithoutAPatternCauseFewPredictions) {
  for (const size_t file_count : {30, 128, 2000}) {
    PredictorModel model(make_names(file_count, make_padded_name));
    for (uint64_t seed = 0; seed < 6000 / file_count; ++seed)
      model.read_slabs(make_shuffled_indexes(file_count, seed));
    const PredictionCounts& counts = model.predictor.get_counts();
    EXPECT_LE(model.prediction_count - counts.hit_count, 600) << file_count;
  }
}

TEST(ReadPredictorTest, RunsThatEndWhenTheyAreRecognizedExhaustTheCredit) {
  PredictorModel model(make_names(9000, make_plain_name));
  for (const size_t run : make_shuffled_indexes(300))
    model.read_slabs({30 * run, 30 * run + 1, 30 * run + 2});
  EXPECT_LE(model.prediction_count, 900 / 10 + 48);
  model.miss_count = 0;
  model.read_slabs(make_indexes(2000, 10));
  EXPECT_LE(model.miss_count, 2 * 10);
}

TEST(ReadPredictorTest, LearnsTheLengthOfEqualRunsAndFollowsALongerOne) {
  PredictorModel model(make_names(6000, make_plain_name));
  const auto read_run = [&](size_t first, size_t length) {
    for (size_t index = first; index < first + length; ++index) model.read_slabs({index});
  };
  for (const size_t first : {0, 900}) read_run(first, 40);
  EXPECT_LE(model.prediction_count, 2 * (37 + 16));
  model.prediction_count = model.miss_count = 0;
  for (const size_t first : {300, 2000, 1500}) read_run(first, 40);
  EXPECT_EQ(model.prediction_count, 3 * 37);
  read_run(3000, 500);
  EXPECT_EQ(model.miss_count, 2 * (4 * 3 + 1));
}

TEST(ReadPredictorTest, AdoptsANewStrideThatTheOldOneDivides) {
  PredictorModel model(make_names(4000, make_plain_name));
  std::vector<size_t> indexes = make_indexes(100);
  for (size_t index = 100; index < 4000; index += 4) indexes.push_back(index);
  model.read_slabs(indexes);
  EXPECT_LE(model.miss_count, 2 * 6);
  EXPECT_LE(model.prediction_count, indexes.size() + 300);
}

TEST(ReadPredictorTest, ReaderThatFollowsAWriterRarelyLooksUpUnfinishedFiles) {
  PredictorModel model({});
  for (size_t index = 0; index < 1000; ++index) {
    model.names.push_back(make_plain_name(index));
    model.read_slabs({index});
  }
  EXPECT_LE(model.prediction_count, 200);
}

TEST(RangePatternTest, IgnoresTheRangeOfASingleVisit) {
  VisitList visits;
  for (const uint64_t block : {7, 3, 7}) {
    const auto visit = std::make_shared<FileVisit>(FileId{block}, kMiB, std::nullopt);
    visit->add_read({1, 2});
    visit->add_read({block * kBlockSize + 1, block * kBlockSize + 2});
    visits.push_back(visit);
  }
  EXPECT_THAT(find_range_pattern(visits).ranges,
              ElementsAre(ByteRange{0, kBlockSize}, ByteRange{7 * kBlockSize, 8 * kBlockSize}));
}

TEST(NumberedNameTest, KeepsEveryNameAndRefusesNegativeNumbers) {
  for (const char* name : {"", "a", "007", "a0b00c", "1\xff", "100000000000000000000000000007.x"})
    EXPECT_EQ(NumberedName(name).to_string(), name);
  NumberedName name("a01");
  EXPECT_FALSE(name.find_step_to(NumberedName("01a")));
  EXPECT_TRUE(name.add_step({-1}));
  EXPECT_EQ(name.to_string(), "a00");
  EXPECT_FALSE(name.add_step({-1}));
}

}  // namespace
}  // namespace mayfly
