# The removal of an entry that follows the marker waits for the archive

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A `rename` or `unlink` of a directory, a symlink, an open file or another node's file blocks until the
  earlier results are saved. After `--io-timeout`, the generation is skipped.
- **Cause:** Only files that the removing node had closed since the latest round counted as new.
- **Fix:** Each node records the names that it has found free, with the latest round. A removal asks the other nodes
  before it waits, and waits only for later markers.
- **Test:** `tests/unit/staging/committed_results_test.cc`, `RemovalOfAnEntryThatFollowsTheMarkerDoesNotWait`.
- **Cost:** A lookup before each rename or link, and one broadcast for each such removal while results are unsaved.
