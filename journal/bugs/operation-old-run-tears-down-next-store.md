# A `mayfly run` whose store had ended tore down the next job's store

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After `mayfly down`, and a new job with the same state directory, the first COMMAND's exit
  destroyed the second store, in every run.
- **Cause:** `run` tore down whatever its state directory held.
- **Fix:** It does so only while its own monitor lives, or if the directory has its secret. Otherwise it also
  terminates COMMAND without waiting for `--silence-timeout`.
- **Test:** `tests/cluster/lifecycle/test_lifecycle_discovery.py::test_run_whose_store_has_ended_spares_the_next_store`;
  seen to fail without the fix.
- **Cost:** None known; not measured.
