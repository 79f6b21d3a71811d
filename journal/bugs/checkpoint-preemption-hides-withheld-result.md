# After a termination signal, a resumed job succeeds without a closed result that was open again

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The terminated attempt saves the file as partial and exits with 123. The resumed job does not write it
  again, exits with 0, and verifies with a warning that names the copy (2 of 2 runs).
- **Cause:** A precopy's record does not say that the file had a closed version, which tells it from a temporary file.
- **Fix:** Every result that was open at the commit is withheld, unless the attempt is known to have closed or removed
  it. A resumed job that creates the path again dismisses the copy, which keeps `out.tmp` from failing it; see [the
  design](../partial-results.md).
- **Test:**
  `tests/cluster/checkpoint/test_unclosed_results.py::test_resumed_job_fails_until_the_pattern_publishes_the_result`.
- **Cost:** A result that stays open across a restart needs `--allow-unclosed`.
- **Failed attempts:** [Failing for all such files](checkpoint-withheld-result-counts-as-success.md) failed each
  preempted job that writes `out.tmp` and renames it.
