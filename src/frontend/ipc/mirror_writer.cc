#include "frontend/ipc/mirror_writer.h"

#include "base/check.h"
#include "fs/io/file_state.h"

namespace mayfly::ipc {

AttributeEntry make_attribute_entry(const FileState& file, const Attributes& attributes) {
  const auto is_record_lock_holder = [](const FileActivity::LockHolder& holder) {
    return holder.owner.kind == LockKind::kPosix;
  };
  return {.file = attributes.id,
          .size = attributes.size,
          .version = attributes.version,
          .mtime_ns = attributes.mtime_ns,
          .ctime_ns = attributes.ctime_ns,
          .atime_ns = attributes.has_atime ? attributes.atime_ns : attributes.mtime_ns,
          .times_expiry = file.times_expiry,
          .link_count = attributes.link_count,
          .mode = static_cast<uint16_t>(attributes.mode),
          .type = attributes.type,
          .has_record_locks = file.activity && std::ranges::any_of(file.activity->lock_holders,
                                                                   is_record_lock_holder)};
}

MirrorWriter::MirrorWriter(std::span<std::byte> region, const KernelFiles* kernel_files)
    : layout_(region), kernel_files_(kernel_files) {
  layout_.header->owner = ::geteuid();
}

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
  if (has_stale_locks_) lease = {};
  if (layout_.header->lease.load()->expiry != lease.expiry) layout_.header->lease.store(lease);
}

void MirrorWriter::publish_attributes(const FileState& file) {
  const Attributes attributes = file.get_attributes();
  if (kernel_files_ != nullptr &&
      (kernel_files_->is_catching_up() || !kernel_files_->is_kernel_current(attributes))) {
    return withdraw_attributes(attributes.id);
  }
  layout_.attributes.insert(make_attribute_entry(file, attributes));
}

void MirrorWriter::publish_name(const EntryName& name, FileId file) {
  layout_.names.insert({NameEntry::make_key(name.directory, name.name), file});
}

void MirrorWriter::withdraw_attributes(FileId file) { layout_.attributes.erase({file}); }

void MirrorWriter::withdraw_name(const EntryName& name) {
  layout_.names.erase(NameEntry::make_key(name.directory, name.name));
}

void MirrorWriter::set_stale_locks(bool has_stale_locks) {
  has_stale_locks_ = has_stale_locks;
  if (has_stale_locks) publish_lease({});
}

}  // namespace mayfly::ipc
