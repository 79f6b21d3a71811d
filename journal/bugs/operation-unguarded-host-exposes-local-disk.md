# A worker without the preload library writes to the local disk of a host on which no process of Mayfly runs

State: fixed

- **Found by:** a review of [the fix for excluded nodes](operation-excluded-node-exposes-local-disk.md) (a model).
- **Symptom:** Its `mkdir -p` below `MAYFLY_ROOT` succeeds on a host without a mount.
- **Cause:** The node has rebooted, or hung or failed in the blocking step too, or the job is not Slurm's and no
  daemon ran there.
- **Fix:** The `srun` wrapper asks all supervisors. If the job has a node without one, a short step runs the preload library's
  check there, and the wrapper excludes each node that does not confirm it. Where no wrapper protects the workers (`up`, and
  outside Slurm), bring-up fails without `--allow-unguarded-hosts`.
- **Test:** `tests/cluster/lifecycle/test_min_nodes.py`: `test_plain_worker_with_own_options_gets_an_error_on_a_node_without_a_block`,
  `test_srun_selects_no_node_without_a_block`, `test_up_fails_with_a_slurm_node_without_a_block` and
  `test_missing_rank_whose_host_cannot_be_blocked_fails_bring_up`.
- **Cost:** One connection to each supervisor for each `srun`, 0.3 s once a node is silent, and one more step if a node has no supervisor.
- **Failed attempts:** A task prolog with the same check. A user's prolog, a container or `--export` disabled it.
- **Not built:** Excluding every node without a daemon. A job may run other tasks on the nodes beyond `--nodes`, and the example
  probes all nodes after a daemon's death; both are safe, since those paths give errors.
- **Beyond reach:** [A worker that Mayfly's `srun` does not start](operation-unwrapped-worker-writes-local-disk.md).
