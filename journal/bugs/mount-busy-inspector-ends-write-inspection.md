# While the inspector's threads were busy, `RWF_APPEND` began to overwrite other nodes' appends

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** half of the records were lost in 3 of 3 runs, beside 64 workers that closed 800 files each on 2
  cores.
- **Cause:** the 5 s of an inspection included its wait for a thread, and a timeout ended the inspections of its
  handle.
- **Fix:** that wait has a timeout of its own, 120 s. A timeout repeats the inspection, and the third fails the
  write with `EINTR`, without effect (not tested).
- **Test:** `TaskTimeoutTest.TimeInTheQueueHasItsOwnTimeout`.
- **Cost:** a write waits for a free thread.
