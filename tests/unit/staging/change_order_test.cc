#include "staging/checkpoint/change_order.h"

#include <gtest/gtest.h>

#include "staging/checkpoint/checkpoint_changes.h"

namespace mayfly::staging {
namespace {

TEST(ChangeOrderTest, EmptyMarkerThatIsScannedBeforeItsCloseIsNewest) {
  const TimePoint start_time;
  const FileId part{11};
  const FileId marker{12};
  CheckpointScan scan;
  scan.path_directories = {FileId{10}};
  scan.synced["part"] = {.contents = {.file = part, .sync_count = 1, .size = 1}, .ctime_ns = 1};
  scan.unsynced["done"] = {.contents = {.file = marker}, .ctime_ns = 2};
  ChangeOrder order({}, start_time);
  order.record_change(part, "", start_time + 1s);
  order.order_scan(scan, start_time + 2s);

  order.record_change(marker, "", start_time + 3s);
  scan.synced.merge(scan.unsynced);
  order.order_scan(scan, start_time + 4s);

  EXPECT_EQ(find_newest_path(scan.synced), "done");
}

}  // namespace
}  // namespace mayfly::staging
