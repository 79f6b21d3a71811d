#include "client/library/mirror_reader.h"

#include "client/library/clock.h"

namespace mayfly::client {

std::optional<ipc::AttributeEntry> MirrorReader::find_attributes(FileId file,
                                                                 LeaseId lease_id) const {
  // The lease is read first: a later one does not vouch for what the table held between the two.
  const ipc::MirroredLease lease = get_lease();
  const std::optional<ipc::AttributeEntry> entry = layout_.attributes.find({file});
  const bool is_valid =
      lease.id == lease_id && get_time() + max_clock_offset_ < lease.expiry && is_daemon_alive();
  return is_valid ? entry : std::nullopt;
}

ipc::MirroredLease MirrorReader::get_lease() const {
  return layout_.header->lease.load().value_or(ipc::MirroredLease());
}

}  // namespace mayfly::client
