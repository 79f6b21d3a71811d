#include "staging/transfer/progress.h"

#include <pty.h>

#include <gmock/gmock.h>

#include "base/file_descriptor.h"
#include "staging/report_files.h"

namespace mayfly {
namespace {

constexpr Progress kProgress{.found_file_count = 30,
                             .opened_file_count = 20,
                             .opened_bytes = 20 * kMiB,
                             .finished_file_count = 10,
                             .copied_bytes = 10 * kMiB};

TEST(ProgressTest, EstimatesTimeLeftOnlyOnceTotalIsKnown) {
  Progress progress = kProgress;
  EXPECT_EQ(format_progress(progress, 10s), "10 of 30+ files, 10.0 MiB, 1.0 MiB/s");
  progress.total_file_count = 80;
  EXPECT_EQ(format_progress(progress, 10s),
            "10 of 80 files, 10.0 MiB of ~80.0 MiB, 1.0 MiB/s, 0:01:10 left");
  EXPECT_EQ(format_progress({.finished_file_count = 1, .total_file_count = 4}, 1h),
            "1 of 4 files, 0 B of ~0 B, 0 B/s, 3:00:00 left");
}

TEST(ProgressTest, LogGetsAboutOneLineEachMinute) {
  const ReportFiles files;
  ProgressRenderer renderer(files.get_log(), "label", {});
  for (TimePoint now; now < TimePoint(1h); now += 200ms) renderer.show_progress(kProgress, now);
  const std::string log = files.read_log();
  EXPECT_EQ(std::ranges::count(log, '\n'), 63);
  EXPECT_EQ(log.find('\r'), std::string::npos);
}

TEST(ProgressTest, TerminalGetsOneLineThatFitsItsWidthAndIsErased) {
  int controller = -1;
  int device = -1;
  const winsize size{.ws_row = 24, .ws_col = 23};
  ASSERT_EQ(::openpty(&controller, &device, nullptr, nullptr, &size), 0);
  const FileDescriptor input(controller);
  {
    const std::unique_ptr<std::FILE, int (*)(std::FILE*)> output(::fdopen(device, "w"),
                                                                 std::fclose);
    ProgressRenderer(output.get(), "label", {}).show_progress(kProgress, TimePoint(1s));
  }
  std::string text;
  for (char character = 0; ::read(input.get(), &character, 1) == 1;) text += character;
  EXPECT_EQ(text, "\rlabel: 10 of 30+ files\x1b[K\r\x1b[K");
}

}  // namespace
}  // namespace mayfly
