# After a termination signal, a resumed job succeeds without a closed result that was open again

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** The terminated attempt saves the file as partial and exits with 123. The resumed job does not write it
  again, exits with 0, and verifies with a warning that names the copy (2 of 2 runs).
- **Cause:** A precopy's record does not say that the file had a closed version, which tells it from a temporary file.
- **Fix:** None.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_limits.py::test_resumed_job_fails_for_a_reopened_result_of_a_terminated_job`,
  expected to fail.
- **Cost:** None.
- **Failed attempts:** [Failing for all such files](checkpoint-withheld-result-counts-as-success.md) failed each
  preempted job that writes `out.tmp` and renames it.
