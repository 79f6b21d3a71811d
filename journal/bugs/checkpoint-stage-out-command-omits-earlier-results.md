# `mayfly stage-out` in a resumed job omits the earlier results

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The command exits with 0, but has copied only the results that the job had looked up.
- **Cause:** As in [a job without new results](checkpoint-resumed-job-without-new-results-fails.md).
- **Fix:** The command first restores everything below its store path, unless its destination is the directory that has those
  results.
- **Test:** `tests/cluster/checkpoint/test_result_layouts.py::test_stage_out_command_copies_earlier_results`; seen to fail
  without the fix.
- **Cost:** That restoration, which cannot be cancelled.
- **Failed attempts:** None.
