# `recover`, and then the `--replace` that it advised, put an older job's result over the newer one

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With two killed attempts, the newer result existed nowhere afterwards, and the exit code was 0 (3 of
  3 runs).
- **Cause:** Jobs were ordered only within one command. It removed the winner's journals, and kept the loser as a
  failure.
- **Fix:** Jobs are always recovered newest first. Each claims its paths, and older precopies for those are set
  aside. Journals are removed oldest first, and a newer job's stay while an older one has failed. `--replace` also
  keeps a replaced file that was written after the precopy.
- **Test:** `tests/cluster/checkpoint/test_recover.py::test_newest_job_keeps_a_contested_name_in_later_recoveries` and
  `test_file_that_is_newer_than_the_precopy_is_kept_when_it_is_replaced`; both fail without the fix.
- **Cost:** losing versions stay in `.mayfly-partial` until the user removes them.
