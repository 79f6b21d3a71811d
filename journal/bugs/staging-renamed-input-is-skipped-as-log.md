# A stage-out silently skipped an input that had been given the name of the log

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A job moved an input to a result with the path of its log. The file was neither staged out nor reported, and the job exited with 0.
  [An earlier fix](staging-stage-out-fails-for-unchanged-log.md) had caused this.
- **Cause:** Any unchanged input counted as a stale copy of the log, whatever its source.
- **Fix:** That guess is deleted. Only a prefix of the log is skipped, and any other file fails.
- **Test:** `test_stage_out_fails_for_a_renamed_input_with_the_path_of_the_log` in `tests/cluster/staging/test_job_logs.py`.
- **Cost:** The staged-in copy of a truncated log fails again.
