# After 50,000 directories, the unlink of an intermediate skips a generation

State: fixed

- **Found by:** a design review (a model), and an independent tester (a model), who reproduced it.
- **Symptom:** A node had seen 50,000 directories, and the results had a backlog. After a declaration, the unlink of a file outside all
  staged paths blocked for `--io-timeout`, and the generation was never committed.
- **Cause:** The node's table of directories stopped growing, and a file in an unknown directory counted as a result. The table of the
  entries that follow a cut had the same mistake: it was emptied at 50,000, and the removal of a forgotten one waited too.
- **Fix:** The first table is a cache. After a miss, the node follows the parents that the directories' inodes record. The second
  drops only the entries outside the results and those of earlier rounds, and otherwise grows at the store's expense.
- **Test:** `RemovalOfAnIntermediateDoesNotWaitAfterManyDirectories` and `RemovalOfANewResultDoesNotWaitAfterManyOthers` in
  `tests/unit/staging/committed_results_test.cc`, with the planted bug `full_table_delays_removals`.
- **Cost:** After a miss, one request for each level. Up to 128 bytes for each key of a result that a node has created since the last round.
- **Failed attempts:** None. A removal still waits needlessly if a full table has dropped its entry after a round without a cut, or
  if it lies in a directory that was moved into the results after the cut, and has left the cache.
