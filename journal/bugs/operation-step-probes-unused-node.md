# Every step waits for a probe of a silently dead node that has no daemon

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** With `--nodes 2` in a job of three whose third node was powered off, each `srun -N1 -w node1` took 12 s
  instead of 0.4 s, as long as Slurm kept that node in the job.
- **Cause:** Before each step, `find_unguarded_hosts` runs a probe step on all nodes without a supervisor, and waits for
  its launch to time out.
- **Fix:** None yet. A step whose options determine its nodes needs no probe of the others, and a failed probe could be
  remembered.
- **Test:** `tests/cluster/lifecycle/test_slurm_steps.py::test_step_does_not_probe_a_node_that_it_cannot_use`. It is
  expected to fail.
- **Cost:** None.
