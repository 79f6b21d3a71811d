# A symlink that was replaced during each copy prevented every commit

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 0 commits in 35 generations.
- **Cause:** Only regular files were held; a symlink was read when its turn came.
- **Fix:** Its target is read when the files are opened.
- **Test:** `tests/unit/staging/declared_marker_test.cc`, `SymlinkThatIsReplacedDuringItsCommitKeepsItsTarget`; the
  tester's own case failed before the fix and passes after it.
- **Cost:** None.
