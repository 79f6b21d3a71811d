# A resumed job fails although it has written a withheld result again, with an older mtime

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After `cp -p` or `tar x`, the job exits with 123 until the user deletes the named copy (2 of 2 runs).
- **Cause:** `precedes_withheld_result` tells a new version from an unchanged input by its mtime.
- **Fix:** The nodes watch for the creation of withheld paths, and the drain then dismisses the copy; see [the
  design](../partial-results.md).
- **Test:** `tests/cluster/checkpoint/test_unclosed_results.py::test_resumed_job_may_write_the_result_again`.
- **Cost:** One call to each node in each pass, while a result is withheld.
