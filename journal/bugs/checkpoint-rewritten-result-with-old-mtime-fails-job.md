# A resumed job fails although it has written a withheld result again, with an older mtime

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** After `cp -p` or `tar x`, the job exits with 123 until the user deletes the named copy (2 of 2 runs).
- **Cause:** `precedes_withheld_result` tells a new version from an unchanged input by its mtime.
- **Fix:** None has been tried, for lack of time. Without the comparison, an in-place job succeeds with outdated input.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_limits.py::test_resumed_job_may_write_a_withheld_result_with_an_old_mtime`,
  expected to fail.
- **Cost:** None.
