# Opening an object for writing dropped its ETag and metadata, although nothing was written

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After `open(path, "r+b").close()` through the mount, in every run.
- **Cause:** The primary heard of a writer only at its open, so it dropped the annotation there.
- **Fix:** It does so at the first [announced modification](client-half-file-of-dead-node.md).
- **Test:** `UnnamedFilesTest.OnlyAWriteOnTheSameNodeDropsTheAnnotation` in `tests/unit/fs/unnamed_files_test.cc`, whose
  predecessor asserted the old behaviour.
- **Cost:** None.
