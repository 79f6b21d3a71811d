# Files counted as durable although the entry of a directory above them was never synced

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With `EIO` from every sync of the parent of a new `ARCHIVE_DIR`, the exit code was 0 (3 of 3 runs).
  The fallback directory was never synced.
- **Cause:** After `EEXIST`, every error of the sync was ignored.
- **Fix:** Archive faults count there too. A directory is created only after its parent's entry is synced. The
  fallback uses the same function.
- **Test:** `FinalStageOutTest.EntriesOfNewAncestorsAreSyncedAfterAFault`; it fails without the fix. The fallback
  was checked with `strace` only.
- **Cost:** one more `fsync` for each stage-out.
