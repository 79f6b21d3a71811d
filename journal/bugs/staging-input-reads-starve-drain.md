# Reads of the input keep results and checkpoints from being saved

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Workers read an overlapped stage-in as fast as `--archive-bandwidth` allowed. A result of 8 bytes and a declared
  checkpoint were not saved within 75 s, and the job printed no warning.
- **Cause:** All three queues of the archive's throttle admitted by strict priority, and the drain is background work. It got no
  call, not even one without bytes. A staging command, or `--archive-concurrency`, could starve it in the same way.
- **Fix:** The drain has [a minimum share](../archive-throttle.md#the-drains-minimum-share): one operation on each node, and a
  quarter of each limit.
- **Test:** `DrainGetsAQuarterOfALimitThatOthersSaturate` and `DrainWithoutBytesDoesNotWaitForThreadsOrBandwidth` in
  `tests/unit/staging/archive_throttle_test.cc`.
- **Cost:** While the drain has a backlog and a limit is saturated, reads of the input get three quarters of it. A permit request
  has one more field.
- **Failed attempts:** None.
