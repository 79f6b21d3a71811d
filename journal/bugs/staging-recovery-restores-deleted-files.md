# `recover` brings back files that the job had just deleted or renamed

State: open

- **Found by:** a developer (a model).
- **Symptom:** They return if the change came in the job's last minute. A resumed job that asks for such a name
  [gets that file](../restored-results.md), unless [a declared commit has followed the change](checkpoint-moved-result-returns-after-commit.md).
- **Cause:** A deletion does not wait for the archive, and the next passes remove the precopy.
- **Fix:** None for the last minute. If `unlink` returns without a call to the archive, a kill leaves the same archive as
  in a job that has not deleted the file, and there the file must be recovered. Older deletions no longer return after a node's
  death; see [the takeover](staging-dead-node-keeps-deleted-files.md), [open results](staging-open-result-keeps-deleted-files.md)
  and [unsaved results](staging-unsaved-result-keeps-deleted-files.md).
- **Test:** `tests/unit/staging/committed_results_test.cc`, `RecoveryOmitsAFileThatWasJustDeleted`, expected to fail.
- **Cost:** None.
- **Failed attempts:** Reasoned and rejected: making each deletion of a saved result wait for the archive. One that
  hangs or is full would then stop or fail the program's `unlink` and `rename`.
