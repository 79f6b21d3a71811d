# With `--write-behind`, reads and writes of one file deadlocked a node

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Processes of one node read and wrote the same two files. With 4 readers at `--memory 256M`, or 48 at `2G`, they hung for good, and so did the node's other writes.
- **Cause:** A finished read kept its memory credit while it checked the file's attributes. That check waits for the file's deferred writes, which need credit from the same pool.
- **Fix:** With write-behind, direct reads and page reads return their credit before the check. A read through shared memory returns it, and drops its remainder, if the check takes over 2 ms.
- **Test:** `tests/cluster/semantics/test_write_behind_reads.py`, whose cases `fuse` and `mapping` hang without the fix, and `PartialReplyTest.RevalidationLeavesTheCreditToDeferredWrites`, with the
  planted bug `revalidation_keeps_credit`.
- **Cost:** With write-behind, the data of a mount's read is not counted against the pool from that check until its reply. A dropped remainder is fetched again.
- **Failed attempts:** Reasoned and rejected: returning the credit of every remainder at once would leave the memory of stopped clients' reads unbounded.
