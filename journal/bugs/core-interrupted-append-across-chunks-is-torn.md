# An append across a chunk boundary stalls other appenders at its node's eviction, and can be torn

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A node that appended records of 1,000,000 bytes was cut off for 13 s. In 2 of 5 runs another node's
  append waited 10 s, and the interrupted one gave `EIO` and left its first part.
- **Cause:** [No append may follow an unfilled range](core-follower-reads-zeros-after-grace-period.md). A range whose
  first piece is stored cannot move, so it was kept for the grace period and then cut.
- **Fix:** The appender first leaves a copy of the later pieces with the inode's primary, which
  [writes them](../conditional-writes.md#appends-across-chunks) if the appender fails. The wait for the grace period is deleted.
  The append stays partial if another node has written beyond it meanwhile, since readers may have seen the hole.
- **Test:** `AppendTest.*Completes*` in `tests/unit/fs`, with the planted bugs `append_tail_not_written` and
  `tail_follows_foreign_head`. The simulator's appends span up to three chunks.
- **Cost:** Two more requests, and a second transfer of the later pieces, for one append in each 4 MiB.
- **Failed attempts:** Only reasoned about: erasing the first piece needs it to be invisible, but a rebuild of the size
  cannot tell it from another node's acknowledged write.
