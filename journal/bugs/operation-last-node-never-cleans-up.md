# After one of two nodes lost power, the other never cleaned up at the job's cancellation

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A process, the state directory and the blocked mount directory stayed.
- **Cause:** Since [a terminated node keeps its mount
  failing](operation-terminated-node-exposes-local-disk.md), it waited for a majority that could never answer.
- **Fix:** A signalled supervisor and the monitor also end once no node answers and the batch job has no other
  process on their host. The cleanup process gives up after an hour of isolation.
- **Test:** `tests/cluster/lifecycle/test_slurm_nodes.py::test_last_node_cleans_up_when_its_job_is_cancelled`; seen to
  fail without the fix.
- **Cost:** None known; not measured.
