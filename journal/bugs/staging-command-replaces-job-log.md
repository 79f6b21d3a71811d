# `mayfly stage-out` replaced the job's log

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** COMMAND ran `mayfly stage-out /w DIR` while `/w/job.log` existed and the job's output went to `DIR/job.log`. Both exited with 0,
  and the output went to an unlinked file.
- **Cause:** Only `mayfly run` reserved the paths of its logs, and only for its own transfers.
- **Fix:** Every staging command reserves its own logs, and the reports and logs that the job's plan names, so that it also works on
  another host. `mayfly stage-in` leaves them out, so that staging in place with the two commands still succeeds.
- **Test:** `test_stage_out_command_fails_a_file_with_the_path_of_the_log` and `test_staging_commands_in_place_keep_the_log` in
  `tests/cluster/staging/test_job_logs.py`.
- **Cost:** `mayfly stage-in` and dry runs query the plan, as a stage-out already did.
