# An append that got `ENOSPC` could still leave zeros before a later one

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A refused append left the file longer, with zeros. The report's script is lost. Six runs that filled
  four equal nodes by appends left no zeros; the tests below do.
- **Cause:** [Appends take turns](mount-refused-append-leaves-zeros.md) only between different nodes, and only once
  the inode's node is 80% full or an append has been refused. A failed cancellation was ignored.
- **Fix:** A refused append that a later one already follows is stored from the re-protection reserve, and succeeds.
  A node has one append to a file in flight. A failed cancellation is repeated, or gives `EIO`. Zeros remain only if
  the reserve is used up too.
  Now [all appends take turns](core-follower-reads-zeros-after-grace-period.md), which ends that case too.
- **Test:** `FullStoreTest.RefusedAppendLeavesNoZerosBeforeAConcurrentOne` and
  `ConcurrentAppendsOfOneNodeLeaveNoZeros` in `tests/unit/fs`.
- **Cost:** `WriteData` and the reply to `CancelAppend` have a new field. The appends that are in flight at a file's
  first refusal can take reserve space.
