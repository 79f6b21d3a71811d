# After a kill of the whole job, a temporary result fails the resumed job

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Child processes write `out.tmp` through their parent's descriptor, a commit follows, and the daemons are
  killed. The resumed job writes it again and renames it to `out`, but exits with 123 until the user deletes the named copy.
- **Cause:** [The check for withheld results](checkpoint-withheld-result-counts-as-success.md) takes a child's close
  for the last one, and only a report line for the same path shows that a result was written again.
- **Fix:** The nodes watch for the creation of withheld paths, and the drain then dismisses the copy; see [the
  design](../partial-results.md).
- **Test:** `tests/cluster/checkpoint/test_unclosed_results.py::test_resumed_job_may_write_the_result_again`.
- **Cost:** One call to each node in each pass, while a result is withheld.
