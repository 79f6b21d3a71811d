# In a full store, rewriting a file in place gave `ENOSPC`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A write of 1 MiB or more from a buffer that is not page-aligned failed, in every run.
- **Cause:** The kernel splits such a write inside a block, and only overwrites of whole extents were
  admitted.
- **Fix:** Any overwrite of stored bytes is admitted. Once a third of the store is used, the extents of a
  block that an overwrite has split are merged at once, so it takes no space for good.
- **Test:** `FullStoreTest.OverwritesThatSplitBlocksSucceedAndTakeNoSpace` in `tests/unit/fs`. It failed without
  the fix.
- **Cost:** In such a store, a background copy, and perhaps a disk read, for each unaligned end of an
  overwrite; not measured.
