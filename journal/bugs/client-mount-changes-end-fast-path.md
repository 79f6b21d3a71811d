# Changes of unrelated mounts sent a cached path to the kernel

State: fixed

- **Found by:** CI, in which `test_cached_path_costs_no_request` failed once at a load of 87: "a call has waited for the daemon".
- **Symptom:** A `stat`, `access` or `open` of a preloaded process costs FUSE requests although its path is mirrored. The result is right.
- **Cause:** The library reads the mount table after each change of it, and repeated a read that a change had overlapped. After eight reads it left the call to
  the kernel. Changes are not independent: a reader that waits for the table's lock waits for a change. Beside 1 to 8 processes that mount and unmount, 0.2 to 2.3% of
  20,000 calls needed seven or eight reads. In CI, the other tests' stores make such changes. An earlier fix had [raised the limit from one read](../read-mount-name-prefetch.md).
- **Fix:** From Linux 5.8 on, the kernel keeps a cursor, so a read shows every mount that exists throughout it. One read is enough there.
- **Test:** `test_changes_of_other_mounts_cost_no_request`, which counts the reads and allows no request. With the calls of CI's test beside the same changes, the old library gave CI's message in 5 of 14 runs.
- **Cost:** None. Older kernels keep the eight reads.
- **A second cause, in the test:** `run_without_daemon` pauses the daemon, so the call had to end within the lease. An injected stall of 2.1 s gave the same failure, and 1.5 s did not.
  The helper now checks that the last reply has published the lease, and then gives its process a copy of the mirror's header whose lease does not expire. All its users pass with a stall of 4 s.
  CI's log does not tell the two causes apart.
- **Wrong guess:** A late publication of directory times. It recalls nothing, and these calls ignore the times of directories.
