# The loss of a failure domain got a node with many open files evicted repeatedly

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A node has 64,000 or more files open, and 32 of 96 daemons are killed. That node is evicted with the last
  copies of about 65 shards, and again 2 s after each rejoin.
- **Cause:** Each shard's new primary asks every member for its open files. `FileCache::report_holds` walked all of them
  for each of those 2,048 requests, which took at least 78% of the daemon's processor time. So it missed its lease.
- **Fix:** The open files are in up to 4,096 lists by shard, and a request walks one of them. The walk does not yield: a list has
  about 250 of a million open files.
- **Test:** `FileSystemTest.ReportOfHoldsDoesNotVisitTheOpenFilesOfOtherShards`, which takes 16 s without the fix and 0.2 s with it. The tester's case with
  96,000 open files had no eviction of a live node, and a stall of 1.5 s (one run).
- **Cost:** Up to 64 KiB of memory.
