#include "staging/transfer/transfer_display.h"

namespace mayfly::staging {
namespace {

/// Describes the files that needed no copy. The result is empty or starts with a space.
std::string describe_uncopied_files(const Totals& totals) {
  std::vector<std::string> parts;
  if (totals.precopied_file_count != 0)
    parts.push_back(fmt::format("{} copied in the background", totals.precopied_file_count));
  if (totals.skipped_file_count != 0)
    parts.push_back(fmt::format("{} already verified", totals.skipped_file_count));
  return parts.empty() ? "" : fmt::format(" ({})", fmt::join(parts, ", "));
}

}  // namespace

std::string make_transfer_label(const Transfer& transfer, bool is_dry_run) {
  return fmt::format("{} {:?}{}",
                     transfer.direction == Direction::kStageIn ? "stage-in" : "stage-out",
                     transfer.store_path, is_dry_run ? " (dry run)" : "");
}

void show_totals(ProgressRenderer& renderer, const Totals& totals, bool is_dry_run, TimePoint now) {
  for (const std::string& path : totals.special_file_paths) {
    renderer.show_message(fmt::format("left out {:?}, which is a FIFO or a socket", path));
  }
  if (const uint64_t count = totals.special_file_count - totals.special_file_paths.size()) {
    renderer.show_message(fmt::format("left out {} more FIFOs or sockets", count));
  }
  const std::string remark = describe_uncopied_files(totals);
  if (is_dry_run) {
    renderer.show_message(fmt::format("would copy {}, {} bytes{}",
                                      format_count(totals.copied_file_count, "file"),
                                      totals.copied_bytes, remark));
  } else {
    renderer.show_summary(
        totals.copied_file_count + totals.precopied_file_count + totals.skipped_file_count,
        totals.copied_bytes, now, remark);
  }
}

}  // namespace mayfly::staging
