# A paused node lost open files that its prefetcher had prepared

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A preloaded process opens numbered files in order. Its node pauses, and another unlinks them. The descriptors then give `EIO` for good.
- **Cause:** `run_concurrently` kept the calling process for one task, and dropped it for several. So the read mount's handles of a
  batch counted as the daemon's own, which register no user. Fault tests missed it, because their daemons were too small to prefetch.
- **Fix:** `run_concurrently` passes the process on, for all its callers. The read mount asserts that each handle has one.
- **Test:** `test_predicted_files_stay_open_through_an_eviction_and_their_unlink` in `tests/cluster/preload/test_prefetch.py`, and
  `TaskGroupTest.CallsRunForTheProcessOfTheAwaiter`.
- **Cost:** A prefetched file now has a reader grant or a user, as one that is opened directly. So it also
  [keeps its space](mount-closed-files-of-silent-node-keep-space.md) if its node dies silently.
- **Failed attempts:** The first test passed without the fix, because it paused the node before that had released its idle grants, and resumed it before the files were freed.
