#include "staging/transfer/transfer_display.h"

namespace mayfly::staging {

std::string make_transfer_label(const Transfer& transfer, bool is_dry_run) {
  return fmt::format("{} {:?}{}",
                     transfer.direction == Direction::kStageIn ? "stage-in" : "stage-out",
                     transfer.store_path, is_dry_run ? " (dry run)" : "");
}

void show_totals(ProgressRenderer& renderer, const Totals& totals, bool is_dry_run, TimePoint now) {
  if (totals.skipped_file_count != 0) {
    renderer.show_message(fmt::format("skipped {}, already verified",
                                      format_count(totals.skipped_file_count, "file")));
  }
  if (totals.precopied_file_count != 0) {
    renderer.show_message(fmt::format("published {}, copied in the background",
                                      format_count(totals.precopied_file_count, "file")));
  }
  for (const std::string& path : totals.special_file_paths) {
    renderer.show_message(fmt::format("left out {:?}, which is a FIFO or a socket", path));
  }
  if (const uint64_t count = totals.special_file_count - totals.special_file_paths.size()) {
    renderer.show_message(fmt::format("left out {} more FIFOs or sockets", count));
  }
  if (is_dry_run) {
    renderer.show_message(fmt::format("would copy {}, {} bytes",
                                      format_count(totals.copied_file_count, "file"),
                                      totals.copied_bytes));
  } else if (totals.copied_file_count != 0 || totals.precopied_file_count == 0) {
    renderer.show_summary(totals.copied_file_count, totals.copied_bytes, now);
  }
}

}  // namespace mayfly::staging
