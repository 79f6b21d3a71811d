# A new descriptor inherits the `F_OFD_SETLK` locks of a closed one

State: fixed

- **Found by:** reasoning about the design.
- **Symptom:** the closed descriptor's ranges stayed locked until the new one closed.
- **Cause:** the owner id is the address of the open file, which the kernel can reuse before the daemon has served its
  RELEASE. FUSE does not say whether an owner is a process. The daemon waited for the RELEASE only until 1 s after the
  FLUSH, which a mapping or a stalled readahead outlasts, and not at all if the closing process had locks of its own.
- **Fix:** `OwnerRanges` records through which handle each range was locked. A process ends its locks with a FLUSH before
  any RELEASE, so what a released handle still has belongs to a dead owner. It is unlocked, except what other handles have
  locked or requested. No timeout is involved.
- **Test:** `FileLocksTest.LateReleaseEndsTheLocksThatAReusedOwnerIdHasInherited`.
- **Cost:** one table entry for each owner of `fcntl` locks, and no request. An inherited range that a failed request
  covered during the RELEASE stays locked until the new descriptor closes.
- **Failed attempts:** only reasoned about. Waiting from the new open instead of the FLUSH would stall each new SQLite
  connection for 1 s after a `fork`. Reading the command from `/proc` fails under Yama.
