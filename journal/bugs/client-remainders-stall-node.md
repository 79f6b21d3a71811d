# Large reads of stopped or page-faulting processes stalled all I/O of their node

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With `--memory 1500M`, 64 preloaded processes got `SIGSTOP` during reads of 16 MiB. Every other read and write of the node then waited for 22 s. With no stop,
  64 such reads into `MAP_PRIVATE` mappings of store files took over 40 s.
- **Cause:** A [remainder](../repeated-fetches.md) keeps its read's credit for 1 s. The queued pieces got that credit in turn, so their timeouts added up. A page fault in the
  destination needs the same credit, so that client could take no remainder either.
- **Fix:** For 5 s after a remainder has expired, the node keeps no new one. A piece without shared pages then makes its client use the mount, as before the remainders. The first such period is logged.
  A session whose client has disconnected keeps no loan while its queued reads finish: after `SIGKILL` those had stalled the node for 1.4 to 5.6 s.
- **Test:** `LoanTableTest.TimeoutsOfStoppedClientsDoNotAddUp`, with the planted bug `remainder_timeouts_add_up`. In the tester's scripts the other I/O now waits for 1.0 to 1.2 s, with 8 to 200
  readers, and the 64 reads into mappings take 2.4 s. `test_readers_outnumber_the_shared_pages` allows reads through the mount only if the log has that line. It briefly tried up to four stores instead.
- **Cost:** The first timeout remains, and can recur every 6 s. Without remainders the wait was 0.1 to 0.2 s. During the 5 s, reads that find no shared page are fetched twice.
- **Failed attempts:** A heartbeat of the waiting client was written and dropped: a client that page-faults for each piece would cause a timeout for each. Reasoned and rejected: a limit on the
  credit of all remainders drops those of clients that only wait for a processor, and a separate admission of large reads lets one that waits for the archive block the others.
