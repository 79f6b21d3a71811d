#include "ipc/mirror_writer.h"

#include <algorithm>
#include <ranges>

#include "base/check.h"

namespace mayfly::ipc {

void MirrorWriter::bind_to_thread() {
  pthread_mutexattr_t attributes;
  ::pthread_mutexattr_init(&attributes);
  ::pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_t* const mutex = &layout_.header->daemon_mutex;
  MAYFLY_CHECK(::pthread_mutex_init(mutex, &attributes) == 0 &&
               ::pthread_mutex_trylock(mutex) == 0);
  ::pthread_mutexattr_destroy(&attributes);
}

void MirrorWriter::publish_lease(MirroredLease lease) {
  const MirroredLease published = *layout_.header->lease.load();
  if (published.id != lease.id || published.expiry != lease.expiry) {
    layout_.header->lease.store(lease);
  }
}

void MirrorWriter::publish_name(FileId directory, std::string_view name, FileId file) {
  NameEntry entry{directory, file, static_cast<uint8_t>(name.size())};
  if (name.size() > entry.name.size()) return;
  std::ranges::copy(name, entry.name.begin());
  layout_.names.insert(entry);
}

void MirrorWriter::publish_attributes(const Attributes& attributes, TimePoint times_expiry) {
  layout_.attributes.insert({attributes, times_expiry});
}

void MirrorWriter::withdraw_name(FileId directory, std::string_view name) {
  layout_.names.erase({directory, name});
}

void MirrorWriter::withdraw_attributes(FileId file) { layout_.attributes.erase({file}); }

bool MirrorWriter::is_file_pinned(FileId file) const {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  return std::ranges::any_of(pin_tables_, [file](const auto& entry) {
    return std::ranges::any_of(entry.first->get_set(file),
                               [file](const auto& pin) { return pin.load() == file.value; });
  });
}

std::vector<ObservedLock> MirrorWriter::list_locks() const {
  constexpr uint64_t kLockBit = make_lock_pin({}).value;
  std::atomic_thread_fence(std::memory_order_seq_cst);
  std::vector<ObservedLock> locks;
  for (const auto& [table, process] : pin_tables_) {
    for (const auto& pin : table->get_sets() | std::views::join) {
      const uint64_t value = pin.load();
      if ((value & kLockBit) != 0) locks.push_back({{value & ~kLockBit}, process});
    }
  }
  return locks;
}

}  // namespace mayfly::ipc
