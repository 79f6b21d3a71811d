#include "ipc/session_watches.h"

namespace mayfly::ipc {

void SessionWatches::add_watch(uint64_t key, FileId file) {
  table_.add_watch(file);
  remove_watch(key);
  if (files_.size() < kMaxWatchCount) files_.emplace(key, file);
}

void SessionWatches::remove_watch(uint64_t key) {
  if (const auto watch = files_.extract(key)) table_.remove_watch(watch.mapped());
}

void SessionWatches::remove_all_watches() {
  for (const auto& [key, file] : std::exchange(files_, {})) table_.remove_watch(file);
}

}  // namespace mayfly::ipc
