#include "staging/report/transfer_ledger.h"

#include <fstream>

#include <gtest/gtest.h>

namespace mayfly::staging {
namespace {

/// More than one merge set and one selection hold.
constexpr size_t kFileCount = 300'000;

TEST(TransferLedgerTest, LargeRetrySelectsDirectoriesAndKeepsOneRecordForEachFile) {
  TransferLedger ledger("/output");
  const auto add_pass = [&](size_t verified_remainder, const PathSelection& selection) {
    ledger.begin_pass(PassKind::kArchive, "/output");
    ledger.begin_job();
    for (size_t index = 0; index < kFileCount; ++index) {
      const std::string path = fmt::format("{}/{}", index % 7, index);
      ledger.add_event(
          index % 3 == verified_remainder
              ? FileRecord{.path = path, .size = 1}
              : make_failed_record(path, EntryType::kRegular, {kArchiveFault, "full"}));
    }
    ledger.end_pass(selection);
  };
  add_pass(0, {});
  const PathSelection selection = ledger.select_paths([](const FileRecord&) { return true; });
  EXPECT_EQ(selection.split_into_parts(),
            (std::vector<std::vector<std::string>>{{"0", "1", "2", "3", "4", "5", "6"}}));
  add_pass(1, selection);
  EXPECT_EQ(ledger.get_counts().verified_bytes, 2 * kFileCount / 3);
  EXPECT_EQ(ledger.get_counts().failure_count, kFileCount / 3);
}

uint64_t count_read_bytes() {
  std::string label;
  uint64_t byte_count = 0;
  std::ifstream("/proc/thread-self/io") >> label >> byte_count;
  return byte_count;
}

TEST(TransferLedgerTest, MergeOfManySetsReadsEachRecordAFewTimes) {
  constexpr size_t kRecordCount = 20'000;
  TransferLedger ledger("/output", kRecordCount / 20);
  const auto add_pass = [&](size_t record_count) {
    ledger.begin_pass(PassKind::kArchive, "/output");
    ledger.begin_job();
    for (size_t index = 0; index < record_count; ++index)
      ledger.add_event(FileRecord{.path = fmt::format("{:200}", index), .size = 1});
    const uint64_t start_count = count_read_bytes();
    ledger.end_pass({});
    return count_read_bytes() - start_count;
  };
  const uint64_t spool_bytes = add_pass(kRecordCount);
  EXPECT_LT(add_pass(1), 5 * spool_bytes);
  EXPECT_EQ(ledger.get_counts().verified_bytes, kRecordCount);
}

}  // namespace
}  // namespace mayfly::staging
