# After a restart of the batch host's node, `srun` in a store directory failed on all other nodes

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** For a user other than root, also through `mpirun`.
- **Cause:** The wrapper passed the resolved path, with a `mnt.NUMBER` that only this host has.
- **Fix:** It passes the path below the mount directory.
- **Test:**
  `tests/cluster/lifecycle/test_slurm_directories.py::test_tasks_run_in_their_directory_after_a_restart_of_the_batch_host_node`;
  seen to fail without the fix.
- **Cost:** None known; not measured.
