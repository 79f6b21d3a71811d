#include "frontend/ipc/mirror_writer.h"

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

void MirrorWriter::publish_attributes(const Attributes& attributes) {
  layout_.attributes.insert({attributes.id, attributes.size, attributes.version});
}

void MirrorWriter::withdraw_attributes(FileId file) { layout_.attributes.erase({file}); }

}  // namespace mayfly::ipc
