# A node on which only data writes or `fsync` hang stops a stage-out or a commit

State: fixed

- **Found by:** a developer (a model).
- **Symptom:** The job waits for `--archive-timeout`, names the files, and exits with 123.
- **Cause:** The probe writes no data, so such a node is awaited like a slow one.
- **Fix:** Once a call is 60 s old, the probe also writes and syncs one byte. If that takes 30 s while another node needs
  less than 2 s, other nodes take over. Such a probe can wait behind the node's own writeback, which would bring
  [the repeated copies of a slow `fsync`](staging-slow-fsync-is-taken-for-hang.md) back. So each such verdict doubles
  the 60 s on all nodes.
- **Test:** `DrainContinuesIfOnlyFsyncHangsOnOneNode` in `tests/unit/staging/mount_handover_test.cc`, which failed without the
  fix. `FsyncThatIsSlowBehindEachNodesOwnWritebackEndsAfterFewCopies` makes 40 copies without the doubling.
- **Cost:** A file whose `fsync` delays all others of its node for over 90 s is copied again: at most twice for 200 s.
  The fifth node in turn that hangs this way is awaited for longer than the default `--archive-timeout`. On NFS, a hung
  probe can leave its hidden directory.
