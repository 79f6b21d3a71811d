// The replacements of the calls that give a thread another mount table.

#include <sched.h>

#include "client/library/mount_monitor.h"
#include "client/preload/interpose.h"

namespace mayfly::preload {
namespace {

[[gnu::constructor]] void promise_namespace_reports() { client::expect_namespace_reports(); }

}  // namespace

MAYFLY_INTERPOSE(int, unshare, int flags) {
  if ((flags & CLONE_NEWNS) != 0) client::report_namespace_change();
  return next_unshare(flags);
}

MAYFLY_INTERPOSE(int, setns, int descriptor, int types) {
  client::report_namespace_change();
  return next_setns(descriptor, types);
}

}  // namespace mayfly::preload
