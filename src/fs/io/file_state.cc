#include "fs/io/file_state.h"

namespace mayfly {

FileActivity& FileState::get_activity() {
  if (!activity) activity = std::make_unique<FileActivity>();
  return *activity;
}

void FileState::update_inode(InodeState state) {
  // A sole survivor measures the size from the chunks, but cannot give the inode a new version.
  if (state.attributes.version == inode.attributes.version) {
    state.attributes.size = std::max(state.attributes.size, inode.attributes.size);
  }
  if (state.attributes.version < inode.attributes.version) return;
  if (state.attributes.version != inode.attributes.version || state.attributes.has_writer ||
      state.attributes.ctime_ns != inode.attributes.ctime_ns) {
    withdraw_attributes();
  }
  if (state.generation != inode.generation) filled_size = 0;
  inode = std::move(state);
}

Attributes FileState::get_attributes() const {
  Attributes attributes = inode.attributes;
  if (activity && activity->kill_report_count > 0)
    attributes.interruption = WriteInterruption::kKilled;
  // A sole survivor's primary counts the node's files as closed.
  attributes.has_unclosed_writes |= activity && activity->syncs.closes.has_modified_handles();
  attributes.is_damaged = is_damaged();
  if (activity && activity->unpublished && activity->unpublished->generation == inode.generation) {
    attributes.size = std::max(attributes.size, activity->unpublished->end);
    // After a query has collected a deferred flush, or polled a write, the mtime may have been set.
    const bool is_polled = activity->unpublished->serial == activity->polled_serial;
    const bool is_overtaken = is_polled ? activity->unpublished->mtime_ns <= attributes.ctime_ns
                                        : activity->unpublished->mtime_ns <
                                              std::min(attributes.mtime_ns, attributes.ctime_ns);
    if (!activity->unpublished->is_deferred && !is_overtaken) {
      attributes.mtime_ns = attributes.ctime_ns = activity->unpublished->mtime_ns;
    }
  }
  if (has_unpublished_entry_changes()) {
    attributes.mtime_ns = attributes.ctime_ns =
        std::max(attributes.ctime_ns, activity->directory.unpublished->time_ns);
  }
  // After an eviction the inode no longer counts this node's writable handles.
  if (activity && activity->writable_handle_count > 0 && !activity->is_writer &&
      hold != Hold::kDelegated) {
    attributes.has_several_writers = attributes.has_writer;
  }
  return attributes;
}

}  // namespace mayfly
