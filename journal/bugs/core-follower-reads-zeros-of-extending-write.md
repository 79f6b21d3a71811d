# A follower reads zeros for a part of an evicted node's extending write

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** A `write` without `O_APPEND` spanned two chunks, and a failed link delayed its first piece until the
  eviction. The follower got up to 200,000 zeros (3 of 3 runs). The final file was right.
- **Cause:** [The wait for evicted writers](core-follower-reads-zeros-of-paused-append.md) covers only files with
  appends.
- **Fix:** None tried. The same wait for all files would delay each read of a hole in a dead node's partial files by
  8 s.
- **Test:** `ExpectedFailureTest.ReadShowsNoZerosForTheExtendingWriteOfAnEvictedNode` in `tests/fs`.
- **Cost:** None.
