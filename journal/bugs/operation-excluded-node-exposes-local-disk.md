# Workers on a node of the job without a daemon wrote to its local disk

State: fixed

- **Found by:** a review of the design (a model). The fix showed the same for `--nodes` below the job's nodes.
- **Symptom:** On a node that `--min-nodes` had excluded, `mkdir -p` below `MAYFLY_ROOT` succeeded.
- **Cause:** The node has no mount, and may never have run a daemon.
- **Fix:** Under Slurm, the launch monitor runs a step that blocks the path on all such nodes before COMMAND starts.
  Under any launcher, an excluded daemon blocks it too. The preload library refuses to start a worker where neither
  has happened. [Workers without that library](operation-unguarded-host-exposes-local-disk.md) remain.
- **Test:** In `tests/cluster/lifecycle/test_min_nodes.py`, `test_mount_directory_of_an_excluded_node_fails`,
  `test_worker_on_a_slurm_node_without_a_mount_gets_an_error` and
  `test_preloaded_worker_does_not_start_on_a_node_without_a_block`; seen to fail without the fix.
- **Cost:** Such a job has one more step, and a hung node delays bring-up by half of the remaining time. An
  excluded daemon exits after bring-up instead of at once.
- **Failed attempts:** Blocking only by the excluded daemon missed ranks that never started, and COMMAND did not
  wait for it. Its first version also kept the rank from joining later. Not built: refusing every task on such a
  node would break those that use only S3.
  The first blocking step asked for `SLURM_JOB_NUM_NODES` nodes, and so never started in a job that had lost one;
  an independent tester (a model) found that
  (`test_node_beyond_the_store_is_blocked_in_a_job_that_has_lost_another`).
