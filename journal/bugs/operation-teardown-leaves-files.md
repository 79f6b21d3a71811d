# A teardown can leave files, a dead mount or a process

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** When `mayfly-cleanup` is killed together with the daemons; when a process is in a hung archive
  call; when a node that was started by hand misses the request. Once, `SIGKILL` of all of a node's processes
  left two in state D, which was not reproduced.
  A node that is cut off during the teardown keeps its files and its mount too.
- **Cause:** No process is left to clean up or to abort the FUSE connection, or the kernel cannot end it.
- **Fix:** None is possible without a process outside the job. The next `down` or `up` on that host removes
  the rest. No file that remains holds data of the job: the disk file has no name.
- **Test:** `tests/cluster/lifecycle/test_lifecycle_teardown.py::test_nothing_is_left_after_sigkill_of_all_processes`.
  It is expected to fail.
- **Cost:** None.
