#include "client/library/mirror_reader.h"

#include "client/library/clock.h"

namespace mayfly::client {

TimePoint MirrorReader::get_daemon_time() const { return get_time() + max_clock_offset_; }

std::optional<ipc::AttributeEntry> MirrorReader::find_attributes(FileId file) const {
  return search_under_lease(
      [file](const ipc::MirrorLayout& layout) { return layout.attributes.find({file}); });
}

}  // namespace mayfly::client
