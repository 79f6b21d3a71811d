# A killed process that fed a pipe, or ran outside the daemon's PID namespace, leaves a file that counts as closed

State: open

- **Found by:** an earlier independent check (a model).
- **Symptom:** The half file gets its final name and an `ok` line without a warning, in every run.
- **Cause:** The pipe's reader sees an end of file and closes a valid file. Requests from outside the namespace have
  thread 0, and nothing else in them shows a signal.
- **Fix:** None: the mount receives the same requests as for an exit. [An earlier attempt](../killed-writers.md) to
  refuse the second kind of writer broke containers that share a daemon.
- **Test:** `test_file_whose_feeder_was_killed_is_partial` and
  `test_killed_writer_outside_the_pid_namespace_is_detected` in `tests/cluster/staging/test_killed_writers.py`, both
  expected failures.
- **Cost:** None.
- **Evidence:** `fs/fuse/dev.c` fills a request's thread with `pid_nr_ns`, which returns 0 for a thread outside the
  mount's namespace (`kernel/pid.c`). `fuse_flush` (`fs/fuse/file.c`) sends only the handle and the lock owner. The
  process that feeds a pipe has no descriptor of the mount, so it causes no request.

The mount also cannot tell these from idle processes, as `test_unseen_writer_is_detected` shows with expected
failures: one that stores into an inherited mapping without a descriptor, and a terminated one that has only buffered
its data or stored into an inherited mapping ([why](client-idle-holder-counts-as-writer.md)).
`test_killed_child_of_a_mapper_is_detected` shows the last case, and that of
[a child that maps a file which its parent has mapped too](client-killed-child-mapper.md).

A node's death within 200 ms after a close goes unseen if the only other descriptor belongs to a process that has not
written yet and is no child or group member of a writer, as after `SCM_RIGHTS`. That has no test.
