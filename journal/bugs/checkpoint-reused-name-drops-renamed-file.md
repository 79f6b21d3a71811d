# Without a marker, a commit lacks a renamed open file whose old name is reused

State: open

- **Found by:** a review of the code (a model).
- **Symptom:** A committed file was renamed and partly overwritten, and a new file got its old name. Until the renamed
  file is synced, commits have no version of it.
- **Cause:** `CheckpointScan::make_snapshot` can keep a committed version only under its old path.
- **Fix:** None has been tried. The commit would have to rename the archive's copy.
- **Test:** `InferredCommitHasAnOverwrittenFileWhoseOldNameIsReused` in `tests/staging/expected_failures_test.cc`,
  expected to fail.
- **Cost:** None.
