# Small files with patched headers grew when they were copied, so re-protection never ended

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Files of 15,000 bytes with three 4-byte overwrites, 4 nodes at 85%, one crash: 60 of 256 shards
  kept one copy.
- **Cause:** The new backup received, and kept, a whole buffer for each of the four extents that share one on
  the primary.
- **Fix:** [Pages carry only visible bytes](core-punched-file-unreadable.md). A read from the disk also no
  longer extracts a shared slot once for each extent.
- **Test:** `SplitBlocksTest.CopyOfPatchedFilesIsNoLargerThanItsSource` in `tests/unit/replication`. Without the
  fix the store grew from 1.25 MB to 2.44 MB.
- **Cost:** Not measured.
