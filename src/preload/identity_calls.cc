// The replacements of the calls that change a process's user, group, root directory or namespaces.
// The library's answers about paths, owners and access would be outdated after such a change, so
// the process uses the mount until its next `exec`.

#include <sched.h>

#include "preload/interpose.h"
#include "preload/placeholders.h"

namespace mayfly::preload {
namespace {

constexpr int kRelevantNamespaces = CLONE_NEWUSER | CLONE_NEWNS;

/// Call it before the change, while placeholders can still be materialized.
void switch_to_mount() {
  if (client::CallScope::is_foreign_process()) return;
  disable_placeholders();
  client::forget_mounts();
}

/// An element of `new_ids` is -1 for an id that the call leaves as it is.
void prepare_id_change(id_t current_id, std::initializer_list<id_t> new_ids) {
  for (const id_t id : new_ids) {
    if (id != static_cast<id_t>(-1) && id != current_id) return switch_to_mount();
  }
}

}  // namespace

MAYFLY_INTERPOSE(int, unshare, int flags) {
  if ((flags & kRelevantNamespaces) != 0) switch_to_mount();
  return next_unshare(flags);
}

MAYFLY_INTERPOSE(int, setns, int descriptor, int types) {
  if (types == 0 || (types & kRelevantNamespaces) != 0) switch_to_mount();
  return next_setns(descriptor, types);
}

MAYFLY_INTERPOSE(int, chroot, const char* path) {
  switch_to_mount();
  return next_chroot(path);
}

MAYFLY_INTERPOSE(int, setuid, uid_t user) {
  prepare_id_change(::geteuid(), {user});
  return next_setuid(user);
}

MAYFLY_INTERPOSE(int, seteuid, uid_t effective) {
  prepare_id_change(::geteuid(), {effective});
  return next_seteuid(effective);
}

MAYFLY_INTERPOSE(int, setreuid, uid_t real, uid_t effective) {
  prepare_id_change(::geteuid(), {real, effective});
  return next_setreuid(real, effective);
}

MAYFLY_INTERPOSE(int, setresuid, uid_t real, uid_t effective, uid_t saved) {
  prepare_id_change(::geteuid(), {real, effective, saved});
  return next_setresuid(real, effective, saved);
}

MAYFLY_INTERPOSE(int, setgid, gid_t group) {
  prepare_id_change(::getegid(), {group});
  return next_setgid(group);
}

MAYFLY_INTERPOSE(int, setegid, gid_t effective) {
  prepare_id_change(::getegid(), {effective});
  return next_setegid(effective);
}

MAYFLY_INTERPOSE(int, setregid, gid_t real, gid_t effective) {
  prepare_id_change(::getegid(), {real, effective});
  return next_setregid(real, effective);
}

MAYFLY_INTERPOSE(int, setresgid, gid_t real, gid_t effective, gid_t saved) {
  prepare_id_change(::getegid(), {real, effective, saved});
  return next_setresgid(real, effective, saved);
}

}  // namespace mayfly::preload
