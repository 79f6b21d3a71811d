#include "replication/recovery/disk_reporting.h"

namespace mayfly {

Task<> report_disk_health(const NodeContext& context) {
  const auto update_state = [&context](const auto&...) {
    // An evicted node stays as it is, and a restarted one replays the views of its predecessor.
    if (context.membership.get_lease_id() != LeaseId{}) {
      context.store.set_retired(context.get_view().is_retired(context.get_self()));
    }
    context.membership.report_disk_health(context.store.get_disk_health());
  };
  // A report that follows the retirement must not state the earlier, possibly healthy, state.
  context.membership.add_observer(update_state);
  while (true) {
    co_await sleep_for(100ms);
    update_state();
  }
}

}  // namespace mayfly
