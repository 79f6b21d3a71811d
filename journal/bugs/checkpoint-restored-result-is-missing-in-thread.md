# A thread gets `ENOENT` for an earlier result while the main thread creates a file

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** In a resumed job, a preloaded thread opens `results/step_N/data.npy` while the main thread creates
  `scratch/step_N/data.npy`. The thread gets `ENOENT` for a result that exists, and the job exits with 0.
- **Cause:** A lookup [restores nothing](../restored-results.md) if its caller's system call creates that name. A lookup through
  shared memory ran with the id of its process, so the daemon inspected the system call of the main thread.
- **Fix:** Such a lookup is part of no system call, and now runs with an explicit caller that has no thread. The other users of
  the caller's id that inspect a system call, both in the page cache, are reached only by requests of the kernel.
- **Test:**
  `tests/cluster/checkpoint/test_restored_results.py::test_thread_finds_a_result_while_the_main_thread_creates_an_equal_name`,
  which blocks the main thread in the `open` of a FIFO; seen to fail without the fix.
- **Cost:** None. Such a lookup no longer reads `/proc`.
- **Failed attempts:** A binding in `handle_request` had no effect, because the session binds that task again. Sending the thread's id was rejected: that thread waits on a futex, so its call says nothing.
