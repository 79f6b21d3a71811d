#include "fs/io/release_reporter.h"

#include "metadata/writers/released_handles.h"

namespace mayfly {
namespace {

constexpr Duration kReleaseReportInterval = 500ms;

}  // namespace

uint64_t ReleaseReporter::begin_last_flush(FileId file) {
  const uint64_t serial = next_serial_++;
  pending_serials_.try_emplace(file, serial);
  const View& view = context_.get_view();
  const ShardAssignment& assignment = view.get_assignment(get_inode_shard(file));
  if (!assignment.is_served()) return serial;
  receivers_[assignment.primary.node] = serial;
  // A primary in this failure domain would be evicted together with this node.
  const FailureDomains& domains = view.get_domains();
  if (domains.get_domain_id(assignment.primary.node) == domains.get_domain_id(context_.get_self()))
    receivers_[assignment.backup.node] = serial;
  if (!std::exchange(has_task_, true)) context_.executor.spawn(send_reports());
  return serial;
}

Task<> ReleaseReporter::send_reports() {
  while (!receivers_.empty()) {
    co_await sleep_for(kReleaseReportInterval);
    ReportReleasedHandles report{context_.membership.get_lease_id(), next_serial_};
    for (const auto& [file, serial] : pending_serials_)
      report.end_serial = std::min(report.end_serial, serial);
    absl::erase_if(receivers_, [&](const auto& receiver) {
      const auto [node, last_serial] = receiver;
      if (!context_.get_view().is_member(node)) return true;
      context_.endpoint.send(node, report);
      return last_serial < report.end_serial;
    });
  }
  has_task_ = false;
}

}  // namespace mayfly
