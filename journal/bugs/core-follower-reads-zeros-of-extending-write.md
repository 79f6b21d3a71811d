# A follower reads zeros for a part of an evicted node's extending write

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A `write` without `O_APPEND` spanned two chunks, and a failed link delayed its first piece until the
  eviction. The follower got up to 200,000 zeros (3 of 3 runs). The final file was right.
- **Cause:** The pieces were sent concurrently, and the size that was rebuilt at the eviction covered the second.
  So were the consecutive writes of `--write-behind`.
- **Fix:** An application's write that extends the file stores its pieces in order, and after a write in flight on
  its handle (with `--write-behind`, on its node) that ends where it begins. Stage-in and S3 uploads still overlap theirs.
- **Test:** `FollowingTest.ReadShowsNoZerosForTheExtendingWritesOfAnEvictedNode` in `tests/unit/fs`, and the planted bug
  `extending_writes_unordered`.
- **Cost:** One more round trip for an extending write across a chunk boundary. With `--write-behind`, a file that
  grows sequentially has one write in flight instead of eight.
