# Where `/proc` hides the call, a `writev` of over 256 buffers is not one append; before Linux 6.6, nor is a write after `F_SETFL`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 534 and 436 of 1,000 records from two nodes were torn.
- **Cause:** `fuse_direct_io` sends at most 256 pages a request, and `fuse_perform_write` ends one at a
  partial page. No request marks the end of a call.
- **Fix:** A request that may have a successor keeps the file's [turn](../conditional-writes.md#split-appends) until its
  daemon has had the kernel's inode lock.
- **Test:** `test_hidden_appends_of_many_buffers_are_whole` in `tests/cluster/page_cache/test_hidden_calls.py`;
  `AppendTest.AppendsOfOneCallAreAdjacent`, with the planted bug `append_turn_ignored`.
- **Cost:** When the appending node changes after a record of 256 bytes or more, one call to the previous node. A fault or a
  full store between two requests of a call leaves its first part, with a short count and an error.
- **Failed attempts:** Appending the whole call from the caller's memory needed `/proc` for every append.
- **Evidence:** `fs/fuse/file.c`: `fuse_direct_io` in Linux 6.12, `fuse_fill_write_pages` in 6.1.
