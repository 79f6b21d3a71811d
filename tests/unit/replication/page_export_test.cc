#include "replication/stream/page_export.h"

#include "copy_fixture.h"

namespace mayfly {
namespace {

constexpr FileId kFile{1};

class PageExportTest : public CopyTest {
 protected:
  /// Applies the exported pages of `source` to `target`, and returns their count.
  size_t transfer_pages(const ChangeSet* changes = nullptr) {
    ExportCursor cursor;
    for (size_t page_count = 0;; ++page_count) {
      Mutation page = *executor.run_task(export_page(*source, changes, cursor));
      if (page.is_empty()) return page_count;
      uint64_t data_bytes = 0;
      for (const DataUpdate& update : page.data) data_bytes += count_visible_bytes(update.blocks);
      EXPECT_LE(data_bytes, kMaxPageBytes);
      const Encoded frame = encode(page);
      EXPECT_LE(frame.bytes.size(), kMaxFrameBytes);
      EXPECT_LE(frame.payload.size(), kMaxFrameBufferCount);
      apply_mutation(*target, std::move(page));
    }
  }

  const std::unique_ptr<ShardStore> source = store->create_shard_store();
  const std::unique_ptr<ShardStore> target = store->create_shard_store();
};

TEST_F(PageExportTest, EmptyCopyHasNoPages) { EXPECT_EQ(transfer_pages(), 0); }

TEST_F(PageExportTest, SplitsManyRecords) {
  for (int index = 0; index < 5000; ++index) {
    source->put_record(std::to_string(index), draw_contents(index % 200));
  }
  EXPECT_GT(transfer_pages(), 1);
  expect_equal_copies(*source, *target);
}

TEST_F(PageExportTest, CopiesLargeSmallAndSparseFiles) {
  apply_data_update(*source, make_write(kFile, 5, draw_contents(3 * kMiB)));
  apply_data_update(*source, make_write(kFile, kMaxFileSize - 4, "last"));
  for (FileId file{2}; file.value < 1000; ++file.value) {
    apply_data_update(*source, make_write(file, 0, draw_contents(100)));
  }
  EXPECT_LT(transfer_pages(), 10);
  expect_equal_copies(*source, *target);
}

TEST_F(PageExportTest, ChangesBringAnOlderCopyUpToDate) {
  for (int round = 0; round < 6; ++round) {
    ChangeSet changes;
    for (int step = 0; step < 12; ++step) {
      Mutation mutation = draw_mutation(4 * kMiB);
      // Every fourth mutation also erases the rest of its file, as a truncate does.
      if (step % 4 == 0) mutation.data[0].range.end = kMaxFileSize;
      changes.add_footprint(get_footprint(mutation));
      apply_mutation(*source, std::move(mutation));
    }
    transfer_pages(&changes);
    expect_equal_copies(*source, *target);
  }
}

TEST_F(PageExportTest, ChangesExcludeOtherKeysAndRanges) {
  apply_mutation(*source, {{{"changed", "1"}, {"other", "2"}}, {make_write(kFile, 0, "abcdef")}});
  ChangeSet changes;
  changes.add_footprint({{"changed"}, {{kFile, 2, 4}}});
  transfer_pages(&changes);
  const auto expected = store->create_shard_store();
  apply_mutation(*expected, {{{"changed", "1"}}, {make_write(kFile, 2, "cd")}});
  expect_equal_copies(*expected, *target);
}

}  // namespace
}  // namespace mayfly
