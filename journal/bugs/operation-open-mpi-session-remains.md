# Open MPI's session directory can remain in `/tmp`

State: open

- **Found by:** a developer (a model), with [the fix for a later kill](operation-killed-open-mpi-leaves-session.md).
- **Symptom:** `ompi.*` stays if its process is killed during the bring-up, on a further host without a daemon, or in
  version 5. It holds no data of the job.
- **Cause:** Mayfly removes it after the bring-up, on hosts where it has a process, and knows only version 4's layout.
- **Fix:** None; no further attempt was made.
- **Test:** `test_open_mpi_that_is_killed_during_the_bring_up_leaves_no_session_directory` in
  `tests/cluster/lifecycle/test_lifecycle_launcher_loss.py`, expected to fail. The other two cases have no test.
- **Cost:** None.
