# LMDB on several nodes is not refused, and loses commits

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** One process on each of four nodes opened an environment, committed and closed it in a loop, without a fault.
  9 of 214, 15 of 117 and 7 of 83 commits were lost, and then all processes hung.
- **Cause:** A node reserved the lock file only in a lock call that followed stores, which only LMDB's first user makes. A
  process that joined as the last one left had a presence lock without a reservation. Every other node then joined too, each
  with its own copy of the write mutex.
- **Fix:** A shared lock on byte 0 of a file that starts with LMDB's magic number reserves the file when it is granted.
- **Test:** `test_process_that_joins_as_the_last_user_leaves_reserves_the_file` in
  `tests/cluster/applications/test_application_databases.py`; seen to fail without the fix. The tester's load lost none of 2,691 commits.
- **Cost:** One read for a shared lock on byte 0 alone through `O_RDWR`.
- **Failed attempts:** The [design](../shared-memory-files.md) knew the gap, and took it for too narrow to matter. Only
  reasoned about: a reservation for every shared lock that follows a refused exclusive one would fail programs that elect a
  leader with such locks.
