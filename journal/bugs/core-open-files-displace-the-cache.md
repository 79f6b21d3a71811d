# Many open files make every lookup a miss

State: fixed

- **Found by:** `test_small_file_costs_bounded_memory_and_requests`, which counted 8.5 requests for each read against its limit of 3.5.
- **Symptom:** On a node of 512 MiB, a preloaded process that reads thousands of files looks up every directory of each path again.
- **Cause:** Open files counted against the capacity of `FileCache`, and each cached name of the read mount is an open file. Beyond that capacity, every other file was evicted at once.
- **Fix:** Only unused files count. Open ones are charged to the clients' memory.
- **Test:** That test, unchanged.
- **Cost:** None.
