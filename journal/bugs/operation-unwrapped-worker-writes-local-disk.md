# A worker without the preload library that Mayfly's `srun` does not start writes to the local disk of an unguarded host

State: open

- **Found by:** a developer (a model), as the remainder of [a fix](operation-unguarded-host-exposes-local-disk.md).
- **Symptom:** With `--no-preload`, COMMAND runs Slurm's `srun` by its absolute path. On a node that has rebooted, or that
  bring-up has excluded and could not block, `mkdir -p` below `MAYFLY_ROOT` succeeds, and the job exits with 0.
- **Cause:** No code of Mayfly runs on that host or in that launch.
- **Fix:** None.
- **Test:** `tests/cluster/lifecycle/test_min_nodes.py::test_plain_worker_of_slurms_own_srun_gets_an_error_without_a_block`,
  expected to fail.
