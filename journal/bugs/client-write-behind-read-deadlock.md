# With `--write-behind`, reads and writes of one file deadlocked a node

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Processes of one node read and wrote the same two files. With 4 readers at `--memory 256M`, or 48 at `2G`, they hung for good, and so did the node's other writes.
- **Cause:** A finished read kept its memory credit while it checked the file's attributes. That check waits for the file's deferred writes, which need credit from the same pool.
- **Fix:** With write-behind, direct reads and page reads return their credit before the check. A read through shared memory returns it, and drops its remainder, if the check takes over 2 ms.
- **Test:** `tests/cluster/semantics/test_write_behind_reads.py`, whose cases `fuse` and `mapping` hang without the fix, and `PartialReplyTest.RevalidationLeavesTheCreditToDeferredWrites`, with the
  planted bug `revalidation_keeps_credit`.
- **Memory:** Returning the credit left the waiting reads' data unbounded: 512 reading threads took a daemon with `--memory 256M` to 302 MiB, against 105 MiB without write-behind. So a direct read of a
  file that its node has open for writing first takes credit from a second pool, which writes never need. `test_reads_that_wait_for_deferred_writes_stay_within_memory` fails without it.
- **Cost:** Reads that wait for one file's stalled writes can fill the second pool, and then delay the direct reads of the node's other files that are open for writing. Page reads, and reads of files
  without a local writer, are not counted from the check until their reply. A dropped remainder is fetched again.
- **Failed attempts:** Reasoned and rejected: returning the credit of every remainder at once would leave the memory of stopped clients' reads unbounded.
