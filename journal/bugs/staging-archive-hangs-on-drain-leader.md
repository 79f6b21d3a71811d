# Some hangs of one node's archive client stopped a stage-out or a commit

State: fixed

- **Found by:** a developer (a model).
- **Symptom:** The job waited for `--archive-timeout`, named the files, and exited with 123.
- **Cause:** Only an eviction moved the roles of drain leader and plan runner, or a checkpoint's copy. A node on
  which writes hung while `stat` returned was awaited like a slow one. A hung node's calls also kept their permits,
  and could use up a low `--archive-concurrency`.
- **Fix:** After a call has run for 10 s, the node's probe also creates and removes a directory and an empty file, outside
  the limits. If that hangs while another node's returns, the node frees its permits, abandons its copies, and resigns
  from both roles as one without the mount does. [Hangs of data alone](staging-hung-fsync-is-awaited.md) needed a further fix.
- **Test:** `DrainContinuesIfTheArchiveHangsOnOneNode` in `tests/unit/staging/mount_handover_test.cc`, and
  `tests/cluster/staging/test_staging_known_bugs.py::test_other_nodes_stage_out_if_only_writes_hang_on_one`, which fails without
  the fix. No test covers the plan runner.
- **Cost:** Five calls outside `--archive-concurrency` for each 10 s of a slow call. A hung leader keeps the files of
  its cuts open.
- **Failed attempts:** A verdict that needed all calls of the node to hang missed a hung copy of a checkpoint beside passes
  that only called `stat`. A probe in the throttle's queue waited behind the calls that waited for a permit.
