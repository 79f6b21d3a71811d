# A node on which only data writes or `fsync` hang stops a stage-out or a commit

State: open

- **Found by:** a developer (a model).
- **Symptom:** The job waits for `--archive-timeout`, names the files, and exits with 123.
- **Cause:** The probe writes no data, so such a node is awaited like a slow one.
- **Fix:** None. A probe with data waits behind the node's own writeback, and would bring
  [the repeated copies of a slow `fsync`](staging-slow-fsync-is-taken-for-hang.md) back.
- **Test:** `DrainContinuesIfOnlyFsyncHangsOnOneNode` in `tests/staging/mount_handover_test.cc`, expected to fail.
- **Cost:** None.
