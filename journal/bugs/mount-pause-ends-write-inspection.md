# After a pause of the daemon, `RWF_APPEND` overwrote another node's appends

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 2,666 of 366,273 records were lost without an error, after pauses of 6 s. A busy processor had
  the same effect on a process with an AIO or `io_uring` context.
- **Cause:** an inspection gave up after 5 s, or after 10 attempts, and its handle was never inspected again.
- **Fix:** a pause counts as 250 ms of the timeout. An inspection waits for the thread until that has used over
  30 ms of processor time, which a synchronous request does not.
- **Test:** `TaskTimeoutTest.PauseOfTheExecutorDoesNotExpireTheTimeout`. The busy processor has none.
- **Cost:** the first asynchronous write of a handle takes about 40 ms if its submitter never sleeps.
