# A `fallocate` that spanned a pause stalled its node for 10 s, and left a mapping's size old

State: fixed

- **Found by:** an independent tester (a model), in [a fix](mount-rejoined-node-maps-stale-bytes.md) that had not been released.
- **Symptom:** the `stat` of another node's marker took 10 s, and a load from the added range raised `SIGBUS`, in 3 of 3 runs.
- **Cause:** the reply to the `fallocate` waited for the catch-up, which retried a load of the size that the kernel ignores until that reply.
  In the cached mode, any other waiting call with the inode lock could do the same.
- **Fix:** the catch-up awaits one attempt, and then raises the size by a notification, which needs no lock. The retries go on in the background.
- **Test:** `PageCacheTest.CatchUpRaisesTheSizeWhileTheKernelIgnoresLoads`.
- **Cost:** none.
- **Failed attempts:** reasoned and rejected: exempting `fallocate` alone would leave `unlink`, `rename` and `lseek`.
