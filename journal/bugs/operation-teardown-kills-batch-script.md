# After `SIGTERM` to `mayfly run`, the teardown killed a batch script that had `MAYFLY_ROOT` in its environment

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The script's later commands did not run.
- **Cause:** Every process of the job with that variable counted as a worker.
- **Fix:** A worker must also be younger than the supervisor, or have `MAYFLY_MOUNTS`.
- **Test:**
  `tests/cluster/lifecycle/test_job_signals.py::test_teardown_spares_a_batch_script_that_has_the_root_variable`; seen to
  fail without the fix.
- **Cost:** None known; not measured.
