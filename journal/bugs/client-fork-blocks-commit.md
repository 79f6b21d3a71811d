# A new, open log blocked commits for 30 s once its preloaded writer had forked

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A job that was killed 5 s after closing its checkpoint had none in the archive, in every run.
- **Cause:** Replacing the placeholder counted as a sync, after which the file was no longer left out as new.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `tests/cluster/staging/test_killed_writers.py::test_open_file_of_a_lost_node_is_partial[child-preload]`. It
  checks that a child leaves the file unsynced. The commit's delay has no test, which would depend on the machine's
  speed; the tester's case passes now.
- **Cost:** See that entry.
