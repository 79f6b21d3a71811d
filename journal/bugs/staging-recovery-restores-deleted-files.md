# `recover` brings back files that the job had just deleted or renamed

State: open

- **Found by:** a developer (a model).
- **Symptom:** They return if the change came in the job's last minute. After the death of the node that had saved
  them, older ones do too for as long as some result is open again.
- **Cause:** A deletion does not wait for the archive, and the next passes remove the precopy.
- **Fix:** None. Every deletion of a saved result would have to wait for the archive. Files whose node had died also
  returned; see [staging-dead-node-keeps-deleted-files.md](staging-dead-node-keeps-deleted-files.md).
- **Test:** `tests/staging/committed_results_test.cc`, `RecoveryOmitsAFileThatWasJustDeleted`, expected to fail.
- **Cost:** None.
- **Failed attempts:** Reasoned and rejected: that wait. A recovery sees only the archive, so nothing weaker can
  work, and an archive that hangs or is full would then stop or fail the program's `unlink` and `rename`.
