# A `fence-*` directory remained in a checkpoint after an eviction

State: fixed

- **Found by:** an independent tester (a model), once, on NFS.
- **Symptom:** An empty directory stayed in `.mayfly-checkpoint` after a successful job.
- **Cause:** A writer that was paused just before it created its fence did so after its successor had removed all
  others. That reproduces the symptom on a local file system; the tester's case was not traced.
- **Fix:** A writer that finds its lease ended after that call removes its own fence.
- **Test:** `tests/cluster/staging/test_staging_known_bugs.py::test_resumed_checkpoint_writer_leaves_no_fence`; seen to fail
  without the fix.
- **Cost:** None. If the writer dies between the two calls, the next one removes the directory.
