# The data of a node with a larger disk could not be re-protected

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** One of 4 nodes had twice the `--disk`, the store was full, and that node died: 60 to 79 of 256
  shards kept one copy.
- **Cause:** Each reserve is a fraction of its node's own capacity, and the rebalancer filled the larger node.
- **Fix:** Requests for grants and their replies carry the sender's nominal capacity. A node admits data only
  for the mean capacity of its peers, without the largest.
- **Test:** `FullStoreTest.OthersHaveSpaceForTheCopiesOfALargerNode` in `tests/unit/fs`. It failed without the fix.
- **Cost:** The excess of a larger node serves only as reserve. Two messages have a new field.
- **Failed attempts:** The plain mean fails by arithmetic for capacities of 1, 2 and 2, where the smallest
  node must hold everything after a death.
