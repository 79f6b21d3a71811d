# After a kill of the whole job, a temporary result fails the resumed job

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** Child processes write `out.tmp` through their parent's descriptor, a commit follows, and the daemons are
  killed. The resumed job writes it again and renames it to `out`, but exits with 123 until the user deletes the named copy.
- **Cause:** [The check for withheld results](checkpoint-withheld-result-counts-as-success.md) takes a child's close
  for the last one, and only a report line for the same path shows that a result was written again.
- **Fix:** None. The check stays, because without it a job succeeds that lacks a closed result.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_limits.py::test_resumed_job_may_rename_its_temporary_result`, an expected
  failure for the kill.
- **Cost:** None.
