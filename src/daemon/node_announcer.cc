#include "daemon/node_announcer.h"

#include <sys/eventfd.h>

#include <algorithm>

#include "base/stoppable_sleep.h"
#include "runtime/rendezvous/rendezvous.h"

namespace mayfly {
namespace {

constexpr Duration kAnnouncementInterval = 1s;

}  // namespace

NodeAnnouncer::NodeAnnouncer(const DaemonOptions& options, std::function<StoreAccess()> copy_store,
                             std::function<void(const NodeDescription&)> record_node)
    : options_(options),
      record_node_(std::move(record_node)),
      stop_event_(::eventfd(0, EFD_CLOEXEC)),
      informed_supervisors_(options.settings.node_count),
      forwarded_incarnations_(options.settings.node_count),
      thread_([this, copy_store = std::move(copy_store)](const std::stop_token& stop) {
        const std::stop_callback interrupt(stop, [this] { ::eventfd_write(stop_event_.get(), 1); });
        do {
          const StoreAccess store = copy_store();
          announce_to_supervisors(store);
          announce_to_data_process(store);
          refuse_second_bring_up(store);
        } while (sleep_unless_stopped(stop, kAnnouncementInterval));
      }) {}

void NodeAnnouncer::announce_to_supervisors(const StoreAccess& store) {
  const NodeDescription& self = store.nodes[options_.rank.value];
  if (!self.is_restarted()) return;
  NodeTable peers = store.nodes;
  std::erase_if(peers, [&](const NodeDescription& peer) {
    return peer.rank == self.rank || informed_supervisors_[peer.rank.value] == peer.incarnation;
  });
  std::vector<Address> addresses(peers.size());
  std::ranges::transform(peers, addresses.begin(), &NodeDescription::supervisor);
  const auto replies = call_servers(addresses, store.secret, AnnounceNode{self}, get_timeouts());
  for (size_t index = 0; index < peers.size(); ++index) {
    if (!replies[index]) continue;
    informed_supervisors_[peers[index].rank.value] = peers[index].incarnation;
    std::ranges::for_each(*replies[index], record_node_);
  }
}

void NodeAnnouncer::announce_to_data_process(const StoreAccess& store) {
  const Address address = store.nodes[options_.rank.value].get_control_address();
  for (const NodeDescription& peer : store.nodes) {
    Incarnation& forwarded = forwarded_incarnations_[peer.rank.value];
    if (peer.rank == options_.rank || peer.incarnation == forwarded) continue;
    if (!call_server(address, store.secret, ReportRestart{peer}, get_timeouts())) return;
    forwarded = peer.incarnation;
  }
}

void NodeAnnouncer::refuse_second_bring_up(const StoreAccess& store) const {
  if (!options_.rendezvous || options_.settings.min_node_count == 0 || options_.rank.value == 0) {
    return;
  }
  const Result<NodeReport> report =
      call_server(store.nodes[options_.rank.value].get_control_address(), store.secret,
                  GetNodeReport{}, get_timeouts());
  if (!report) return;
  const bool is_first_rank_evicted =
      report->has_lease && std::ranges::binary_search(report->evicted_nodes, NodeId{0});
  if (!is_first_rank_evicted && !report->is_sole_survivor) return;
  const auto rendezvous =
      Rendezvous::create({*options_.rendezvous, options_.rank, options_.settings.node_count,
                          kAnnouncementInterval, stop_event_.get()},
                         store.secret, {});
  if (!rendezvous) return;
  (*rendezvous)
      ->report_failure(make_error(EALREADY, "the store is already running; use --rendezvous {}",
                                  store.nodes[options_.rank.value].supervisor.to_string()));
}

}  // namespace mayfly
