#include "metadata/writers/released_handles.h"

#include "base/planted_bug.h"

namespace mayfly {

ReleasedHandles::ReleasedHandles(const NodeContext& context, const EvictionLog& evictions)
    : context_(context), evictions_(evictions) {
  context.endpoint.handle_messages<ReportReleasedHandles>(
      [this](NodeId sender, ReportReleasedHandles report) {
        ReportReleasedHandles& latest = reports_[sender];
        if (std::pair(latest.lease, latest.end_serial) < std::pair(report.lease, report.end_serial))
          latest = report;
      });
}

void ReleasedHandles::add_closer(Inode& inode, Closer closer) const {
  std::erase_if(inode.closers, [&](const Closer& other) {
    return other.node.node == closer.node.node || !may_have_handle(other);
  });
  inode.closers.push_back(closer);
}

std::vector<LeasedNode> ReleasedHandles::list_evicted_closers(const Inode& inode) const {
  std::vector<LeasedNode> nodes;
  if (is_bug_planted("evicted_closer_forgotten")) return nodes;
  for (const Closer& closer : inode.closers) {
    if (!context_.is_lease_current(closer.node.node, closer.node.lease) && may_have_handle(closer))
      nodes.push_back(closer.node);
  }
  return nodes;
}

bool ReleasedHandles::may_have_handle(const Closer& closer) const {
  if (evictions_.is_dead(closer.node)) return false;
  // The report of an earlier lease id may be that of an earlier daemon, with other serial numbers.
  const auto report = reports_.find(closer.node.node);
  return report == reports_.end() || report->second.lease < closer.node.lease ||
         report->second.end_serial <= closer.serial;
}

}  // namespace mayfly
