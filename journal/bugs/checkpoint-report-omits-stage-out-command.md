# A resumed job's report lacked files that a killed attempt had staged out itself

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The report verified without results that an earlier COMMAND had copied with `mayfly stage-out` (3 of 4
  runs).
- **Cause:** The drain skipped published files, so no journal named them.
- **Fix:** In a job with a checkpoint they get a record without a precopy. Recovery reports a file that matches its record.
- **Test:** `test_report_has_the_files_of_a_killed_attempts_stage_out_command` in
  `tests/cluster/checkpoint/test_resumed_results.py`; seen to fail without the fix.
- **Cost:** One journal line for each such file.
- **Failed attempt:** Precopying those files like any other doubled their space, and another independent tester filled
  an archive with it (`test_drain_does_not_copy_the_files_of_a_stage_out_command`).
