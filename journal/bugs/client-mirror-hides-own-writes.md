# After an eviction, `pread` returned bytes that the same process had overwritten

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 20 of 20 files, after a store into a mapping or a write with `--write-behind`.
- **Cause:** The eviction ended the node's registration, so a file with writable handles was mirrored as having no
  writer.
- **Fix:** A file with a writable handle on the node is never exported.
- **Test:** `WritableHandlePreventsExportAfterAnEviction` in `tests/unit/ipc/mirror_test.cc`. It was not run without the
  fix; the tester's case passes now.
- **Cost:** None.
