# A session whose lock was revoked can open a file until its node learns of the eviction

State: fixed

- **Found by:** the simulator (seed 600218, also at commit 1ba619b).
- **Symptom:** 5 ms after a long pause, an `open` for writing succeeded instead of giving `EIO`. It changed nothing
  in the store.
- **Cause:** The node was still registered as a writer under its ended lease id, so the open sent no mutation.
  Unlike a read, it did not test the lease afterwards.
- **Fix:** An application's open ends with the same tests of the lease and the fence as a read.
- **Test:** `LockFenceTest.OpenIsFencedBeforeItsNodeLearnsOfTheEviction` in `tests/unit/fs`.
- **Cost:** An open waits while its node has no lease, even if the primary answers.
