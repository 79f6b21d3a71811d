# A part that was overwritten and grew counted as a log

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Mixed generations were committed (3 of 3 runs).
- **Cause:** Any larger version of an inode was taken for an append.
- **Fix:** Nodes report each change below the size of the last cut. The call that completes a marker waits for a
  cut; see [checkpoint-cuts.md](../checkpoint-cuts.md).
- **Test:** `tests/unit/staging/declared_marker_test.cc`, `PartThatGrowsInPlaceIsNoLog`; the tester's own case failed
  before the fix and passes after it.
- **Cost:** One message for the first overwrite of a file on each node.
