# A resumed job's `O_EXCL` create destroys an earlier result

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The create succeeds, because results are not restored, and the new file replaces the saved one without a
  warning. With `--write-behind`, so does any create.
- **Cause:** The earlier file was kept only if the new one was created with neither `O_TRUNC` nor `O_EXCL`. Write-behind
  first tries every create as an exclusive one.
- **Fix:** Only `O_TRUNC` without the application's `O_EXCL` replaces it.
- **Test:** `tests/cluster/checkpoint/test_resumed_reports.py::test_resumed_job_destroys_a_result_only_by_a_truncating_open`.
- **Cost:** A resumed program that writes a result again with `cp`, or with `mkstemp` and a rename, leaves the earlier
  one in `.mayfly-partial`, with a warning.
