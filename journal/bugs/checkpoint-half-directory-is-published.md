# A restart published an atomically renamed directory with `_SUCCESS` alone

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The resumed job skipped that directory, exited with 0 and verified (3 of 3 runs).
- **Cause:** Precopies are made in no order, and nothing recorded whether a pass had completed.
- **Fix:** The leader journals each completed pass that has found a changed tree. A restart sets a new directory
  aside, and names it, unless such a pass has found it.
- **Test:** `tests/unit/staging/committed_results_test.cc`, `RestartPublishesARenamedDirectoryWholeOrNotAtAll`; seen to
  fail without the fix.
- **Cost:** One fsync for each such pass of a job with a checkpoint. Files that follow in a directory which a pass
  has completed are still published one by one.
- **Failed attempts:** the first fix journaled a pass only if paths had changed, so a restart set a committed directory
  aside after a `chmod` (`DirectoryWhoseModeHasChangedIsPublished`). It also counted a pass that had seen the empty
  directory under its temporary name; a rename now starts a new location.
  The design review proposed to publish a pass only once the next has completed. That only
  moves the boundary, because no pass is a snapshot.
