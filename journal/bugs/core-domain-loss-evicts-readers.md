# The loss of a failure domain gets a node with many open files evicted repeatedly

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** A node has 64,000 or more files open, and 32 of 96 daemons are killed. That node is evicted with the last
  copies of about 65 shards, and again 2 s after each rejoin.
- **Cause:** Each shard's new primary asks every member for its open files. `FileCache::report_holds` walks all of them
  for each of those 2,048 requests, which took at least 78% of the daemon's processor time. So it misses its lease.
- **Fix:** None was tried. The open files need an index by shard, and the walk has to yield.
- **Test:** None: it needs 96 daemons on 12 free cores, since a starved daemon is evicted for another reason.
