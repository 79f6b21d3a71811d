# A resumed job's report lacked files that a killed attempt had staged out itself

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The report verified without results that an earlier COMMAND had copied with `mayfly stage-out` (3 of 4
  runs).
- **Cause:** The drain skipped published files, so no journal named them.
- **Fix:** That shortcut is off in jobs with a checkpoint.
- **Test:** `test_report_has_the_files_of_a_killed_attempts_stage_out_command` in
  `tests/cluster/test_resumed_results.py`; seen to fail without the fix.
- **Cost:** In such jobs those files are in the archive twice until the end.
