# After `mayfly down` on another node, COMMAND went on and wrote to the local disk

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** It still ran 30 s later; `run` then exited with 125.
- **Cause:** The monitor stayed for as long as `run` lived, so `run` took the store for present.
- **Fix:** The monitor exits once no node runs and its host has no mount left to keep failing.
- **Test:** `tests/cluster/lifecycle/test_slurm_nodes.py::test_down_on_another_node_terminates_the_command`; seen to
  fail without the fix.
- **Cost:** None known; not measured.
